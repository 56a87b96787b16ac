/** Holds and exports that partly fail, and the video of a camera that has changed its site. */
import { afterAll, beforeAll, expect, test } from 'vitest';
import type { Camera, Hold, Page } from '../src/api/types';
import { SECOND } from '../src/lib/time';
import { buildCameraLink } from '../src/state/router';
import { getButton, goToFragment, openScreen, readPictureTimes, signInWithPassword, submitDialog } from './browser';
import { PASSWORD, TestCluster } from './cluster';

const cluster = new TestCluster();
let start: number;
beforeAll(async () => {
  await cluster.startNodes('--disk-quota=1GB', '--control=1');
  const stream = { bitrate_mbps: 0.1, fps: 10 };
  await cluster.startSimulator([{ id: 'platform' }], { main: stream, sub: stream });
  await cluster.admitCameras([{ id: 'platform', name: 'Platform 1', site: 'Central' }]);
  const main_url = cluster.getStreamUrl('absent', 'main');
  await cluster.requestJson('PUT', '/cameras/gate', { main_url, name: 'Gate A', site: 'Central' });
  await cluster.requestJson('PUT', '/users/mei', { role: 'operator', sites: ['Central'], password: PASSWORD });
  start = await cluster.waitForVideo('platform', 12 * SECOND);
});
afterAll(() => cluster.close());

const signIn = () => signInWithPassword(cluster.readClusterFile().api_url, 'mei');

test('a case names the camera without video, a partly refused hold keeps only that one, and a refused download is shown', async () => {
  const page = await signIn();
  await goToFragment(page, buildCameraLink(['platform', 'gate'], start + SECOND, true));
  const dialog = page.getByRole('dialog');
  await getButton(page, 'Hold').click();
  await dialog.getByLabel('Central · Gate A').check();
  await dialog.getByText('No video of Central · Gate A.').waitFor();
  await dialog.getByLabel('Reason').fill('case 7');
  await page.route('**/gate/holds', (route) => route.fulfill({ status: 409, json: { detail: 'holds have no space' } }));
  await getButton(dialog, 'Create hold').click();
  await dialog.getByText('1 of 2 cameras are held. Not held: Central · Gate A. Holds have no space').waitFor();
  expect(await dialog.getByLabel('Central · Platform 1').isChecked()).toBe(false);
  await page.unrouteAll();
  await getButton(dialog, 'Create hold').click();
  await expect
    .poll(async () => (await cluster.requestJson<Page<Hold>>('GET', '/holds')).items.map((hold) => hold.camera))
    .toEqual(['gate', 'platform']);

  await page.reload();
  await getButton(page, 'Export').click();
  await page.route('**/evidence.zip*', (route) => route.fulfill({ status: 403, json: { detail: 'access has ended' } }));
  await getButton(dialog, 'Download').click();
  await dialog.getByText('Access has ended').waitFor();
  await submitDialog(page, 'Cancel');
});

test("the former site's operator finds a moved camera, and sees its earlier video", async () => {
  const page = await signIn();
  const camera = await cluster.requestJson<Camera>('GET', '/cameras/platform');
  await cluster.requestJson('PUT', '/cameras/platform', { ...camera, site: 'Harbor', name: 'Cash room' });
  await openScreen(page, 'Cameras');
  await page.getByTitle('platform: Moved to another site').click();
  await expect.poll(() => readPictureTimes(page)).toHaveLength(1);
  expect(await page.locator('body').innerText()).toMatch(/^(?!.*(Harbor|Cash room)).*Platform 1/s);
});
