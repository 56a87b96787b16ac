/** An outage that outlives its video, and an alert from its escalation to the report of false alarms. */
import { execFileSync } from 'node:child_process';
import { readFileSync } from 'node:fs';
import { afterAll, beforeAll, expect, test, vi } from 'vitest';
import type { Gap, Page } from '../src/api/types';
import { getAlertRows, getButton, openScreen, signInWithPassword, submitDialog } from './browser';
import { EXECUTABLE, TestCluster } from './cluster';

const cluster = new TestCluster();
const TIMEOUT = { timeout: 90_000, interval: 500 };

function runCommand(...args: string[]): string {
  const { api_url, admin_token } = cluster.readClusterFile();
  return execFileSync(EXECUTABLE, args, {
    encoding: 'utf8',
    env: { FAIRCAM_URL: api_url, FAIRCAM_TOKEN: admin_token },
  });
}

const listGaps = async () => (await cluster.requestJson<Page<Gap>>('GET', '/cameras/tunnel/gaps')).items;

beforeAll(async () => {
  await cluster.startNodes('--disk-quota=1GB', '--control=1');
  await cluster.requestJson('PUT', '/retention', { retention: '30s', confirm: true });
  const stream = { bitrate_mbps: 0.2, fps: 10, height: 360 };
  await cluster.startSimulator([{ id: 'platform' }, { id: 'tunnel' }], { main: stream, sub: stream });
  await cluster.admitCameras([
    { id: 'platform', site: 'Central', detector: 'motion' },
    { id: 'tunnel', site: 'East', detector: 'motion' },
  ]);
  await cluster.putUser('ada', 'admin');
  await cluster.injectCameraFault('vanish', ['tunnel'], 6);
});
afterAll(() => cluster.close());

test('an alert escalates, is resolved as false, and appears in the reports', async () => {
  const page = await signInWithPassword(cluster.readClusterFile().api_url, 'ada');
  await openScreen(page, 'Admin');
  await page.getByText('Sites', { exact: true }).click();
  await getButton(page.getByRole('row').filter({ hasText: 'Central' }), 'Edit').click();
  await page.getByLabel('Escalate after').fill('2');
  await submitDialog(page, 'Save');
  expect(runCommand('site', 'list')).toMatch(/Central .* 2s/);

  await openScreen(page, 'Alerts');
  await cluster.injectCameraFault('intrusion', ['platform'], 2);
  await getAlertRows(page, 'Escalated').first().waitFor({ timeout: 30_000 });
  await page.reload();
  await getAlertRows(page, 'Escalated').first().click();
  await getButton(page, 'False alarm').click();
  await vi.waitFor(() => expect(runCommand('report', 'false-alarms')).toMatch(/platform +1 /), TIMEOUT);
  expect(runCommand('report', 'response-times', '--by=user')).toMatch(/ada +1 +0 +1 +1 /);

  await openScreen(page, 'Reports');
  await page.getByText('Response times', { exact: true }).click();
  await page.getByRole('region', { name: 'Response times by operator' }).getByText('ada').waitFor();
  await page.getByRole('region', { name: 'Most false alarms' }).getByText('platform').waitFor();
});

test('the availability has an outage whose video has expired', async () => {
  await vi.waitFor(async () => expect((await listGaps()).map((gap) => gap.cause)).toEqual(['expired']), TIMEOUT);
  const page = await signInWithPassword(cluster.readClusterFile().api_url, 'ada');
  await openScreen(page, 'Reports');
  await page
    .getByRole('row')
    .filter({ hasText: 'East' })
    .filter({ hasText: /Camera (unreachable|stalled)/ })
    .waitFor();
  await page.getByRole('main').getByText('Cameras', { exact: true }).click();
  const download = page.waitForEvent('download');
  await getButton(page, 'CSV').click();
  const texts = [
    readFileSync(await (await download).path(), 'utf8').slice(1),
    runCommand('report', 'availability', '--by=camera', '--csv'),
  ];
  for (const text of texts) {
    const [header = [], ...rows] = text.split(/\r?\n/).map((line) => line.replaceAll('"', '').split(','));
    const tunnel = rows.find(([camera]) => camera === 'tunnel') ?? [];
    const outageSeconds = header.reduce(
      (sum, name, index) => sum + (name.startsWith('camera_') ? Number(tunnel[index]) : 0),
      0,
    );
    expect(header).not.toContain('expired_seconds');
    expect(outageSeconds).toBeGreaterThan(5);
    expect(Number(tunnel[3])).toBeGreaterThan(20);
  }
}, 120_000);
