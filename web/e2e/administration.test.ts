/** What the Admin, Coverage and Zones views state after another administrator's change. */
import { afterAll, beforeAll, expect, test } from 'vitest';
import { WEEKDAYS, type Camera, type CameraSpec, type Retention, type Zone } from '../src/api/types';
import { getButton, goToFragment, openPage, openScreen, signInWithPassword, submitDialog } from './browser';
import { TestCluster } from './cluster';

const ROOF: Zone = [
  [0, 0],
  [1, 0],
  [1, 0.2],
];
const TRACK: Zone = [
  [0, 1],
  [1, 1],
  [1, 0.5],
];

const cluster = new TestCluster();
beforeAll(async () => {
  await cluster.startNodes('--disk-quota=1GB', '--control=1');
  const credentials = { username: 'root', password: 'secret' };
  const stream = { bitrate_mbps: 0.05, fps: 10 };
  await cluster.startSimulator([{ id: 'platform' }, { id: 'gate', behavior: credentials }], {
    main: stream,
    sub: stream,
  });
  await cluster.admitCameras([
    { id: 'platform', site: 'Central' },
    { id: 'gate', site: 'Harbor', ...credentials },
  ]);
});
afterAll(() => cluster.close());

async function openFragment(fragment: string) {
  const page = await openPage(cluster.signInLink);
  await page.getByText('Feed live').waitFor();
  await goToFragment(page, fragment);
  return page;
}

const getCamera = (id: string) => cluster.requestJson<Camera>('GET', `/cameras/${id}`);
const changeCamera = async (id: string, change: Partial<CameraSpec>) =>
  cluster.requestJson('PUT', `/cameras/${id}`, { ...(await getCamera(id)), ...change });

test('a zone that is deleted during its Disarm dialog disarms no other zone', async () => {
  await changeCamera('platform', { zones: [ROOF, TRACK], zone_settings: [{ name: 'Roof' }, { name: 'Track' }] });
  const page = await openFragment('#/cameras?ids=platform');
  await getButton(page, 'Zones').click();
  await getButton(page, 'Disarm').first().click();
  await changeCamera('platform', { zones: [TRACK], zone_settings: [{ name: 'Track' }] });
  await getButton(page, 'Disarm for 15 min').click();
  await page.getByText('was changed after it was read').waitFor();
  expect((await getCamera('platform')).disarmed_zones).toBeUndefined();
});

test('a zone is disarmed although another one was deleted during its dialog', async () => {
  await changeCamera('platform', { zones: [ROOF, TRACK], zone_settings: [{ name: 'Roof' }, { name: 'Track' }] });
  const page = await openFragment('#/cameras?ids=platform');
  await getButton(page, 'Zones').click();
  await getButton(page, 'Disarm').nth(1).click();
  await changeCamera('platform', { zones: [TRACK], zone_settings: [{ name: 'Track' }] });
  await submitDialog(page, 'Disarm for 15 min');
  expect((await getCamera('platform')).disarmed_zones).toMatchObject([{ zone: 0 }]);
});

test('a renamed zone stays disarmed, as the form says, and a lost reply is no conflict', async () => {
  await cluster.requestJson('PUT', '/cameras/platform/zones/0/disarm', { duration_seconds: 600 });
  const page = await openFragment('#/cameras?ids=platform');
  for (const name of ['Zones', 'Edit zones']) await getButton(page, name).click();
  await page.getByLabel('Name').fill('Rails');
  await page.getByText('It stays disarmed after saving').waitFor();
  await page.route('**/cameras/platform', (route) =>
    route.request().method() === 'PUT' ? route.fetch().then(() => route.abort()) : route.continue(),
  );
  await getButton(page, 'Save zones').click();
  await page.getByText('does not respond').waitFor();
  await page.unrouteAll({ behavior: 'wait' });
  await getButton(page, 'Save zones').click();
  await page.getByText('Disarmed until').waitFor();
});

test('a camera with a schedule moves to a new site, and is unwatched outside the schedule', async () => {
  const page = await openFragment('#/admin');
  for (const name of ['Sites', 'Add site']) await getButton(page, name).click();
  await page.getByLabel('Name').fill('Depot');
  await page.getByLabel('Time zone').fill('UTC');
  await submitDialog(page, 'Save');
  await getButton(page, 'Add site').click();
  await page.getByLabel('Name').fill('Depot');
  await getButton(page, 'Save').click();
  await page.getByText('Site Depot exists').waitFor();
  await getButton(page, 'Cancel').click();
  const otherDay = WEEKDAYS[(new Date().getUTCDay() + 3) % WEEKDAYS.length] ?? '';
  const schedule = [{ days: [otherDay], start: '01:00', end: '02:00' }];
  await changeCamera('platform', { site: 'Depot', name: 'Yard', zone_settings: [{ schedule }] });
  await openScreen(page, 'Coverage');
  await page.getByRole('button', { name: /Unwatched Depot Yard Outside schedule/ }).waitFor();
});

test("a long site name leaves the camera's name readable", async () => {
  await changeCamera('platform', { site: 'Interchange '.repeat(10).trim(), name: 'Platform 12', zone_settings: [] });
  const page = await openFragment('#/wall?ids=platform,gate');
  await page.setViewportSize({ width: 1100, height: 700 });
  const name = page.locator('.video-tile').getByText('Platform 12');
  expect(await name.evaluate((element) => element.scrollWidth - element.clientWidth)).toBe(0);
});

