import { afterAll, beforeAll, expect, test } from 'vitest';
import type { Alert, Camera, Hold, Page, Role } from '../src/api/types';
import { encodeTime, SECOND } from '../src/lib/time';
import {
  getAlertRows,
  getButton,
  openPage,
  openScreen,
  readPlayheadTime,
  submitDialog,
  waitForPlayback,
} from './browser';
import { TestCluster } from './cluster';

const PASSWORD = 'correct horse';
const MARKUP = '<img src=x onerror=alert(1)>';
const HARBOR_IDS = ['harbor-1', 'harbor-2', 'harbor-3'];

const cluster = new TestCluster();
beforeAll(async () => {
  await cluster.startNodes('--disk-quota=2GB');
  const cameras = [
    { id: 'central-1', site: 'Central', name: MARKUP },
    { id: 'central-2', site: 'Central' },
    ...HARBOR_IDS.map((id) => ({ id, site: 'Harbor' })),
  ];
  await cluster.startSimulator(cameras, {
    main: { bitrate_mbps: 0.3, height: 180, gop: '4s', b_frames: true },
    sub: { bitrate_mbps: 0.1 },
  });
  await cluster.admitCameras(cameras);
});
afterAll(() => cluster.close());

async function signInWithPassword(username: string) {
  const page = await openPage(cluster.readClusterFile().api_url);
  await page.getByLabel('Username').fill(username);
  await page.getByLabel('Password').fill(PASSWORD);
  await getButton(page, 'Sign in').click();
  await page.getByText('Feed live').waitFor();
  return page;
}

async function signInWithRole(role: Role, fragment = '#/alerts') {
  await cluster.requestJson('PUT', `/users/${role}-user`, { role, password: PASSWORD });
  const page = await signInWithPassword(`${role}-user`);
  await page.evaluate((target) => location.assign(target), fragment);
  return page;
}

test("an alert sounds, and an operator's note reaches a viewer, who cannot act", async () => {
  const [operator, viewer] = [await signInWithRole('operator'), await signInWithRole('viewer')];
  await operator.evaluate(() => void (OscillatorNode.prototype.stop = () => (document.body.dataset.sounded = 'true')));
  await cluster.injectCameraFault('intrusion', ['central-1'], 3);
  await operator.locator('[data-sounded]').waitFor();

  await operator.getByLabel('Note').fill(`Staff sent ${MARKUP}`);
  await getButton(operator, 'Acknowledge').click();
  await expect
    .poll(() => getAlertRows(viewer, `Central · ${MARKUP}`).innerText())
    .toContain(`Acknowledged by operator-user\nStaff sent ${MARKUP}`);
  expect(await getButton(viewer, 'Resolve').count()).toBe(0);
  expect(await operator.getByRole('link', { name: 'Admin' }).count()).toBe(0);

  await getButton(operator, 'Resolve').click();
  await viewer.getByText('No unresolved alerts').waitFor();
  await viewer.reload();
  await getButton(viewer, 'Resolved 1').click();
  await getAlertRows(viewer, 'Resolved by operator-user').waitFor();
});

test('four cameras play live, and step together while paused', async () => {
  const page = await signInWithRole('viewer', '#/cameras?ids=central-2');
  for (const id of HARBOR_IDS) await getButton(page, `Add ${id} to the view`).click();
  await waitForPlayback(page, 4);
  expect(await getButton(page, 'Hold').count()).toBe(0);

  const readMediaTimes = () =>
    page
      .locator('[data-state=ready] video')
      .evaluateAll((videos: HTMLVideoElement[]) =>
        videos.filter((video) => video.paused).map((video) => video.currentTime),
      );
  await getButton(page, 'Pause (Space)').click();
  await expect.poll(readMediaTimes).toHaveLength(4);
  const expectedTimes = (await readMediaTimes()).map((time) => expect.closeTo(time - 0.2, 1) as unknown);
  for (let count = 0; count < 5; count++) await page.keyboard.press(',');
  await expect.poll(readMediaTimes).toEqual(expectedTimes);
});

test('a site outage is one coverage row, and then a gap with its cause', async () => {
  const page = await signInWithRole('viewer', '#/coverage');
  await page.getByText('Full coverage').waitFor();
  await cluster.injectCameraFault('disconnect', HARBOR_IDS, 12);
  const outageTime = Date.now();
  await expect
    .poll(() => page.locator('.coverage-group').allInnerTexts())
    .toEqual([expect.stringMatching(/Not recording\s+Harbor\s+3 cameras\s+Camera unreachable/)]);
  await page.getByText('Full coverage').waitFor();

  await page.evaluate(
    (time) => location.assign(`#/cameras?ids=harbor-1&time=${time}`),
    encodeTime(outageTime + SECOND),
  );
  await page.locator('.video-tile').getByText('Gap: camera unreachable').waitFor();
  await page.locator('.timeline-track [data-kind=gap][data-severity=danger]').hover();
  await page.getByRole('tooltip').getByText('Gap: camera unreachable').waitFor();
  await getButton(page, 'Skip gap').click();
  expect(await readPlayheadTime(page)).toBeGreaterThan(outageTime + 11 * SECOND);
  await waitForPlayback(page, 1);
});

