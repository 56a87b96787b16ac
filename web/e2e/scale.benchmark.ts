/** Measures the console against a real cluster whose cameras all stream and raise an alert at once. */
import type { Page } from 'playwright-core';
import { afterAll, beforeAll, expect, test } from 'vitest';
import { getAlertRows, openPage, openScreen } from './browser';
import { TestCluster } from './cluster';
import { measureFrames, recordResult, results } from './measurements';

const CAMERA_COUNT = 6000;
const OUTAGE_COUNT = 800;
const REPETITION_COUNT = 3;
const STREAM = { bitrate_mbps: 0.03, fps: 5 };

const cameras = Array.from({ length: CAMERA_COUNT }, (_, index) => ({
  id: `camera-${index}`,
  name: `Platform ${index}`,
  site: index >= CAMERA_COUNT - OUTAGE_COUNT ? 'Central' : `Station ${Math.floor(index / 26)}`,
  bitrate_mbps: 0.05,
}));
const ids = cameras.map((camera) => camera.id);

const cluster = new TestCluster();
beforeAll(async () => {
  await cluster.startNodes('--disk-quota=4GB', '--capture=4');
  await cluster.startSimulator(cameras, { main: STREAM, sub: STREAM });
});
afterAll(async () => {
  console.table(results);
  await cluster.close();
});

/** Returns the time from a change of the route or of the search text until the next frame is painted. */
function measureInput(page: Page, input: { fragment: string } | { search: string }): Promise<number> {
  return page.evaluate(async (change) => {
    const start = performance.now();
    const searchBox = document.querySelector('input[type=search]');
    if ('fragment' in change) {
      location.hash = change.fragment;
      await new Promise((resolve) => addEventListener('hashchange', resolve, { once: true }));
    } else if (searchBox) {
      Object.assign(searchBox, { value: change.search }).dispatchEvent(new Event('input'));
    }
    await new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve)));
    return performance.now() - start;
  }, input);
}

async function measureAlertBurst(page: Page): Promise<void> {
  await cluster.admitCameras(cameras);
  const frames = measureFrames(page, 'alert burst', 2000);
  const startTime = performance.now();
  await cluster.injectCameraFault('intrusion', ids, 4);
  await expect.poll(() => page.title()).toBe(`(${CAMERA_COUNT}) faircam`);
  recordResult('alert burst: until all are listed, ms', performance.now() - startTime);
  await frames;
}

async function measureScreens(page: Page): Promise<void> {
  await page.reload();
  await page.waitForFunction((title) => document.title === title, `(${CAMERA_COUNT}) faircam`);
  recordResult('page load until all alerts are listed, ms', await page.evaluate(() => performance.now()));
  await getAlertRows(page).first().waitFor();
  await openScreen(page, 'Admin');
  await page.getByRole('cell').first().waitFor();
  for (const screen of ['coverage', 'cluster']) {
    recordResult(`${screen}: open, ms`, await measureInput(page, { fragment: `#/${screen}` }));
  }
  for (const screen of ['cameras', 'admin', 'alerts']) {
    recordResult(`${screen}: open, ms`, await measureInput(page, { fragment: `#/${screen}` }));
    recordResult(`${screen}: DOM elements`, await page.locator('*').count());
    await measureFrames(page, `${screen}: scrolling`, 2000, 200);
    recordResult(`${screen}: search, ms`, await measureInput(page, { search: `camera-${CAMERA_COUNT - 1}` }));
    expect(await page.locator('.virtual-row > :not(.site-heading)').count()).toBe(1);
  }
}

test(`the console with ${CAMERA_COUNT} cameras`, { timeout: 300_000 }, async () => {
  const page = await openPage(cluster.signInLink);
  await page.getByText('No unresolved alerts').waitFor();
  await measureAlertBurst(page);
  for (let count = 0; count < REPETITION_COUNT; count++) await measureScreens(page);

  await openScreen(page, 'Coverage');
  await cluster.injectCameraFault('disconnect', ids.slice(-OUTAGE_COUNT), 30);
  await measureFrames(page, 'site outage', 5000);
  await expect
    .poll(() => page.locator('.coverage-group').allInnerTexts())
    .toEqual([expect.stringContaining(`${OUTAGE_COUNT} cameras`)]);
});
