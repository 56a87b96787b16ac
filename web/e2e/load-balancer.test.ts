/** The console over HTTPS, through nginx with deploy/nginx/faircam.conf and two gateways. */
import { execFileSync } from 'node:child_process';
import { readFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { afterAll, beforeAll, expect, test, vi } from 'vitest';
import type { Status } from '../src/api/types';
import { getAlertRows, getButton, signInWithPassword, waitForPlayback } from './browser';
import { findFreeAddress, TestCluster } from './cluster';

/** gateway-0 stays on plain HTTP for the test's own calls. */
const GATEWAYS = ['gateway-1', 'gateway-2'];
const CAMERAS = [{ id: 'first' }, { id: 'second' }];

const cluster = new TestCluster();
const [certificate, key] = [join(cluster.directory, 'certificate.pem'), join(cluster.directory, 'key.pem')];
let url = '';

function getApiAddress(gateway: string): string {
  return (
    cluster
      .findNode(gateway)
      .command.find((flag) => flag.startsWith('--api-listen='))
      ?.split('=')[1] ?? ''
  );
}

async function waitUntilReady(address: string): Promise<void> {
  const flags = ['-fsS', '--noproxy', '*', '--cacert', certificate, `https://${address}/readyz`];
  await vi.waitFor(() => execFileSync('curl', flags, { stdio: 'pipe' }), { timeout: 30_000, interval: 200 });
}

async function startGateway(name: string): Promise<void> {
  await cluster.restartNode(
    name,
    `--api-tls-certificate=${certificate}`,
    `--api-tls-key=${key}`,
    '--api-trusted-proxies=127.0.0.1/32',
  );
  await waitUntilReady(getApiAddress(name));
}

async function startNginx(): Promise<void> {
  const address = await findFreeAddress();
  const site = readFileSync(join(import.meta.dirname, '../../deploy/nginx/faircam.conf'), 'utf8')
    .replace(/gateway-(\d)\.example\.net:7343/g, (_, index) => getApiAddress(GATEWAYS[Number(index)] ?? ''))
    .replace('listen 443', `listen ${address}`)
    .replace('gateway-ca.pem', 'certificate.pem')
    .replaceAll('/etc/ssl/faircam', cluster.directory);
  const temporaryPaths = ['client_body', 'proxy', 'fastcgi', 'uwsgi', 'scgi'].map(
    (name) => `${name}_temp_path ${name};`,
  );
  const config = `daemon off; pid nginx.pid; events {} http { access_log off; ${temporaryPaths.join(' ')}\n${site} }`;
  writeFileSync(join(cluster.directory, 'nginx.conf'), config);
  cluster.startProcess('nginx', '-e', 'stderr', '-p', cluster.directory, '-c', 'nginx.conf');
  await waitUntilReady(address);
  url = `https://${address}`;
}

beforeAll(async () => {
  const request =
    'req -x509 -newkey rsa:2048 -nodes -subj /CN=faircam -addext subjectAltName=DNS:faircam.example.net,IP:127.0.0.1';
  execFileSync('openssl', [...request.split(' '), '-out', certificate, '-keyout', key], { stdio: 'pipe' });
  await cluster.startNodes('--disk-quota=1GB', '--control=1', '--gateway=3');
  await cluster.startSimulator(CAMERAS, { main: { bitrate_mbps: 0.3 }, sub: { bitrate_mbps: 0.1 } });
  await Promise.all([cluster.admitCameras(CAMERAS), ...GATEWAYS.map(startGateway)]);
  await cluster.putUser('mei', 'operator');
  await startNginx();
});
afterAll(() => cluster.close());

test('the session, the feed, actions and video survive the loss of either gateway', async () => {
  const page = await signInWithPassword(url, 'mei');
  expect(await page.context().cookies()).toMatchObject([{ secure: true, httpOnly: true }]);
  const readGateway = () =>
    page.evaluate(async () => ((await (await fetch('/api/v1/status')).json()) as Status).gateway);
  for (const name of GATEWAYS) await expect.poll(readGateway).toBe(name);
  const countFeeds = async (name: string) =>
    /^faircam_gateway_streams\{kind="event"\} (\d+)$/m.exec(
      await (await fetch(`${cluster.findNode(name).metrics_url}/metrics`)).text(),
    )?.[1];
  await vi.waitFor(async () => expect(await Promise.all(GATEWAYS.map(countFeeds))).toEqual(['1', '1']), 60_000);

  for (const [index, name] of GATEWAYS.entries()) {
    const camera = CAMERAS[index]?.id ?? '';
    cluster.signalNode(name, 'SIGSTOP');
    await cluster.injectCameraFault('intrusion', [camera], 2);
    await getAlertRows(page, camera).click();
    await startGateway(name);
    await getButton(page, 'Resolve').click();
    await page.getByLabel('History').getByText('mei resolved').waitFor();
  }
  await page.getByRole('link', { name: 'Play from 10 s before' }).click();
  await getButton(page, 'Go live').click();
  await waitForPlayback(page, 1);
});
