/** Single sign-on in the console, against the oidc-provider package. */
import { execFileSync } from 'node:child_process';
import { once } from 'node:events';
import { writeFileSync } from 'node:fs';
import type { Server, IncomingMessage } from 'node:http';
import { join } from 'node:path';
import Provider from 'oidc-provider';
import type { Page } from 'playwright-core';
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from 'vitest';
import { getButton, openPage, openScreen, signInWithPassword, submitDialog } from './browser';
import { EXECUTABLE, findFreeAddress, PASSWORD, TestCluster } from './cluster';

const CLIENT = { client_id: 'console', client_secret: 'a secret: 100%' };
const GROUPS: Record<string, string[]> = { mei: ['harbor-staff', 'canteen'], guest: ['canteen'], ayu: ['auditors'] };

const cluster = new TestCluster();
let [url, issuer] = ['', ''];
let server: Server;

beforeAll(async () => {
  await cluster.startNodes();
  await cluster.putUser('local', 'admin');
  url = cluster.readClusterFile().api_url;
  issuer = `http://${await findFreeAddress()}`;
  const provider = new Provider(issuer, {
    clients: [{ ...CLIENT, redirect_uris: [`${url}/`] }],
    claims: { openid: ['sub'], profile: ['preferred_username', 'groups'] },
    cookies: { keys: ['test'] },
    findAccount: (_, name) => ({
      accountId: name,
      claims: () => ({ sub: name, preferred_username: name, groups: GROUPS[name] }),
    }),
  });
  provider.use(async (context, next) => {
    await next();
    // Its sign-in page would load a font from the internet.
    if (typeof context.body === 'string') context.body = context.body.replace(/@import url\(.*?\);/g, '');
  });
  server = provider.listen(Number(new URL(issuer).port), '127.0.0.1');
  await once(server, 'listening');
  const secretFile = join(cluster.directory, 'secret');
  writeFileSync(secretFile, `${CLIENT.client_secret}\n`);
  await cluster.restartNode(
    'gateway-0',
    `--oidc-issuer=${issuer}`,
    `--oidc-client-id=${CLIENT.client_id}`,
    `--oidc-client-secret-file=${secretFile}`,
  );
  await vi.waitFor(() => runCommand('group', 'set', 'harbor-staff', '--role=operator', '--site=Harbor'), {
    timeout: 60_000,
    interval: 200,
  });
});

afterAll(async () => {
  server.close();
  await cluster.close();
});

function runCommand(...args: string[]): string {
  const env = { ...process.env, FAIRCAM_URL: url, FAIRCAM_TOKEN: cluster.readClusterFile().admin_token };
  return execFileSync(EXECUTABLE, args, { env, stdio: 'pipe' }).toString();
}

async function signInAtProvider(name: string, fragment = ''): Promise<Page> {
  const page = await openPage(`${url}/${fragment}`, [], issuer);
  await getButton(page, 'Use single sign-on').click();
  await page.getByPlaceholder('Enter any login').fill(name);
  await page.getByPlaceholder('and password').fill('unchecked');
  await getButton(page, 'Sign-in').click();
  await getButton(page, 'Continue').click();
  return page;
}

test('a member of a group gets its role, and returns to the screen that was asked for', async () => {
  const page = await signInAtProvider('mei', '#/coverage');
  await page.getByRole('banner').getByRole('button', { name: 'mei' }).click();
  await expect.poll(() => page.getByRole('dialog').innerText()).toMatch(/Operator.*Harbor/s);
  expect(page.url()).toBe(`${url}/#/coverage`);
  expect(await getButton(page, 'Change password').count()).toBe(0);
  expect(runCommand('user', 'list')).toMatch(/mei +operator/);

  await getButton(page, 'Sign out').click();
  await getButton(page, 'Use single sign-on').click();
  await page.getByPlaceholder('Enter any login').waitFor();
});

test('someone without a listed group is told what to ask for', async () => {
  const page = await signInAtProvider('guest');
  await page.getByText(/no group of "guest" has a role.*canteen/i).waitFor();
  expect(runCommand('user', 'list')).not.toContain('guest');
});

test('an admin adds a group, and its deletion ends the sessions of its members', async () => {
  const admin = await signInWithPassword(url, 'local');
  await openScreen(admin, 'Admin');
  await admin.getByText('Groups', { exact: true }).click();
  await getButton(admin, 'Add group').click();
  await admin.getByRole('dialog').getByRole('textbox', { name: 'Group' }).fill('auditors');
  await submitDialog(admin, 'Save');
  const page = await signInAtProvider('ayu');
  await page.getByRole('banner').getByRole('button', { name: 'ayu' }).waitFor();
  runCommand('group', 'remove', 'auditors');
  await page.getByText('Your session has ended').waitFor();
  expect(runCommand('group', 'list')).not.toContain('auditors');
});

test('a redirect that the tab did not ask for signs nobody in', async () => {
  const page = await openPage(`${url}/?code=stolen&state=foreign`);
  await page.getByText('This tab did not start that sign-in').waitFor();
  expect(page.url()).not.toContain('stolen');
});

test('a provider that fails during a sign-in is named, and a password works on the same page', async () => {
  const dropRedemption = (request: IncomingMessage) => request.url === '/token' && request.socket.destroy();
  server.prependListener('request', dropRedemption);
  onTestFinished(() => void server.off('request', dropRedemption));
  const page = await signInAtProvider('mei');
  await page.getByText('The identity provider is unavailable: sign in with a password').waitFor();
  await page.getByLabel('Username').fill('local');
  await page.getByLabel('Password').fill(PASSWORD);
  await getButton(page, 'Sign in').click();
  await page.getByRole('banner').getByRole('button', { name: 'local' }).waitFor();
});
