import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { afterAll, beforeAll, expect, onTestFinished, test } from 'vitest';
import type { Activity } from '../src/api/types';
import { getAlertRows, goToFragment, openPage, openScreen, waitForPlayback } from './browser';
import { TestCluster } from './cluster';

const hub = new TestCluster();
beforeAll(() => hub.startNodes('--disk-quota=3GB', '--control=1', '--machines=2', '--cells=2', '--simulate=1'));
afterAll(() => hub.close());

function pauseGateway(cellName: string): void {
  const path = join(hub.directory, 'data/cells', cellName, 'cluster.json');
  const { nodes } = JSON.parse(readFileSync(path, 'utf8')) as { nodes: { role: string; pid: number }[] };
  for (const { pid } of nodes.filter((node) => node.role === 'gateway')) {
    process.kill(pid, 'SIGSTOP');
    onTestFinished(() => void process.kill(pid, 'SIGCONT'));
  }
}

test('a hub shows the alerts and video of its cells, and names the one that it does not hear', async () => {
  const page = await openPage(hub.signInLink);
  await getAlertRows(page, 'cell-1.cam-001').first().waitFor();
  await goToFragment(page, '#/wall?ids=cell-0.cam-001,cell-1.cam-001');
  await waitForPlayback(page, 2);

  await expect
    .poll(async () => (await hub.requestJson<Activity>('GET', '/cameras/cell-1.cam-001/activity')).items)
    .not.toEqual([]);

  const reload = page.waitForRequest(/\/cameras\?/);
  pauseGateway('cell-1');

  await page.getByText('No contact with cell-1.').waitFor();
  expect(new URL((await reload).url()).searchParams.get('site')).not.toBeNull();
  await openScreen(page, 'Coverage');
  await page.getByText('1 of 2 cameras are recording, 1 unknown').waitFor();
  await openScreen(page, 'Reports');
  await page.getByText('These stations do not answer, and are missing: cell-1.').waitFor();
  await page
    .getByRole('row')
    .filter({ hasText: /^Central.*%/ })
    .waitFor();
  await page.getByLabel('Site', { exact: true }).selectOption('Central');
  await page.getByText('These stations do not answer').waitFor({ state: 'detached' });
  await page
    .getByRole('row')
    .filter({ hasText: /^Central.*%/ })
    .waitFor();
  await openScreen(page, 'Cluster');
  await page.getByText('Cells 2').click();
  await page
    .getByRole('row')
    .filter({ hasText: /^cell-1.*Unreachable/ })
    .waitFor();
});
