/** Measures live view from capture to the screen, by the clock that the simulator draws into each picture. */
import type { Page } from 'playwright-core';
import { afterAll, beforeAll, test } from 'vitest';
import { buildCameraLink, buildWallLink } from '../src/state/router';
import { goToFragment, openPage, waitForPlayback } from './browser';
import { TestCluster } from './cluster';

const WALL_IDS = Array.from({ length: 16 }, (_, index) => `wall-${index}`);
const SUBSTREAM = { bitrate_mbps: 1, height: 360 };
const CAMERAS = [
  ...WALL_IDS.map((id) => ({ id })),
  { id: 'gop-1s', main: { bitrate_mbps: 4, height: 1080 } },
  { id: 'gop-10s', main: { bitrate_mbps: 4, height: 1080, gop: '10s' } },
];
const VIEWS = [
  { name: '1080p, 1 s GOP', fragment: buildCameraLink(['gop-1s']), count: 1 },
  { name: '1080p, 10 s GOP', fragment: buildCameraLink(['gop-10s']), count: 1 },
  { name: '16 × 360p', fragment: buildWallLink(WALL_IDS), count: 16 },
];
const OPENING_COUNT = 8;
/** An opening that takes longer is recorded with this duration. */
const OPENING_TIMEOUT_MS = 3000;
const SAMPLING_DURATION_MS = 12_000;

const results: Record<string, object> = {};
const cluster = new TestCluster();
beforeAll(async () => {
  await cluster.startNodes('--disk-quota=4GB');
  await cluster.startSimulator(CAMERAS, { main: { bitrate_mbps: 0.2 }, sub: SUBSTREAM });
  await cluster.admitCameras(CAMERAS.map(({ id }) => ({ id })));
});
afterAll(async () => {
  console.table(results);
  await cluster.close();
});

function recordSamples(name: string, samples: number[]): void {
  const sorted = samples.map(Math.round).sort((first, second) => first - second);
  const getQuantile = (share: number) => sorted[Math.ceil(share * sorted.length) - 1];
  results[name] = { count: sorted.length, p50: getQuantile(0.5), p99: getQuantile(0.99), max: sorted.at(-1) };
}

/** Returns the times from the navigation until every canvas has any picture, and until each has a current one. */
function measureOpening(page: Page, fragment: string, count: number): Promise<number[]> {
  return page.evaluate(
    async ([target, expectedCount, timeoutMs]) => {
      const startTime = performance.now();
      location.assign(target);
      const durations: number[] = [];
      for (const maxAgeMs of [Infinity, 500]) {
        const isShown = (canvas: HTMLCanvasElement) => Date.now() - Number(canvas.dataset.captureTime) < maxAgeMs;
        while (
          [...document.querySelectorAll('canvas')].filter(isShown).length < expectedCount &&
          performance.now() - startTime < timeoutMs
        )
          await new Promise(requestAnimationFrame);
        durations.push(performance.now() - startTime);
      }
      return durations;
    },
    [fragment, count, OPENING_TIMEOUT_MS] as const,
  );
}

/**
 * Returns how long after each full second a canvas shows that second. It includes the wait for the camera's next frame,
 * up to 40 ms. A delay above one second would alias, so the frame's own capture time is a lower bound.
 */
function measureLatencies(page: Page): Promise<number[]> {
  return page.evaluate(async (durationMs) => {
    const canvases = [...document.querySelectorAll('canvas')];
    const strip = new OffscreenCanvas(16, 16 * canvases.length).getContext('2d', { willReadFrequently: true });
    const latencies: number[] = [];
    const digits: string[] = [];
    const seconds: number[] = [];
    for (const endTime = Date.now() + durationMs; strip && Date.now() < endTime;) {
      await new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve)));
      for (const [index, canvas] of canvases.entries()) {
        // Reading pixels costs as much as drawing them, so a canvas is read only until its digit has changed.
        const second = Math.floor(Number(canvas.dataset.captureTime) / 1000);
        if (second === seconds[index]) continue;
        strip.drawImage(canvas, 112, 0, 16, 16, 0, 16 * index, 16, 16);
        const digit = strip
          .getImageData(0, 16 * index, 16, 16)
          .data.map((value) => value >> 7)
          .join('');
        if (digits[index] && digits[index] !== digit && Date.now() > endTime - durationMs + 1000)
          latencies.push(Math.max(Date.now() % 1000, Date.now() - Number(canvas.dataset.captureTime)));
        if (digits[index] !== digit) seconds[index] = second;
        digits[index] = digit;
      }
    }
    return latencies;
  }, SAMPLING_DURATION_MS);
}

test.each(VIEWS)('$name', async ({ name, fragment, count }) => {
  const page = await openPage(cluster.signInLink);
  await page.getByText('Feed live').waitFor();
  const openings: number[][] = [];
  for (let index = 0; index < OPENING_COUNT; index++) {
    await goToFragment(page, '#/holds');
    await page.waitForTimeout(1100); // moves through the phases of both GOPs
    openings.push(await measureOpening(page, fragment, count));
  }
  recordSamples(
    `${name}: first picture, ms`,
    openings.map(([first = NaN]) => first),
  );
  recordSamples(
    `${name}: current picture, ms`,
    openings.map(([, current = NaN]) => current),
  );
  await waitForPlayback(page, count);
  recordSamples(`${name}: capture to screen, ms`, await measureLatencies(page));
});
