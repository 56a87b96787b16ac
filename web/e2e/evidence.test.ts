import { spawnSync } from 'node:child_process';
import { once } from 'node:events';
import { readFileSync, writeFileSync } from 'node:fs';
import { createServer } from 'node:http';
import type { AddressInfo } from 'node:net';
import { join } from 'node:path';
import type { Locator } from 'playwright-core';
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from 'vitest';
import type { Alert, Loss, Page, Timeline } from '../src/api/types';
import { containsTime, encodeTime, MINUTE, parseInterval, SECOND } from '../src/lib/time';
import { getButton, openPage, openScreen, readPlayheadTime, submitDialog, waitForPlayback } from './browser';
import { EXECUTABLE, TestCluster } from './cluster';

const cluster = new TestCluster();
beforeAll(() => cluster.startNodes('--simulate=2', '--disk-quota=2GB'));
afterAll(() => cluster.close());

async function downloadFile(control: Locator): Promise<string> {
  const [download] = await Promise.all([control.page().waitForEvent('download'), control.click()]);
  const path = join(cluster.directory, download.suggestedFilename());
  await download.saveAs(path);
  return path;
}

test('an alert leads to playing video and to an export that verifies', async () => {
  const page = await openPage(cluster.signInLink);
  await page.getByText('Feed live').waitFor();
  expect(page.url()).not.toContain('token');

  // The first alerts have less than 10 s of video before them.
  const alertsPath = `/alerts?start=${encodeTime(Date.now() + 12 * SECOND)}`;
  const alert = await vi.waitUntil(
    async () => (await cluster.requestJson<Page<Alert>>('GET', alertsPath)).items[0],
    60 * SECOND,
  );
  const captureTime = Date.parse(alert.capture_time);
  const row = page.locator(`[data-alert-id="${alert.id}"]`);
  await expect
    .poll(() => row.getByAltText('Snapshot').evaluate((image: HTMLImageElement) => image.naturalWidth))
    .toBeGreaterThan(0);
  expect(await row.innerText()).toMatch(new RegExp(`${alert.site}\\s+· ${alert.camera_name}\\s.* in zone 1`));

  await row.getByRole('link', { name: 'Video' }).click();
  expect(page.url()).toContain(`ids=${alert.camera}&time=${encodeTime(captureTime - 10 * SECOND)}`);
  const clickTime = Date.now();
  await waitForPlayback(page, 1);
  expect(await readPlayheadTime(page)).toBeLessThan(captureTime);
  // Playback continues into video that was not recorded when it began.
  await expect.poll(() => readPlayheadTime(page)).toBeGreaterThan(clickTime);
  await waitForPlayback(page, 1);

  await getButton(page, 'Export').click();
  const keyPath = await downloadFile(page.getByRole('link', { name: 'public key' }));
  expect(keyPath).toMatch(/\.pem$/);
  const exportPath = await downloadFile(getButton(page, 'Download'));
  const verifyExport = () =>
    spawnSync(EXECUTABLE, ['verify', exportPath, '--key', keyPath, '--json'], { encoding: 'utf8', env: {} });
  const result = verifyExport();
  expect(result.status, result.stderr).toBe(0);
  const { manifest } = JSON.parse(result.stdout) as { manifest: { camera: string } & Pick<Timeline, 'recorded'> };
  expect(manifest.camera).toBe(alert.camera);
  expect(manifest.recorded.some((interval) => containsTime(parseInterval(interval), captureTime))).toBe(true);

  const bytes = readFileSync(exportPath);
  const index = Math.floor(bytes.length / 2);
  bytes.writeUInt8(bytes.readUInt8(index) ^ 1, index);
  writeFileSync(exportPath, bytes);
  expect(verifyExport().status).toBe(1);
});

test('faircam inject makes a simulated camera fail', async () => {
  const page = await openPage(cluster.signInLink);
  const flags = ['inject', 'outage', 'cam-002', `--data-dir=${cluster.directory}/data`];
  expect(spawnSync(EXECUTABLE, flags, { encoding: 'utf8' }).stdout).toContain('outage on cam-002');
  await openScreen(page, 'Coverage');
  await page.getByRole('button', { name: /Platform 2 Camera unreachable/ }).waitFor();
});

test('an admin sees the alerts that a webhook refused, and sends them again', async () => {
  let status = 400;
  const receiver = createServer((_, response) => response.writeHead(status).end()).listen(0, '127.0.0.1');
  onTestFinished(() => void receiver.close());
  await once(receiver, 'listening');
  await cluster.requestJson('PUT', '/outputs/guards', {
    url: `http://127.0.0.1:${(receiver.address() as AddressInfo).port}`,
  });
  const page = await openPage(cluster.signInLink);
  await openScreen(page, 'Admin');
  await getButton(page, 'Outputs').click();
  await getButton(page, 'Show refused').click();
  await page.getByRole('dialog').getByText('Alert · Central · Platform').first().waitFor();
  status = 204;
  await submitDialog(page, 'Send again');
  await getButton(page, 'Show refused').waitFor({ state: 'detached' });
});

test('two dead record nodes are decommissioned, and their lost video is shown until it is acknowledged', async () => {
  const { items } = await cluster.requestJson<Page<{ machines: string[] }>>('GET', '/cameras/cam-001/segments');
  // A slow write leaves a third copy.
  const names = items.slice(1).find(({ machines }) => machines.length === 2)?.machines ?? [];
  expect(names).toHaveLength(2);
  for (const name of names) cluster.signalNode(name, 'SIGKILL');
  const page = await openPage(cluster.signInLink);
  await openScreen(page, 'Cluster');
  for (const name of names) {
    await getButton(page.getByRole('row').filter({ hasText: new RegExp(`^${name}`) }), 'Decommission').click();
    await page.getByText('It is declared dead').waitFor();
    await submitDialog(page, 'Decommission');
  }
  const banner = page.getByRole('link', { name: 'Video lost' });
  await banner.waitFor({ timeout: MINUTE });
  await getButton(page, 'Review').click();
  await page.getByRole('dialog').getByText('Central · Platform 1').first().waitFor();
  const acknowledgeLosses = async () => {
    await page.getByLabel('Note').fill('Flooded rack');
    await submitDialog(page, 'Acknowledge');
  };
  await acknowledgeLosses();
  // The dialog omits a loss that is detected after it opened, such as the other camera's.
  while (await banner.isVisible()) {
    const { items: losses } = await cluster.requestJson<Page<Loss>>('GET', '/losses');
    expect(losses.some((loss) => loss.acknowledged_at)).toBe(true);
    if (losses.some((loss) => !loss.acknowledged_at)) {
      await getButton(page, 'Review').click();
      await acknowledgeLosses();
    }
    await page.waitForTimeout(200);
  }
});
