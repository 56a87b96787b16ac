import { afterEach, beforeEach, expect, onTestFinished, test, vi } from 'vitest';
import type { QueryParameters } from '../api/http';
import type { Coverage } from '../api/types';
import { startTask } from '../lib/async';
import { MINUTE, SECOND } from '../lib/time';
import { coverage } from './cluster';
import { camerasBySite, getCameraTitle, pollDirectory, requestSite, siteNames } from './directory';

const server = vi.hoisted(() => ({
  cameras: [] as { id: string; site: string; name: string }[],
  requests: [] as QueryParameters[],
}));

vi.mock('../api/queries', () => ({
  queryCameras: (filter: QueryParameters = {}) => ({
    load: () => {
      server.requests.push(filter);
      const { site = filter.without_site ? '' : undefined, camera } = filter;
      const ids = typeof camera === 'string' ? camera.split(',') : undefined;
      return Promise.resolve(
        server.cameras.filter((item) => item.site === (site ?? item.site) && (ids?.includes(item.id) ?? true)),
      );
    },
  }),
}));

/** Reports total cameras, and gives each site a tag that changes with its cameras. */
function reportCoverage(total: number): void {
  const sites = [...new Set(server.cameras.map(({ site }) => site))].map((site) => {
    const cameras = server.cameras.filter((camera) => camera.site === site);
    return { site, total: cameras.length, cameras_etag: JSON.stringify(cameras) };
  });
  coverage.value = { data: { sites, cameras: { total } } as Coverage };
}

async function startDirectory(total: number): Promise<void> {
  reportCoverage(total);
  onTestFinished(startTask(pollDirectory));
  await vi.advanceTimersByTimeAsync(0);
}

beforeEach(() => {
  vi.useFakeTimers();
  server.requests = [];
  server.cameras = [
    { id: 'a', site: 'North', name: 'Gate' },
    { id: 'b', site: 'South', name: 'Lift' },
    { id: 'c', site: '', name: 'Yard' },
  ];
});
afterEach(() => vi.useRealTimers());

test('a small fleet is loaded at once', async () => {
  await startDirectory(3);
  expect(['a', 'b', 'c', 'unknown'].map(getCameraTitle)).toEqual(['North · Gate', 'South · Lift', 'Yard', 'unknown']);
  await vi.advanceTimersByTimeAsync(MINUTE);
  expect(server.requests).toEqual([{}]);
});

test('a large fleet loads only what is shown, and follows its changes', async () => {
  await startDirectory(100_000);
  expect([siteNames.value, server.requests]).toEqual([['', 'North', 'South'], []]);

  expect(['a', 'b', 'unknown'].map(getCameraTitle)).toEqual(['a', 'b', 'unknown']);
  requestSite('');
  await vi.advanceTimersByTimeAsync(0);
  expect(['a', 'b', 'c', 'unknown'].map(getCameraTitle)).toEqual(['North · Gate', 'South · Lift', 'Yard', 'unknown']);
  await vi.advanceTimersByTimeAsync(10 * MINUTE);
  expect(server.requests).toEqual([{ without_site: true }, { camera: 'a,b,unknown' }]);

  server.cameras = server.cameras.map((camera) => (camera.id === 'a' ? { ...camera, site: '' } : camera));
  reportCoverage(100_000);
  await vi.advanceTimersByTimeAsync(5 * SECOND);
  expect(camerasBySite.value.get('')?.map(({ id }) => id)).toEqual(['a', 'c']);
  expect(['a', 'b'].map(getCameraTitle)).toEqual(['Gate', 'South · Lift']);
  expect(server.requests).toHaveLength(3);
});

test('a site that a partial list has omitted is loaded again', async () => {
  await startDirectory(100_000);
  const cameras = server.cameras.splice(0);
  requestSite('North');
  await vi.advanceTimersByTimeAsync(0);
  expect(camerasBySite.value.get('North')).toEqual([]);
  server.cameras = cameras;
  await vi.advanceTimersByTimeAsync(5 * SECOND);
  expect(camerasBySite.value.get('North')).toHaveLength(1);
});
