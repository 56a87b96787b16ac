import type { Page as BrowserPage } from 'playwright-core';
import { afterAll, beforeAll, expect, test, vi } from 'vitest';
import type { Alert, Page, Status } from '../src/api/types';
import { DAY, encodeTime } from '../src/lib/time';
import { getAlertRows, getButton, openScreen, signInWithPassword, submitDialog } from './browser';
import { TestCluster } from './cluster';

const CRITICAL_IDS = Array.from({ length: 9 }, (_, index) => `south-${index + 1}`);
const NORTH_IDS = ['north-1', 'north-2', 'north-3', 'north-4', 'north-5', 'north-10'];

const cluster = new TestCluster();
beforeAll(async () => {
  await cluster.startNodes('--disk-quota=2GB', '--control=1');
  const cameras = [
    ...NORTH_IDS.map((id) => ({ id, site: 'Suárez', bitrate_mbps: 0.1 })),
    ...CRITICAL_IDS.map((id) => ({ id, site: 'South', bitrate_mbps: 0.1, priority: 'critical' as const })),
  ];
  const stream = { bitrate_mbps: 0.05, fps: 10 };
  await cluster.startSimulator(cameras, { main: stream, sub: stream });
  await cluster.admitCameras(cameras);
  await cluster.putUser('mei', 'operator');
  await raiseAlerts(...CRITICAL_IDS, 'north-1', 'north-2', 'north-10');
});
afterAll(() => cluster.close());

const signIn = () => signInWithPassword(cluster.readClusterFile().api_url, 'mei');
const listAlerts = async (...cameras: string[]) =>
  (await cluster.requestJson<Page<Alert>>('GET', `/alerts?camera=${cameras.join()}`)).items;
const getRow = (page: BrowserPage, camera: string) =>
  page.getByRole('article').filter({ hasText: new RegExp(`${camera}(?!\\d)`) });

async function raiseAlerts(...cameras: string[]): Promise<void> {
  await cluster.injectCameraFault('intrusion', cameras, 2);
  await vi.waitFor(async () => expect(await listAlerts(...cameras)).toHaveLength(cameras.length), 30_000);
}

test('a new alert is named above nine critical ones, and moves no row under the pointer', async () => {
  const page = await signIn();
  await page.setViewportSize({ width: 1100, height: 700 });
  await getAlertRows(page).first().waitFor();
  await raiseAlerts('north-3');
  await page.getByRole('button', { name: /^New: Suárez · north-3/ }).click({ trial: true });

  await page.getByRole('searchbox').fill('Suarez');
  const link = getRow(page, 'north-3').getByRole('link', { name: 'Video' });
  await link.hover();
  await raiseAlerts('north-4');
  await getRow(page, 'north-4').waitFor();
  await page.getByText('1 new row at the end').waitFor();
  await page.mouse.down();
  await page.mouse.up();
  await expect.poll(() => page.url()).toContain('ids=north-3');
});

test('typing on a row writes a note, a hidden alert takes no key, and a resolved one reopens', async () => {
  const page = await signIn();
  await getRow(page, 'south-1').click();
  await page.keyboard.type('guard sent');
  await page.reload();
  await getRow(page, 'south-1').click();
  expect(await page.getByLabel('Note').inputValue()).toBe('guard sent');

  await page.getByRole('searchbox').fill('north');
  await page.getByText('No alert selected').waitFor();
  await page.keyboard.press('Alt+r');
  await page.getByRole('searchbox').fill('');
  await getRow(page, 'south-1').click();
  expect(await listAlerts('south-1')).toMatchObject([{ state: 'open' }]);

  await page.keyboard.press('Alt+r');
  await getButton(page, 'Reopen').click();
  await getRow(page, 'south-1').getByText('Reopened by mei').waitFor();
  expect(await listAlerts('south-1')).toMatchObject([{ state: 'open', updates: [{ note: 'guard sent' }, {}] }]);
});

