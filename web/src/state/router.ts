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

export function startRouter(): void {
  const readLocation = () => (route.value = parseRoute(location.hash));
  addEventListener('hashchange', readLocation);
  readLocation();
}

/** Returns the link that plays the cameras from time, or live without time. */
export function buildCameraLink(ids: string[], time?: number): string {
  return (
    `#/cameras?ids=${ids.map(encodeURIComponent).join(',')}` + (time === undefined ? '' : `&time=${encodeTime(time)}`)
  );
}
