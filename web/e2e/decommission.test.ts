import { afterAll, beforeAll, expect, test, vi } from 'vitest';
import type { Status } from '../src/api/types';
import { MINUTE } from '../src/lib/time';
import { getButton, openPage, openScreen } from './browser';
import { TestCluster } from './cluster';
import { expectFailure } from './known-bug';

const cluster = new TestCluster();
beforeAll(() => cluster.startNodes('--disk-quota=2GB', '--control=1', '--record=5'));
afterAll(() => cluster.close());

const readNode = async (name: string) =>
  (await cluster.requestJson<Status>('GET', '/status')).nodes.find((node) => node.name === name);

async function killNode(name: string): Promise<void> {
  cluster.signalNode(name, 'SIGKILL');
  await vi.waitUntil(async () => (await readNode(name))?.alive === false, { timeout: MINUTE, interval: 100 });
}

/** Confirms the decommission of a running node, which dies before the first request that matches urlPattern arrives. */
async function decommissionDyingNode(name: string, urlPattern: string) {
  await cluster.requestJson('POST', `/nodes/${name}/drain`);
  const page = await openPage(cluster.signInLink);
  await openScreen(page, 'Cluster');
  await getButton(page.getByRole('row').filter({ hasText: new RegExp(`^${name}`) }), 'Decommission').click();
  await page.getByText('Its stored video is copied to other nodes').waitFor();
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

test('a node that dies before the confirmation reads the status is not decommissioned', async () => {
  const page = await decommissionDyingNode('record-0', '**/api/v1/status*');
  await page.getByText('record-0 is now down').waitFor();
  expect((await readNode('record-0'))?.state).toBe('draining');
});

test('a node that dies while its decommission request is in flight is not declared dead', async () => {
  const page = await decommissionDyingNode('record-1', '**/decommission*');
  const dialog = page.getByRole('dialog');
  const readOutcome = async () => {
    const node = await readNode('record-1');
    if (node?.state === 'removed' || node?.decommission?.declared_dead) return 'declared dead';
    return node?.decommission || (await dialog.getByRole('alert').isVisible()) ? 'kept' : undefined;
  };
  const outcome = await vi.waitUntil(readOutcome, { timeout: MINUTE, interval: 100 });
  await expectFailure('decommission-of-dying-node', () => expect(outcome).toBe('kept'));
});