test('a lost reply causes no error and no second note, and what is typed meanwhile stays', async () => {
  const page = await signIn();
  await getRow(page, 'south-2').click();
  const note = page.getByLabel('Note');
  await page.route(
    '**/acknowledge*',
    async (route) => {
      await route.fetch();
      await note.fill('first second');
      await route.abort();
    },
    { times: 1 },
  );
  await note.fill('first');
  await getButton(page, 'Acknowledge').click();
  await expect.poll(() => note.inputValue()).toBe('second');
  expect(await page.getByRole('alert').count()).toBe(0);
  expect(await listAlerts('south-2')).toMatchObject([{ updates: [{ note: 'first' }] }]);
});

test('with seven tabs, every feed is live and an action completes', async () => {
  const page = await signIn();
  const tabs = await Promise.all(Array.from({ length: 6 }, () => page.context().newPage()));
  for (const tab of tabs) {
    await tab.goto(page.url());
    await tab.getByRole('searchbox').fill('south-3');
  }
  await getRow(page, 'south-3').click();
  await getButton(page, 'Acknowledge').click();
  for (const tab of tabs) await getRow(tab, 'south-3').getByText('Acknowledged by mei').waitFor();
});

test("Resolve all names its cameras, and spares other cameras and another operator's alert", async () => {
  const [acknowledged] = await listAlerts('north-2');
  await cluster.requestJson('POST', `/alerts/${acknowledged?.id ?? ''}/acknowledge`, {});
  const page = await signIn();
  const dialog = page.getByRole('dialog');
  async function resolveAll(expectedCameras: string[]) {
    await getButton(page, 'Resolve all listed alerts').click();
    const names = await dialog.getByRole('listitem').locator('strong').allInnerTexts();
    expect(names.sort()).toEqual(expectedCameras.map((id) => `Suárez · ${id}`));
    await dialog.getByLabel('Note').fill('Drill');
    await submitDialog(page, 'Resolve all');
  }
  await page.getByRole('searchbox').fill('north-1');
  await resolveAll(['north-1']);
  await page.getByRole('searchbox').fill('');
  await page.getByLabel('Site', { exact: true }).selectOption('Suárez');
  await page.getByLabel('From').fill('2099-01-01T00:00');
  await page.getByText('No unresolved alerts').waitFor();
  await page.getByLabel('From').fill('');
  await page.getByLabel('Camera', { exact: true }).selectOption('north-10');
  await resolveAll(['north-10']);
  await page.getByLabel('Camera', { exact: true }).selectOption('All cameras');
  await resolveAll(['north-3', 'north-4']);
  expect(await listAlerts('north-2')).toMatchObject([{ state: 'acknowledged' }]);
});

test('after a reload an alert is old and not late, and a failed picture is retried', async () => {
  await expect.poll(() => listAlerts('south-4')).toMatchObject([{ stale: true }]);
  const page = await signIn();
  await page.route(/frame\.mp4|snapshot\.jpg/, (route) => route.abort());
  await page.reload();
  const row = getRow(page, 'south-4');
  await row.getByText('Old', { exact: true }).waitFor();
  expect(await page.getByText('Stale').count()).toBe(0);
  await row.getByTitle('No snapshot').waitFor();
  await page.unrouteAll();
  await row.getByAltText('Snapshot').waitFor();
  const views = await cluster.requestJson<Page<unknown>>('GET', '/audit?action=view_recording&camera=south-4');
  expect(views.items).toEqual([]);
});

const ALERT_LIST_PATTERN = /\/alerts\?/;

test('the most urgent alert is named on every screen, although a normal one is newer', async () => {
  const page = await signIn();
  await raiseAlerts('north-5');
  await expect.poll(() => page.locator('.newest-alert-bar').innerText()).toContain('South · south-');
  await openScreen(page, 'Holds');
  await expect.poll(() => page.locator('.new-alert-notice').innerText()).toContain('South · south-');
});

