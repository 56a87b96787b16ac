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

/** The cameras that each screen showed last, by path. */
export const lastCameraIds = signal<Record<string, string[]>>({});

export const getCameraIds = ({ parameters }: Route) => [...new Set(parameters.get('ids')?.split(',').filter(Boolean))];

function readLocation(): void {
  route.value = parseRoute(location.hash);
  lastCameraIds.value = { ...lastCameraIds.value, [route.value.path]: getCameraIds(route.value) };
}

export function startRouter(): void {
  addEventListener('hashchange', readLocation);
  readLocation();
}

const encodeIds = (ids: string[]) => ids.map(encodeURIComponent).join(',');

export const buildWallLink = (ids: string[], parameters: { page?: string; layout?: string } = {}) =>
  [`#/wall?ids=${encodeIds(ids)}`, new URLSearchParams(parameters).toString()].filter(Boolean).join('&');

/** Returns the link that plays the cameras from time, or live without time. */
export function buildCameraLink(ids: string[], time?: number, isPaused = false): string {
  const position = time === undefined ? '' : `&time=${encodeTime(time)}${isPaused ? '&paused' : ''}`;
  return `#/cameras?ids=${encodeIds(ids)}${position}`;
}
