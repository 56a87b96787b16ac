/** The location lives in the URL fragment, such as #/cameras?ids=a,b&time=2030-01-01T00:00:00Z. */
import { signal } from '@preact/signals';
import { encodeTime } from '../lib/time';

export interface Route {
  path: string;
  parameters: URLSearchParams;
}

function parseRoute(fragment: string): Route {
  const [, path = '/alerts', query] = /^#(\/[^?]+)\??(.*)$/.exec(fragment) ?? [];
  return { path, parameters: new URLSearchParams(query) };
}

export const route = signal(parseRoute(''));

/** The cameras that the Cameras screen showed last. */
export const lastCameraIds = signal<string[]>([]);

export const getCameraIds = ({ parameters }: Route) => [...new Set(parameters.get('ids')?.split(',').filter(Boolean))];

function readLocation(): void {
  route.value = parseRoute(location.hash);
  if (route.value.path === '/cameras') lastCameraIds.value = getCameraIds(route.value);
}

export function startRouter(): void {
  addEventListener('hashchange', readLocation);
  readLocation();
}

/** Returns the link that plays the cameras from time, or live without time. */
export function buildCameraLink(ids: string[], time?: number): string {
  return (
    `#/cameras?ids=${ids.map(encodeURIComponent).join(',')}` + (time === undefined ? '' : `&time=${encodeTime(time)}`)
  );
}
