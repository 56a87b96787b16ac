/** Finding an intrusion in recorded video, from real decoding to the console and the command. */
import { execFileSync } from 'node:child_process';
import { readdirSync } from 'node:fs';
import { join } from 'node:path';
import type { Locator } from 'playwright-core';
import { afterAll, beforeAll, expect, test, vi } from 'vitest';
import type { Activity, Alert, Page } from '../src/api/types';
import { containsTime, parseInterval, SECOND } from '../src/lib/time';
import { getButton, goToFragment, readPlayheadTime, signInWithPassword, waitForPlayback } from './browser';
import { EXECUTABLE, TestCluster } from './cluster';

const cluster = new TestCluster();
let alert: Alert;
/** Left, top, right and bottom of the intruder. */
let region: number[];

beforeAll(async () => {
  await cluster.startNodes('--disk-quota=1GB', '--control=1');
  const stream = { bitrate_mbps: 0.2, fps: 10, height: 360 };
  await cluster.startSimulator([{ id: 'platform' }], { main: stream, sub: stream });
  await cluster.admitCameras([{ id: 'platform', site: 'Central', detector: 'motion' }]);
  await cluster.putUser('mei', 'viewer');
  await cluster.injectCameraFault('intrusion', ['platform'], 2);
  await vi.waitFor(
    async () => {
      [alert] = (await cluster.requestJson<Page<Alert>>('GET', '/alerts')).items as [Alert];
      const [x, y, width, height] = alert.box;
      region = [x, y, x + width, y + height];
      const { items } = await cluster.requestJson<Activity>(
        'GET',
        `/cameras/platform/activity?region=${region.join()}`,
      );
      expect(items.some((item) => containsTime(parseInterval(item), Date.parse(alert.capture_time)))).toBe(true);
    },
    { timeout: 60_000, interval: 500 },
  );
});
afterAll(() => cluster.close());

const readImageWidth = (scope: Locator) =>
  scope.locator('img').evaluateAll((images: HTMLImageElement[]) => images[0]?.naturalWidth);

test('an operator draws a box, sees when it changed, and plays that', async () => {
  const page = await signInWithPassword(cluster.readClusterFile().api_url, 'mei');
  await goToFragment(page, '#/cameras?ids=platform');
  await waitForPlayback(page, 1);
  await getButton(page, 'Search').click();
  const frame = await page.locator('.region-overlay').boundingBox();
  async function drawBox([left = 0, top = 0, right = 0, bottom = 0]: number[]) {
    if (!frame) throw new Error('The picture is not visible.');
    const reply = page.waitForResponse(/activity\?.*region=(?!0%2C0%2C1%2C1)/);
    await page.mouse.move(frame.x + left * frame.width, frame.y + top * frame.height);
    await page.mouse.down();
    await page.mouse.move(frame.x + right * frame.width, frame.y + bottom * frame.height);
    await page.mouse.up();
    await reply;
  }
  await drawBox([0.9, 0.02, 0.98, 0.1]);
  await page.getByText(/^0 matches, .* not examined$/).waitFor();

  await drawBox(region);
  const match = page.locator('.search-result[data-kind=match]').last();
  await expect.poll(() => readImageWidth(match)).toBe(160);
  await page.getByRole('button', { name: /Pause/ }).click();
  await match.click();
  await page.getByRole('button', { name: /Pause/ }).waitFor();
  expect(await readPlayheadTime(page)).toBeGreaterThan(Date.parse(alert.capture_time) - 15 * SECOND);
  await waitForPlayback(page, 1);

  await page.getByLabel('Only people').check(); // No model has looked.
  await page.getByText(/^0 matches, 1 d not examined$/).waitFor();

  await page.locator('.timeline-activity [data-kind=unindexed]').first().waitFor();
  await page.locator('.timeline-activity [data-kind=activity]').first().hover({ force: true });
  await expect.poll(() => readImageWidth(page.getByRole('tooltip'))).toBe(160);
});

test('the command searches a site while a record node is paused, and writes thumbnails', () => {
  const { api_url, admin_token } = cluster.readClusterFile();
  const directory = join(cluster.directory, 'thumbnails');
  cluster.signalNode('record-0', 'SIGSTOP');
  try {
    const output = execFileSync(
      EXECUTABLE,
      ['search', '--site=Central', `--region=${region.join()}`, `--thumbnails=${directory}`],
      { env: { FAIRCAM_URL: api_url, FAIRCAM_TOKEN: admin_token }, encoding: 'utf8' },
    );
    expect(output).toMatch(/platform +not examined\n.* platform +match\n/);
    expect(readdirSync(directory)).toContainEqual(expect.stringMatching(/^platform_\d{8}T\d{6}Z\.jpg$/));
  } finally {
    cluster.signalNode('record-0', 'SIGCONT');
  }
});