test('an admin draws a zone, disarms it, and holds and releases video', async () => {
  const page = await signInWithRole('admin', '#/cameras?ids=central-2');
  await getButton(page, 'Zones').click();
  await getButton(page, 'Edit zones').click();
  const bounds = await page.locator('video').evaluate((video) => video.getBoundingClientRect().toJSON() as DOMRect);
  const triangle = [
    [0.25, 0.25],
    [0.75, 0.25],
    [0.5, 0.75],
  ] as const;
  for (const [x, y] of [...triangle, triangle[0]])
    await page.mouse.click(bounds.x + x * bounds.width, bounds.y + y * bounds.height);
  await getButton(page, 'Save zones').click();
  await getButton(page, 'Disarm').click();
  await submitDialog(page, 'Disarm for 15 min');
  expect(await cluster.requestJson<Camera>('GET', '/cameras/central-2')).toMatchObject({
    site: 'Central',
    detector: 'synthetic',
    zones: [triangle.map((point) => point.map((value) => expect.closeTo(value, 2) as unknown))],
    disarmed_zones: [{ zone: 0 }],
  });

  await getButton(page, 'Pause (Space)').click();
  const expectedStart = Math.floor((await readPlayheadTime(page)) / SECOND - 30) * SECOND;
  await getButton(page, 'Hold').click();
  await page.getByLabel('Reason').fill('Case 14');
  await submitDialog(page, 'Create hold');
  await page.locator('.timeline-track [data-kind=hold]').waitFor();
  const holds = await cluster.requestJson<Page<Hold>>('GET', '/holds');
  expect(holds.items.map((hold) => [Date.parse(hold.start), hold.reason])).toEqual([[expectedStart, 'Case 14']]);

  await openScreen(page, 'Holds');
  await getButton(page, 'Release').click();
  await submitDialog(page, 'Release');
  await page.getByText('No holds').waitFor();
  await openScreen(page, 'Coverage');
  await page.getByText('Zone disarmed').waitFor();
});

test('an admin adds a camera and a user, who sees one site until deleted', async () => {
  const admin = await signInWithRole('admin', '#/admin');
  const dialog = admin.getByRole('dialog');
  await getButton(admin, 'Add camera').click();
  await dialog.getByLabel('ID').fill('harbor-1');
  await dialog
    .getByLabel('Main stream URL')
    .fill((await cluster.requestJson<Camera>('GET', '/cameras/central-2')).main_url);
  await getButton(dialog, 'Probe streams').click();
  await dialog.getByText('320×180').waitFor();
  await getButton(dialog, 'Save').click();
  await dialog.getByText('belongs to an existing camera').waitFor();
  await dialog.getByLabel('ID').fill('depot-1');
  await submitDialog(admin, 'Save');
  const row = admin.getByRole('row').filter({ hasText: 'depot-1' });
  await getButton(row, 'Remove').click();
  await submitDialog(admin, 'Remove');
  await row.getByText('Removed').waitFor();

  await getButton(admin, 'Users').click();
  await getButton(admin, 'Add user').click();
  await dialog.getByLabel('Username').fill('mei');
  await dialog.getByLabel('Password').fill(PASSWORD);
  await dialog.getByLabel('Sites').fill('Harbor');
  await submitDialog(admin, 'Save');
  const user = await signInWithPassword('mei');
  await openScreen(user, 'Cameras');
  await expect.poll(() => user.locator('.camera-picker .status-label').allInnerTexts()).toEqual(HARBOR_IDS);

  await getButton(admin.getByRole('row').filter({ hasText: 'mei' }), 'Delete').click();
  await submitDialog(admin, 'Delete');
  await user.getByText('Your session has ended').waitFor();
  await getButton(admin, 'Audit log').click();
  await admin
    .getByRole('row')
    .filter({ hasText: /admin-user.*Delete user/ })
    .waitFor();
});

test('the cluster screen drains a node and shows a killed one', async () => {
  const page = await signInWithRole('admin', '#/cluster');
  const getNodeRow = (name: string) => page.getByRole('row').filter({ hasText: name });
  await getButton(getNodeRow('capture-1'), 'Drain').click();
  await submitDialog(page, 'Drain');
  await getNodeRow('capture-1').getByText('Drained').waitFor();

  cluster.signalNode('record-3', 'SIGKILL');
  await getNodeRow('record-3').getByText('Down').waitFor();
  await page.getByText('Node down: record-3').waitFor();
});

test('a hung gateway shows a banner, and the missed alert arrives marked stale', async () => {
  const page = await signInWithRole('operator');
  cluster.signalNode('gateway-0', 'SIGSTOP');
  const banner = page.getByRole('alert').filter({ hasText: 'Alert feed disconnected' });
  await banner.waitFor();
  await expect.poll(() => page.title()).toContain('DISCONNECTED');
  await cluster.injectCameraFault('intrusion', ['harbor-2'], 3);
  await page.waitForTimeout(11 * SECOND);

  cluster.signalNode('gateway-0', 'SIGKILL');
  cluster.restartNode('gateway-0');
  await banner.waitFor({ state: 'detached' });
  await getAlertRows(page, 'harbor-2').getByText('Stale').waitFor();

  await getButton(page, 'Resolve all listed alerts').click();
  await page.getByRole('dialog').getByLabel('Note').fill('Drill');
  await submitDialog(page, 'Resolve all');
  expect((await cluster.requestJson<Page<Alert>>('GET', '/alerts?camera=harbor-2')).items).toMatchObject([
    { state: 'resolved', updates: [{ note: 'Drill' }] },
  ]);
});
