/** Adding, testing, changing and removing a webhook under Admin. */
import { once } from 'node:events';
import { createServer } from 'node:http';
import type { AddressInfo } from 'node:net';
import { afterAll, beforeAll, expect, test } from 'vitest';
import type { Output, Page } from '../src/api/types';
import { getButton, openPage, openScreen, submitDialog } from './browser';
import { TestCluster } from './cluster';

const cluster = new TestCluster();
const authorizations: (string | undefined)[] = [];
const receiver = createServer((request, response) => {
  authorizations.push(request.headers.authorization);
  response.writeHead(request.url === '/hook' ? 204 : 404).end();
});

beforeAll(async () => {
  await once(receiver.listen(0, '127.0.0.1'), 'listening');
  await cluster.startNodes('--control=1');
});

afterAll(async () => {
  await cluster.close();
  receiver.close();
});

test('an admin adds a webhook, finds its mistake with a test, corrects it and removes it', async () => {
  const url = `http://127.0.0.1:${(receiver.address() as AddressInfo).port}`;
  const page = await openPage(cluster.signInLink);
  const dialog = page.getByRole('dialog');
  await openScreen(page, 'Admin');
  await getButton(page, 'Outputs').click();
  await getButton(page, 'Add output').click();
  const texts = { Name: 'guards', URL: `${url}/typo`, Username: 'faircam', Password: 'secret' };
  for (const [label, text] of Object.entries(texts)) await dialog.getByLabel(label, { exact: true }).fill(text);
  await dialog.getByLabel('Sites').fill('Central, east\nHarbor');
  await dialog.getByLabel('Alert update').check();
  await getButton(dialog, 'Save').click();
  expect(await dialog.getByLabel('Signing secret').inputValue()).toMatch(/^whsec_/);
  await submitDialog(page, 'Close');

  await getButton(page, 'Test').click();
  await page.getByText(/did not accept the test message.*404/).waitFor();
  await getButton(page, 'Edit').click();
  await dialog.getByLabel('URL').fill(`${url}/hook`);
  await submitDialog(page, 'Save');
  await getButton(page, 'Test').click();
  await dialog.getByText('accepted the test message').waitFor();
  await submitDialog(page, 'Close');
  expect(authorizations.at(-1)).toBe(`Basic ${btoa('faircam:secret')}`);
  expect((await cluster.requestJson<Page<Output>>('GET', '/outputs')).items).toMatchObject([
    { types: ['alert', 'alert_update'], sites: ['Central, east', 'Harbor'] },
  ]);

  await getButton(page, 'Remove').click();
  await submitDialog(page, 'Remove');
  await page.getByText('No outputs').waitFor();
});
