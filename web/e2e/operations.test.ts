import { afterAll, beforeAll, expect, onTestFinished, test } from 'vitest';
import type { Alert, Camera, Hold, Page, Retention, Role } from '../src/api/types';
import { SECOND } from '../src/lib/time';
import { buildCameraLink } from '../src/state/router';
import {
  getAlertRows,
  getButton,
  openScreen,
  readPlayheadTime,
  signInWithPassword,
  goToFragment,
  submitDialog,
  waitForPlayback,
} from './browser';
import { PASSWORD, TestCluster } from './cluster';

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
  const gate = { id: 'gate', behavior: { username: 'root', password: 'secret' } };
  await cluster.startSimulator([...cameras, gate], {
    main: { bitrate_mbps: 0.3, height: 180, gop: '4s', b_frames: true },
    sub: { bitrate_mbps: 0.1 },
  });
  await cluster.admitCameras(cameras);
});
afterAll(() => cluster.close());

const signIn = (username: string) => signInWithPassword(cluster.readClusterFile().api_url, username);

async function signInWithRole(role: Role, fragment = '#/alerts') {
  await cluster.putUser(`${role}-user`, role);
  const page = await signIn(`${role}-user`);
  await goToFragment(page, fragment);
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

test('a site outage is one coverage row, and then a gap with its cause', async () => {
  const page = await signInWithRole('viewer', '#/coverage');
  await page.getByText('Full coverage').waitFor();
  await cluster.injectCameraFault('disconnect', HARBOR_IDS, 12);
  const outageTime = Date.now();
  await expect
    .poll(() => page.locator('.coverage-group').allInnerTexts())
    .toEqual([expect.stringMatching(/Not recording\s+Harbor\s+3 cameras\s+Camera unreachable/)]);
  await page.getByText('Full coverage').waitFor();

  // The player is paused, so that it is still in the gap when a slow browser gets to the button.
  await goToFragment(page, buildCameraLink(['harbor-1'], outageTime + SECOND, true));
  await page.locator('.video-tile').getByText('Gap: camera unreachable').waitFor();
  await page.locator('.timeline-track [data-kind=gap][data-severity=danger]').hover();
  await page.getByRole('tooltip').getByText('Gap: camera unreachable').waitFor();
  await getButton(page, 'Skip gap').click();
  expect(await readPlayheadTime(page)).toBeGreaterThan(outageTime + 11 * SECOND);
  await getButton(page, 'Play (Space)').click();
  await waitForPlayback(page, 1);
});

test('an admin draws a zone, disarms it, and holds and releases video', async () => {
  const page = await signInWithRole('admin', '#/cameras?ids=central-2');
  await getButton(page, 'Zones').click();
  await getButton(page, 'Edit zones').click();
  const bounds = await page.locator('canvas').evaluate((canvas) => canvas.getBoundingClientRect().toJSON() as DOMRect);
  const triangle = [
    [0.25, 0.25],
    [0.75, 0.25],
    [0.5, 0.75],
  ] as const;
  for (const [x, y] of [...triangle, triangle[0]])
    await page.mouse.click(bounds.x + x * bounds.width, bounds.y + y * bounds.height);
  await page.getByRole('group', { name: 'Zone 1' }).getByLabel('Name').fill('Track');
  await openScreen(page, 'Coverage');
  await page.reload();
  await goToFragment(page, '#/cameras?ids=central-2');
  await getButton(page, 'Save zones').click();
  await getButton(page, 'Disarm').click();
  await submitDialog(page, 'Disarm for 15 min');
  expect(await cluster.requestJson<Camera>('GET', '/cameras/central-2')).toMatchObject({
    site: 'Central',
    detector: 'synthetic',
    zones: [triangle.map((point) => point.map((value) => expect.closeTo(value, 2) as unknown))],
    zone_settings: [{ name: 'Track' }],
    disarmed_zones: [{ zone: 0 }],
  });

  await getButton(page, 'Pause (Space)').click();
  const expectedStart = Math.floor((await readPlayheadTime(page)) / SECOND - 30) * SECOND;
  await getButton(page, 'Hold').click();
  await page.getByLabel('Reason').fill('  ');
  await getButton(page, 'Create hold').click();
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
  await page.getByRole('button', { name: /Unwatched Central central-2 Zone disarmed/ }).waitFor();
  await page.locator('.status-label[data-severity=warning]').getByText('Central').waitFor();
});

test('an admin adds a camera and a user, who sees one site until deleted', async () => {
  const admin = await signInWithRole('admin', '#/admin');
  const dialog = admin.getByRole('dialog');
  await getButton(admin, 'Add camera').click();
  await dialog.getByLabel('ID', { exact: true }).fill('harbor-1');
  await dialog
    .getByLabel('Main stream URL')
    .fill((await cluster.requestJson<Camera>('GET', '/cameras/central-2')).main_url ?? '');
  await getButton(dialog, 'Probe streams').click();
  await dialog.getByText('320×180').waitFor();
  await getButton(dialog, 'Save').click();
  await dialog.getByText('exists: choose another name').waitFor();
  await dialog.getByLabel('ID', { exact: true }).fill('depot-1');
  await dialog.getByLabel('Site').fill('central');
  await getButton(dialog, 'Save').click();
  await dialog.getByText('Site: "Central" is in use').waitFor();
  await dialog.getByLabel('Site').fill('Depot');
  await submitDialog(admin, 'Save');
  const row = admin.getByRole('row').filter({ hasText: 'depot-1' });
  await openScreen(admin, 'Coverage');
  await admin.getByRole('button', { name: /Unwatched Depot depot-1 No substream/ }).waitFor();
  await openScreen(admin, 'Admin');
  await getButton(row, 'Remove').click();
  await submitDialog(admin, 'Remove');
  await row.getByText('Removed').waitFor();

  await getButton(admin, 'Users').click();
  await getButton(admin, 'Add user').click();
  await dialog.getByLabel('Username').fill('mei');
  await dialog.getByLabel('Password').fill(PASSWORD);
  await dialog.getByLabel('Sites').fill('Harbor');
  await submitDialog(admin, 'Save');
  const user = await signIn('mei');
  await openScreen(user, 'Cameras');
  await expect.poll(() => user.locator('.camera-picker .status-label').allInnerTexts()).toEqual(HARBOR_IDS);

  await getButton(admin.getByRole('row').filter({ hasText: 'mei' }), 'Delete').click();
  await submitDialog(admin, 'Delete');
  await user.getByText('Your session has ended').waitFor();
  await getButton(admin, 'Audit log').click();
  await admin.getByLabel('Action').selectOption('Delete user');
  await expect
    .poll(() => admin.getByRole('row').allInnerTexts())
    .toEqual([expect.stringContaining('Action'), expect.stringMatching(/admin-user.*Delete user\s+user mei/s)]);
});

test("a save from an outdated screen does not undo another admin's change", async () => {
  await cluster.putUser('li', 'admin');
  const page = await signInWithRole('admin', '#/cameras?ids=harbor-3');
  const dialog = page.getByRole('dialog');
  const zones = [
    [
      [0, 0],
      [1, 0],
      [1, 1],
    ],
  ];
  await getButton(page, 'Zones').click();
  await getButton(page, 'Edit zones').click();
  await cluster.requestJson('PUT', '/cameras/harbor-3', {
    ...(await cluster.requestJson<Camera>('GET', '/cameras/harbor-3')),
    zones,
  });
  await getButton(page, 'Save zones').click();
  await page.getByText('Someone else changed these zones').waitFor();

  await openScreen(page, 'Admin');
  await getButton(page.getByRole('row').filter({ hasText: 'harbor-3' }), 'Edit').click();
  await dialog.waitFor();
  await cluster.requestJson('DELETE', '/cameras/harbor-3');
  await getButton(dialog, 'Save').click();
  await dialog.getByText('was changed after it was read').waitFor();
  await getButton(dialog, 'Cancel').click();
  expect(await cluster.requestJson('GET', '/cameras/harbor-3')).toMatchObject({ state: 'removed', zones });

  await getButton(page, 'Users').click();
  await getButton(page.getByRole('row').filter({ hasText: /^li/ }), 'Edit').click();
  await cluster.putUser('li', 'viewer');
  await dialog.getByLabel('Password').fill('another password');
  await getButton(dialog, 'Save').click();
  await dialog.getByText('was changed after it was read').waitFor();
  expect(await cluster.requestJson('GET', '/users/li')).toMatchObject({ role: 'viewer' });
});

test('a corrected URL is probed with the stored password, and a wrong URL is never shown as recording', async () => {
  const { main_url = '' } = await cluster.requestJson<Camera>('GET', '/cameras/harbor-1');
  const gateUrl = main_url.replace('harbor-1', 'gate');
  await cluster.requestJson('PUT', '/cameras/gate', {
    main_url: `${main_url}-wrong`,
    username: 'root',
    password: 'secret',
  });
  const page = await signInWithRole('admin', '#/admin');
  const [dialog, row] = [page.getByRole('dialog'), page.getByRole('row').filter({ hasText: /^gate/ })];
  await getButton(row, 'Edit').click();
  await dialog.getByLabel('Main stream URL').fill(gateUrl);
  await getButton(dialog, 'Probe streams').click();
  await dialog.getByText('H.264').waitFor();
  await getButton(dialog, 'Cancel').click();

  await getButton(page, 'Add camera').click();
  await dialog.getByLabel('ID', { exact: true }).fill('mistyped');
  await dialog.getByLabel('Main stream URL').fill(`${main_url}-wrong`);
  await submitDialog(page, 'Save');
  const label = page.getByRole('row').filter({ hasText: 'mistyped' }).locator('.status-label');
  expect(await label.innerText()).not.toBe('Recording');
  await label.getByText('Unsupported stream').waitFor();
});

test('a password change is confirmed and keeps the session', async () => {
  const page = await signInWithRole('viewer');
  await getButton(page, 'viewer-user').click();
  await getButton(page, 'Change password').click();
  await page.getByLabel('Current password').fill(PASSWORD);
  await page.getByLabel('New password').fill('battery staple');
  await getButton(page, 'Save').click();
  await page.getByRole('heading', { name: 'Password changed' }).waitFor();
  await page.reload();
  await page.getByText('Feed live').waitFor();
});

test('a sent request offers no Cancel, and its failure is reported without transport details', async () => {
  const page = await signInWithRole('admin', '#/admin');
  await page.route('**/cameras/central-1', async (route) => {
    await page.getByRole('dialog').waitFor({ state: 'detached' });
    await route.fulfill({ status: 503, json: { detail: 'rpc error: code = Unavailable' } });
  });
  await getButton(page.getByRole('row').filter({ hasText: 'central-1' }), 'Remove').click();
  await getButton(page.getByRole('dialog'), 'Remove').click();
  await page.getByText('cannot be canceled').waitFor();
  await getButton(page, 'Close').click();
  await page.getByRole('alert').filter({ hasText: 'Failed: Remove camera' }).getByText('does not respond').waitFor();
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

test('a shorter retention takes effect only after its consequence is confirmed', async () => {
  const page = await signInWithRole('admin', '#/cluster');
  const readRetention = async () => (await cluster.requestJson<Retention>('GET', '/retention')).retention_seconds;
  await getButton(page, 'Change').click();
  await page.getByText('What the disks hold').waitFor();
  await page.getByLabel('Keep video for').fill('5m');
  await getButton(page, 'Save').click();
  await page.getByRole('dialog', { name: 'Set the retention to 5m?' }).waitFor();
  expect(await readRetention()).toBe(0);
  await submitDialog(page, 'Confirm the deletion');
  expect(await readRetention()).toBe(300);
});

test('a zone gets a schedule once its site has a time zone', async () => {
  const page = await signInWithRole('admin', '#/admin');
  await getButton(page, 'Sites').click();
  await getButton(page.getByRole('row').filter({ hasText: 'Central' }), 'Edit').click();
  await page.getByLabel('Time zone').fill('Asia/Jakarta');
  await submitDialog(page, 'Save');
  await goToFragment(page, '#/cameras?ids=central-1');
  for (const name of ['Zones', 'Edit zones', 'Arm on a schedule', 'Su', 'Save zones'])
    await getButton(page, name).click();
  await page.getByText('Mon, Tue, Wed, Thu, Fri, Sat 05:00–01:00').waitFor();
});

test('a hung gateway shows a banner, and the missed alert arrives marked stale', async () => {
  const page = await signInWithRole('operator');
  cluster.signalNode('gateway-0', 'SIGSTOP');
  const banner = page.getByRole('alert').filter({ hasText: 'Alert feed disconnected' });
  await banner.waitFor();
  await expect.poll(() => page.title()).toContain('DISCONNECTED');
  await cluster.injectCameraFault('intrusion', ['harbor-2'], 3);
  await page.waitForTimeout(11 * SECOND);

  await cluster.restartNode('gateway-0');
  await banner.waitFor({ state: 'detached' });
  await getAlertRows(page, 'harbor-2').getByText('Stale').waitFor();
  await page.reload();
  await getAlertRows(page, 'harbor-2').getByText('Stale').waitFor();
  // A banner that ends during a click moves the button.
  await expect.poll(() => page.getByRole('alert').count()).toBe(0);

  await getButton(page, 'Resolve all listed alerts').click();
  await page.getByRole('dialog').getByLabel('Note').fill('Drill');
  await submitDialog(page, 'Resolve all');
  expect((await cluster.requestJson<Page<Alert>>('GET', '/alerts?camera=harbor-2')).items).toMatchObject([
    { state: 'resolved', updates: [{ note: 'Drill' }] },
  ]);
});

test('the loss of every detect node is as loud as a lost feed', async () => {
  const page = await signInWithRole('viewer');
  for (const name of ['detect-0', 'detect-1']) cluster.signalNode(name, 'SIGKILL');
  await page.getByRole('alert').filter({ hasText: 'No camera is watched' }).waitFor();
  await expect.poll(() => page.title()).toContain('NO DETECTION');
  expect(await page.getByText('Feed live').count()).toBe(0);
});

test('the cluster screen names the cameras and times on two paused record nodes', async () => {
  const page = await signInWithRole('viewer', '#/cluster');
  const { items } = await cluster.requestJson<Page<{ machines: string[] }>>('GET', '/cameras/harbor-1/segments');
  const names =
    items.findLast(({ machines }) => machines.length === 2 && !machines.includes('record-3'))?.machines ?? [];
  expect(names).toHaveLength(2);
  for (const name of names) cluster.signalNode(name, 'SIGSTOP');
  onTestFinished(() => names.forEach((name) => cluster.signalNode(name, 'SIGCONT')));
  await expect
    .poll(() => page.getByLabel('Unreachable video').innerText())
    .toMatch(/Harbor · harbor-1\s+\d{4}-\d\d-\d\d [\d:]{8} to /);
});
