import { spawnSync } from 'node:child_process';
import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { afterAll, beforeAll, expect, test } from 'vitest';
import type { Camera, Hold, Page } from '../src/api/types';
import { MINUTE, SECOND } from '../src/lib/time';
import { buildCameraLink } from '../src/state/router';
import {
  getAlertRows,
  getButton,
  goToFragment,
  openPage,
  openScreen,
  readPlayheadTime,
  submitDialog,
  waitForPlayback,
} from './browser';
import { EXECUTABLE, TestCluster } from './cluster';

const CAMERAS = [
  ...Array.from({ length: 17 }, (_, index) => ({ id: `harbor-${index + 1}`, site: 'Harbor', bitrate_mbps: 0.1 })),
  ...['central-1', 'central-2'].map((id) => ({ id, site: 'Central', bitrate_mbps: 0.1 })),
];

const cluster = new TestCluster();
beforeAll(async () => {
  await cluster.startNodes('--disk-quota=2GB', '--control=1');
  const stream = { bitrate_mbps: 0.05, fps: 10, gop: '2s' };
  await cluster.startSimulator(CAMERAS, { main: stream, sub: stream });
  await cluster.admitCameras(CAMERAS);
});
afterAll(() => cluster.close());

async function openWall(site: string) {
  const page = await openPage(cluster.signInLink);
  await openScreen(page, 'Wall');
  await page.getByRole('link', { name: site, exact: true }).click();
  return page;
}

test('one click shows a whole site, and its layout opens in another browser', async () => {
  const page = await openWall('Harbor');
  await waitForPlayback(page, 16);
  await getButton(page, 'Save layout').click();
  await page.getByLabel('Name').fill('Night');
  await submitDialog(page, 'Save');
  await getButton(page, 'Next page').click();
  await waitForPlayback(page, 1);

  const other = await openWall('Central');
  await other.getByLabel('Layout').selectOption('Night');
  await waitForPlayback(other, 16);
});

test('a case is one hold request and one export that verifies', async () => {
  const page = await openWall('Central');
  await getButton(page, 'Hold').click();
  await page.getByLabel('Reason').fill('Case 7');
  await submitDialog(page, 'Create hold');
  const holds = await cluster.requestJson<Page<Hold>>('GET', '/holds');
  expect(holds.items.map((hold) => hold.camera).sort()).toEqual(['central-1', 'central-2']);

  await openScreen(page, 'Holds');
  await getButton(page, 'Export').first().click();
  const [download] = await Promise.all([page.waitForEvent('download'), getButton(page, 'Download').click()]);
  const [casePath, keyPath] = [join(cluster.directory, 'case.zip'), join(cluster.directory, 'key.pem')];
  await download.saveAs(casePath);
  writeFileSync(keyPath, await (await page.request.get(new URL('/api/v1/evidence-key.pem', page.url()).href)).text());
  const result = spawnSync(EXECUTABLE, ['verify', casePath, '--key', keyPath], { encoding: 'utf8', env: {} });
  expect(result.status, result.stderr).toBe(0);
  expect(result.stdout).toMatch(/central-1.*central-2/s);
});

test('Hold, Export and layouts take every page of the wall, and Back keeps the page', async () => {
  const page = await openWall('Harbor');
  await getButton(page, 'Next page').click();
  for (const name of ['Hold', 'Export']) {
    await getButton(page, name).click();
    await getButton(page.getByRole('dialog', { name: `${name} 17 cameras` }), 'Cancel').click();
  }
  for (const name of ['Day', 'Evening']) {
    await getButton(page, 'Save layout').click();
    await page.getByRole('dialog', { name: 'Save a layout of 17 cameras' }).getByLabel('Name').fill(name);
    await submitDialog(page, 'Save');
  }
  await page.locator('[data-camera=harbor-17]').click();
  await page.goBack();
  await page.getByText('2 / 2').waitFor();
  await getButton(page, 'Delete').click();
  await page.getByRole('dialog', { name: 'Delete layout Evening?' }).waitFor();
});

test('a paused tile says so, and a selection does not follow to another camera', async () => {
  const page = await openWall('Central');
  await goToFragment(page, '#/cameras?ids=central-1');
  await getButton(page, 'Pause (Space)').click();
  await page
    .locator('.video-tile')
    .getByText(/^Paused \d{4}-/)
    .waitFor();
  const track = page.locator('.timeline-track');
  await page.keyboard.down('Shift');
  await track.dragTo(track, { sourcePosition: { x: 200, y: 10 }, targetPosition: { x: 300, y: 10 }, force: true });
  await page.keyboard.up('Shift');
  await getButton(page, 'Add central-2 to the view').click();
  await page.locator('[data-camera=central-2]').first().waitFor();
  await page.getByTitle('Clear the selection').waitFor();
  await goToFragment(page, '#/cameras?ids=harbor-1');
  await page.getByTitle('Clear the selection').waitFor({ state: 'detached' });
});

test("a link opens its position although the workstation's clock is slow", async () => {
  const page = await openWall('Central');
  const time = Date.now();
  await page.clock.setSystemTime(time - 5 * MINUTE);
  await page.goto('about:blank');
  await page.goto(`${cluster.readClusterFile().api_url}/${buildCameraLink(['central-1'], time - SECOND, true)}`);
  await expect.poll(() => readPlayheadTime(page)).toBe(time - SECOND);
});

test('a selected alert has live video beside its snapshot', async () => {
  const page = await openPage(cluster.signInLink);
  await cluster.injectCameraFault('intrusion', ['central-1'], 2);
  await getAlertRows(page, 'central-1').click();
  await page.getByLabel('Selected alert').getByAltText('Snapshot').waitFor();
  await waitForPlayback(page, 1);
});

test('without WebSockets, a camera plays delayed and says so', async () => {
  const page = await openPage(cluster.signInLink);
  await page.getByText('Feed live').waitFor();
  await page.addInitScript(() => {
    window.WebSocket = class extends WebSocket {
      constructor(url: string | URL) {
        super(`${url.toString()}-refused`);
      }
    };
  });
  await goToFragment(page, '#/cameras?ids=central-1');
  await page.reload();
  await getButton(page, 'Live, delayed').waitFor();
  await waitForPlayback(page, 1);
});

test('a silent camera is covered, and live video follows a failover and a gateway restart', async () => {
  const page = await openWall('Central');
  await waitForPlayback(page, 2);
  await cluster.injectCameraFault('freeze', ['central-2'], 5);
  await page.locator('[data-camera=central-2]').getByText('No live video').waitFor();
  cluster.signalNode((await cluster.requestJson<Camera>('GET', '/cameras/central-1')).owner, 'SIGKILL');
  await cluster.restartNode('gateway-0');
  await waitForPlayback(page, 2);
});
