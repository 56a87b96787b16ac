import { afterAll, beforeAll, expect, test, vi } from 'vitest';
import type { Status } from '../src/api/types';
import { MINUTE } from '../src/lib/time';
import { getButton, openPage, openScreen, submitDialog } from './browser';
import { TestCluster } from './cluster';

const cluster = new TestCluster();
beforeAll(() => cluster.startNodes('--disk-quota=2GB', '--control=1', '--record=6'));
afterAll(() => cluster.close());

const readNode = async (name: string) =>
  (await cluster.requestJson<Status>('GET', '/status')).nodes.find((node) => node.name === name);

async function killNode(name: string): Promise<void> {
  cluster.signalNode(name, 'SIGKILL');
  await vi.waitUntil(async () => (await readNode(name))?.alive === false, { timeout: MINUTE, interval: 100 });
}

async function openDecommissionDialog(name: string) {
  await cluster.requestJson('POST', `/nodes/${name}/drain`);
  const page = await openPage(cluster.signInLink);
  await openScreen(page, 'Cluster');
  await getButton(page.getByRole('row').filter({ hasText: new RegExp(`^${name}`) }), 'Decommission').click();
  await page.getByText('Its stored video is copied to other nodes').waitFor();
  return page;
}

/** Confirms the decommission of a running node, which dies before the first request that matches urlPattern arrives. */
async function decommissionDyingNode(name: string, urlPattern: string) {
  const page = await openDecommissionDialog(name);
  let startKill = () => {};
  const death = new Promise<void>((resolve) => (startKill = resolve)).then(() => killNode(name));
  await page.route(urlPattern, async (route) => {
    await death;
    await route.continue();
  });
  const response = page.waitForResponse(urlPattern, { timeout: MINUTE });
  await getButton(page.getByRole('dialog'), 'Decommission').click();
  startKill();
  await response;
  return page;
}

test('a running node is decommissioned', async () => {
  const page = await openDecommissionDialog('record-2');
  await submitDialog(page, 'Decommission');
  await expect.poll(async () => (await readNode('record-2'))?.state).not.toBe('draining');
});

test('a node that dies before the confirmation reads the status is not decommissioned', async () => {
  const page = await decommissionDyingNode('record-0', '**/api/v1/status*');
  await page.getByText('record-0 is now down').waitFor();
  expect((await readNode('record-0'))?.state).toBe('draining');
});

test('a node that dies while its decommission request is in flight is not declared dead', async () => {
  const page = await decommissionDyingNode('record-1', '**/decommission*');
  expect((await readNode('record-1'))?.state).toBe('draining');
  await page.getByText('would declare it dead').waitFor();
});