test('the top bar keeps the account button in view beside an announced alert', async () => {
  await cluster.putUser('supervisor.of.the.night.shift', 'admin');
  const page = await signInWithPassword(cluster.readClusterFile().api_url, 'supervisor.of.the.night.shift');
  await openScreen(page, 'Holds');
  await page.locator('.new-alert-notice').waitFor();
  for (const width of [1100, 1400, 1570, 1750]) {
    await page.setViewportSize({ width, height: 800 });
    const account = await page.getByTitle('Account').boundingBox();
    expect((account?.x ?? NaN) + (account?.width ?? NaN), `at ${width} pixels`).toBeLessThanOrEqual(width);
    expect((await page.locator('.new-alert-notice').boundingBox())?.width, `at ${width} pixels`).toBeGreaterThan(120);
  }
});

test('a filter outlasts a reload, and the arrow keys work after a note and a shortcut', async () => {
  const page = await signIn();
  await page.getByRole('searchbox').fill('north');
  await page.reload();
  await getRow(page, 'north-5').first().click();
  expect(await getAlertRows(page, 'south').count()).toBe(0);
  await page.route('**/acknowledge*', (route) => route.fulfill({ status: 403, json: { detail: 'refused' } }));
  await page.keyboard.type('seen');
  await page.keyboard.press('Alt+a');
  await page.getByText('refused').waitFor();
  expect(await page.getByLabel('Note').evaluate((note) => note === document.activeElement)).toBe(false);
});

test('an action that fails after another alert was selected is reported', async () => {
  const page = await signIn();
  await page.route('**/acknowledge*', async (route) => {
    await getRow(page, 'south-6').click();
    await route.fulfill({ status: 403, json: { detail: 'refused' } });
  });
  await getRow(page, 'south-5').click();
  await getButton(page, 'Acknowledge').click();
  await page.getByRole('alert').getByText('Failed: Acknowledge the alert of South · south-5').waitFor();
});

test('a note undoes no reopening, and a resolve after a lost reply and a reopening resolves', async () => {
  const page = await signIn();
  const [alert] = await listAlerts('south-7');
  const reopenAlert = () => cluster.requestJson('POST', `/alerts/${alert?.id ?? ''}/reopen`, {});
  await getRow(page, 'south-7').click();
  await page.route('**/resolve*', (route) => route.fetch().then(() => route.abort()));
  await getButton(page, 'Resolve').click();
  await page.getByLabel('Selected alert').getByText('does not respond').waitFor();
  await page.unrouteAll();
  await reopenAlert();
  await getButton(page, 'Resolve').click();
  await expect.poll(() => listAlerts('south-7')).toMatchObject([{ state: 'resolved' }]);

  await page.route('**/annotate*', (route) => reopenAlert().then(() => route.continue()));
  await page.getByLabel('Note').fill('a cleaner');
  await getButton(page, 'Add note').click();
  await page.getByLabel('History').getByText('a cleaner').waitFor();
  expect(await listAlerts('south-7')).toMatchObject([{ state: 'open' }]);
});

test('an open alert takes a note, and stays open and new', async () => {
  const page = await signIn();
  await getRow(page, 'south-9').click();
  await page.getByLabel('Note').fill('guard is on the way');
  await getButton(page, 'Add note').click();
  await page.getByLabel('History').getByText('mei added a note').waitFor();
  expect(await getRow(page, 'south-9').innerText()).toMatch(/Open\s+mei: guard is on the way/);
  expect(await listAlerts('south-9')).toMatchObject([{ state: 'open', reopen_count: 0 }]);
});

test('a delayed resolve undoes no reopening, and says so', async () => {
  const page = await signIn();
  const [alert] = await listAlerts('south-9');
  await getRow(page, 'south-9').click();
  await page.route('**/resolve*', async (route) => {
    for (const action of ['resolve', 'reopen'])
      await cluster.requestJson('POST', `/alerts/${alert?.id ?? ''}/${action}`, {});
    await route.continue();
  });
  await getButton(page, 'Resolve').click();
  await page.getByLabel('Selected alert').getByText('reopened meanwhile').waitFor();
  expect(await listAlerts('south-9')).toMatchObject([{ state: 'open' }]);
});

