import { afterEach, beforeEach, expect, test, vi } from 'vitest';
import { hasOverlap, MINUTE, parseInterval, SECOND, type Interval } from '../lib/time';
import { Recording } from './recording';

const TIME = Date.parse('2026-01-01T00:00:03Z');

beforeEach(() => void vi.useFakeTimers({ now: TIME + MINUTE }).stubGlobal('location', { href: 'http://localhost/' }));
afterEach(() => void vi.useRealTimers().unstubAllGlobals());

/** Answers playlist requests with getStatus, and returns their windows. A listed segment stays in state "loading". */
function stubGateway(getStatus: (window: Interval) => number): Interval[] {
  const windows: Interval[] = [];
  vi.stubGlobal('fetch', ({ pathname, searchParams }: URL) => {
    if (!pathname.endsWith('.m3u8')) return new Promise(vi.fn());
    const window = parseInterval({ start: searchParams.get('start') ?? '', end: searchParams.get('end') ?? '' });
    windows.push(window);
    const status = getStatus(window);
    const body = status === 200 ? `hls/segment.m4s?${searchParams.toString()}` : '{}';
    const text = () => Promise.resolve(body);
    const json = () => Promise.resolve({});
    return Promise.resolve({ ok: status === 200, status, json, blob: () => Promise.resolve({ text }) });
  });
  return windows;
}

/** Keeps the playhead at TIME for 10 s. */
async function loadPaused(recording: Recording): Promise<unknown> {
  for (let step = 0; step < 100; step++) {
    recording.loadAround(TIME, 3 * SECOND);
    await vi.advanceTimersByTimeAsync(100);
  }
  return recording.findClip(TIME);
}

test('spooled video is not shown as absent, and loads once it is stored', async () => {
  let isStored = false;
  stubGateway(({ end }) => (isStored ? 200 : end > Date.now() ? 404 : 503));
  const recording = new Recording('a');
  expect(await loadPaused(recording)).toMatchObject({ state: 'failed' });
  isStored = true;
  expect(await loadPaused(recording)).toEqual({ state: 'loading' });
});

test('a gap is reloaded with the same windows until it is filled', async () => {
  let isStored = false;
  const windows = stubGateway(() => (isStored ? 200 : 404));
  const recording = new Recording('a');
  expect(await loadPaused(recording)).toEqual({ state: 'no_video' });
  expect(new Set(windows.map(({ start }) => start)).size).toBeLessThanOrEqual(2);
  isStored = true;
  expect(await loadPaused(recording)).toEqual({ state: 'loading' });
});

test('stored video without a gap is listed once', async () => {
  const windows = stubGateway(() => 200);
  await loadPaused(new Recording('a'));
  expect(windows).toHaveLength(1);
});

test.each([-20 * SECOND, 100, 5 * SECOND, 30 * SECOND])(
  'video loads if the camera was in another site for 100 ms, %i ms later',
  async (offset) => {
    const otherSite = { start: TIME + offset, end: TIME + offset + 100 };
    stubGateway((window) => (hasOverlap(window, otherSite) ? 403 : 200));
    expect(await loadPaused(new Recording('a'))).toEqual({ state: 'loading' });
  },
);
