/** Measures the console against a real hub whose cells are emulated, 20 ms away. */
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { createInterface } from 'node:readline';
import type { Page } from 'playwright-core';
import { afterAll, expect, onTestFinished, test } from 'vitest';
import { getAlertRows, goToFragment, openPage } from './browser';
import { measureFrames, recordResult, results } from './measurements';

const CELL_COUNT = 300;
const CAMERAS_PER_CELL = 334;
const CUT_COUNT = 40;
const REPETITION_COUNT = 3;

afterAll(() => console.table(results));

async function measureStep(name: string, step: () => Promise<unknown>): Promise<void> {
  const startTime = performance.now();
  await step();
  recordResult(`${name}, ms`, performance.now() - startTime);
}

async function measureScreens(page: Page): Promise<void> {
  await goToFragment(page, '#/alerts');
  await measureStep('page load until the first alert', async () => {
    await page.reload();
    await getAlertRows(page).first().waitFor();
  });
  const getRow = (text: string) => page.locator('.virtual-row').filter({ hasText: text }).first();
  for (const screen of ['cameras', 'admin']) {
    await measureStep(`${screen}: open`, async () => {
      await goToFragment(page, `#/${screen}`);
      await getRow('cell-0000 platform 1').waitFor();
    });
    await measureFrames(page, `${screen}: scrolling`, 2000, 200);
    await measureStep(`${screen}: jump to the middle`, async () => {
      await page.locator('.virtual-list').evaluate((list) => list.scrollTo(0, list.scrollHeight / 2));
      await getRow('cell-0150 platform').waitFor();
    });
    await measureStep(`${screen}: search`, async () => {
      await page.getByRole('searchbox').fill('cell-0299 platform 333');
      await getRow('cell-0299 platform 333').waitFor();
    });
  }
  const usage = await page.evaluate(() => ({
    cameraBytes: (performance.getEntriesByType('resource') as PerformanceResourceTiming[])
      .filter(({ name }) => name.includes('/cameras?'))
      .reduce((sum, { decodedBodySize }) => sum + decodedBodySize, 0),
    heapBytes: (performance as unknown as { memory: { usedJSHeapSize: number } }).memory.usedJSHeapSize,
  }));
  recordResult('camera lists, kB', usage.cameraBytes / 1e3);
  recordResult('heap, MB', usage.heapBytes / 1e6);
}

test(`the console with ${CELL_COUNT} cells`, { timeout: 300_000 }, async () => {
  const flags = [`--cells=${CELL_COUNT}`, `--cameras=${CAMERAS_PER_CELL}`, `--cut-cells=${CUT_COUNT}`];
  const hub = spawn('go', ['run', './internal/lab/hubload', '--serve', '--alert-rate=5', ...flags], {
    cwd: '..',
    stdio: ['pipe', 'pipe', 'inherit'],
  });
  onTestFinished(async () => {
    hub.stdin.end();
    await once(hub, 'exit');
  });
  let signInLink = '';
  for await (signInLink of createInterface(hub.stdout)) if (signInLink.includes('#token=')) break;
  const page = await openPage(signInLink, ['--enable-precise-memory-info']);
  await page.addInitScript(() => performance.setResourceTimingBufferSize(10_000));
  await getAlertRows(page).first().waitFor();
  for (let count = 0; count < REPETITION_COUNT; count++) await measureScreens(page);

  await goToFragment(page, '#/coverage');
  hub.stdin.write('\n');
  await measureStep(`${CUT_COUNT} cut cells are named`, () =>
    page.getByText(new RegExp(`No contact with cell-0000, .* and ${CUT_COUNT - 12} more`)).waitFor(),
  );
  await measureFrames(page, 'coverage during the cut', 5000);
  expect(await page.locator('.coverage-group').first().innerText()).toContain(`${CAMERAS_PER_CELL} cameras`);
});