test('a lost site leaves the filter, and a late reply does not bring its alert back', async () => {
  await cluster.putUser('wu', 'operator');
  const page = await signInWithPassword(cluster.readClusterFile().api_url, 'wu');
  await page.getByLabel('Site', { exact: true }).selectOption('South');
  await getRow(page, 'south-9').click();
  await page.route('**/acknowledge*', async (route) => {
    const response = await route.fetch();
    await cluster.requestJson('PUT', '/users/wu', { role: 'operator', sites: ['Suárez'] });
    await getRow(page, 'north-2').waitFor();
    await route.fulfill({ response });
  });
  const reply = page.waitForResponse('**/acknowledge*');
  await getButton(page, 'Acknowledge').click();
  await (await reply).finished();
  await page.waitForTimeout(500);
  expect(await getRow(page, 'south-9').count()).toBe(0);
});

test('without a control leader, the cluster screen shows no figure as zero and no node as up', async () => {
  const page = await signIn();
  const status = await cluster.requestJson<Status>('GET', '/status');
  await page.route('**/status', (route) =>
    route.fulfill({ json: { ...status, time: encodeTime(Date.now()), control_leader: '' } }),
  );
  await openScreen(page, 'Cluster');
  await page.getByText('No control leader').first().waitFor();
  expect(await page.getByRole('main').innerText()).not.toMatch(/Nothing to repair|\bUp\b/);
});

test('an open alert is listed two days later', async () => {
  const page = await signIn();
  await page.clock.setSystemTime(Date.now() + 2 * DAY);
  const status = await cluster.requestJson<Status>('GET', '/status');
  await page.route('**/status', (route) =>
    route.fulfill({ json: { ...status, time: encodeTime(Date.now() + 2 * DAY) } }),
  );
  await page.reload();
  await getRow(page, 'south-8').waitFor();
});

test('a list that cannot be read is not called empty', async () => {
  const page = await signIn();
  await page.route(ALERT_LIST_PATTERN, (route) => route.fulfill({ status: 503, json: {} }));
  await page.reload();
  await page.getByRole('heading', { name: 'Alerts may be missing' }).waitFor();
  expect(await page.getByText(/Feed live|No (open|unresolved) alerts/).count()).toBe(0);
  await page.unrouteAll();
  await page.getByText('Feed live').waitFor();
});

test('a feed that reports an incomplete replay is not called live', async () => {
  const page = await signIn();
  await page.addInitScript(() => {
    window.SharedWorker = class extends SharedWorker {
      constructor(url: string | URL, options?: string | WorkerOptions) {
        super(url, options);
        this.port.addEventListener('message', ({ data }: MessageEvent<{ event?: { data: string } }>) => {
          if (data.event) data.event.data = data.event.data.replace('"complete":true', '"complete":false');
        });
      }
    };
  });
  await page.reload();
  await page.getByText('Feed incomplete').waitFor();
  await page.getByRole('heading', { name: 'Alerts may be missing' }).waitFor();
});

test('a change of sites or role applies at once, and keeps the other alerts while the list cannot be read', async () => {
  await cluster.putUser('li', 'operator');
  const page = await signInWithPassword(cluster.readClusterFile().api_url, 'li');
  await getRow(page, 'south-8').waitFor();
  await getRow(page, 'north-2').click();
  await page.route(ALERT_LIST_PATTERN, (route) => route.fulfill({ status: 503, json: {} }));
  await cluster.requestJson('PUT', '/users/li', { role: 'viewer', sites: ['Suárez'] });
  await getRow(page, 'south-8').waitFor({ state: 'detached' });
  await getButton(page, 'Resolve').waitFor({ state: 'detached' });
  expect(await getRow(page, 'north-2').count()).toBe(1);
  await page.unrouteAll();
  await cluster.requestJson('PUT', '/users/li', { role: 'viewer', sites: ['South', 'Suárez'] });
  await getRow(page, 'south-8').waitFor();
});

test('a sign-in in another tab changes the name in the first', async () => {
  const page = await signIn();
  await (await page.context().newPage()).goto(cluster.signInLink);
  await getButton(page, 'token:bootstrap').waitFor();
});