test('a mistyped password clears the probe result, and is shown as pending', async () => {
  const page = await openFragment('#/admin');
  const row = page.getByRole('row').filter({ hasText: /^gate/ });
  await getButton(row, 'Edit').click();
  await getButton(page, 'Probe streams').click();
  await page.getByText('H.264').first().waitFor();
  await page.getByLabel('Password').fill('mistyped');
  await expect.poll(() => page.getByText('H.264').count()).toBe(0);
  await page.getByLabel('Largest object').fill('150');
  await getButton(page, 'Save').click();
  await page.getByText('enter 0 to 100').waitFor();
  await page.getByLabel('Largest object').fill('');
  await submitDialog(page, 'Save');
  await row.getByText('Credentials pending').waitFor();
  await openScreen(page, 'Coverage');
  await page.getByRole('button', { name: /Harbor gate Credentials pending/ }).waitFor();
});

test('tokens show their current access, and the deletion of a user names those that remain', async () => {
  await cluster.putUser('mei', 'admin');
  await cluster.putUser('li', 'admin');
  const page = await signInWithPassword(cluster.readClusterFile().api_url, 'mei');
  await page.request.post(new URL('/api/v1/tokens', page.url()).href, { data: { name: 'pager', user: 'li' } });
  await cluster.requestJson('PUT', '/users/li', { role: 'viewer', sites: ['Harbor'] });
  await openScreen(page, 'Admin');
  await getButton(page, 'Tokens').click();
  await expect.poll(() => page.getByRole('row').filter({ hasText: 'pager' }).innerText()).toMatch(/Viewer\s+Harbor/);
  await getButton(page, 'Users').click();
  await getButton(page.getByRole('row').filter({ hasText: 'mei' }), 'Delete').click();
  await page.getByText('Token pager of li keeps working').waitFor();
});

test('an output that has delivered nothing is not shown as working', async () => {
  await cluster.requestJson('PUT', '/outputs/guards', { url: `${cluster.readClusterFile().api_url}/absent` });
  const page = await openFragment('#/admin');
  await getButton(page, 'Outputs').click();
  expect(await page.getByRole('table').locator('.status-label').getAttribute('data-severity')).not.toBe('ok');
});

test('every detection field is saved as it is typed, and an invalid one is named', async () => {
  const page = await openFragment('#/admin');
  const openDialog = () => getButton(page.getByRole('row').filter({ hasText: 'gate' }), 'Edit').click();
  const texts = {
    'Smallest object': '0.07',
    'Largest object': '12.5',
    'Time in the zone': '1.1',
    'Lowest confidence': '57',
    Classes: '0, 2',
    'Ignored regions': JSON.stringify([ROOF]),
  };
  await openDialog();
  for (const [label, text] of Object.entries(texts)) await page.getByLabel(label).fill(text);
  await page.getByRole('combobox', { name: 'Picture is turned by' }).selectOption('90° clockwise');
  for (const [label, text, message] of [
    ['Classes', 'person', 'Classes: "person" is invalid'],
    ['Ignored regions', '[[[0,0],[2,0],[1,1]]]', 'Ignore regions:'],
  ] as const) {
    await page.getByLabel(label).fill(text);
    await getButton(page, 'Save').click();
    await page.getByRole('dialog').getByText(message).waitFor();
    await page.getByLabel(label).fill(texts[label]);
  }
  await submitDialog(page, 'Save');
  expect((await getCamera('gate')).detection).toEqual({
    min_object_area: expect.closeTo(0.0007, 9) as number,
    max_object_area: 0.125,
    dwell_ms: 1100,
    min_confidence: 0.57,
    classes: [0, 2],
    rotation: 90,
    ignore_regions: [ROOF],
  });
  await expect
    .poll(async () => {
      await page.keyboard.press('Escape');
      await openDialog();
      return Promise.all(Object.keys(texts).map((label) => page.getByLabel(label).inputValue()));
    })
    .toEqual(Object.values(texts));
});

test('the second click of a double click confirms no deletion', async () => {
  const page = await openFragment('#/cluster');
  await getButton(page, 'Change').click();
  await page.getByLabel('Keep video for').fill('5m');
  await getButton(page, 'Save').click();
  await getButton(page, 'Confirm the deletion').dispatchEvent('click', { detail: 2 });
  await getButton(page, 'Cancel').click();
  expect((await cluster.requestJson<Retention>('GET', '/retention')).retention_seconds).toBe(0);
});

test('an admin checks a CSV file, corrects the row that it names, and imports it', async () => {
  const page = await openFragment('#/admin');
  await getButton(page, 'Import').click();
  const dialog = page.getByRole('dialog');
  async function checkFile(priority: string) {
    const rows = [
      `ID;Site;Name;Main URL;Priority`,
      `hall;Harbor;Entrée;${cluster.getStreamUrl('hall', 'main')};${priority}`,
    ];
    const buffer = Buffer.from(rows.join('\r\n'), 'latin1');
    await dialog.getByLabel('CSV file').setInputFiles({ name: 'harbor.csv', mimeType: 'text/csv', buffer });
    await getButton(dialog, 'Check').click();
  }
  await checkFile('urgent');
  await dialog.getByText('line 2 is not utf-8 text').waitFor();
  await dialog.getByLabel('Encoding').fill('windows-1252');
  await getButton(dialog, 'Check').click();
  await dialog.getByText('Row 2, priority, “urgent”').waitFor();
  expect(await getButton(dialog, 'Import').count()).toBe(0);
  await checkFile('high');
  await dialog.getByText('Nothing has changed yet. The valid rows give 1 created').waitFor();
  expect(await cluster.requestJson('GET', '/cameras?camera=hall')).toEqual({ items: [] });
  await getButton(dialog, 'Import').click();
  await page.getByRole('dialog', { name: 'Imported harbor.csv' }).waitFor();
  await submitDialog(page, 'Close');
  await page
    .getByRole('row')
    .filter({ hasText: /^hallHarborEntrée.*High/ })
    .waitFor();
  await cluster.requestJson('DELETE', '/cameras/hall');
});
