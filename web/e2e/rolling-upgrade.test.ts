/** A console of this release behind a load balancer whose gateways still run the previous one. */
import { once } from 'node:events';
import { readFileSync } from 'node:fs';
import { createServer, request } from 'node:http';
import type { AddressInfo } from 'node:net';
import { extname, join } from 'node:path';
import { afterAll, beforeAll, onTestFinished, test } from 'vitest';
import { getAlertRows, getButton, signInWithPassword } from './browser';
import { TestCluster } from './cluster';

/** bb87e2b refuses a feed with any other type. FAIRCAM_TEST_EXECUTABLE can also be that release itself. */
const PREVIOUS_EVENT_TYPES = ['alert', 'alert_update', 'segment', 'gap', 'health', 'analysis'];
const CONTENT_TYPES: Record<string, string> = { '.html': 'text/html', '.js': 'text/javascript', '.css': 'text/css' };

const cluster = new TestCluster();
beforeAll(() => cluster.startNodes('--disk-quota=1GB', '--control=1', '--simulate=2'));
afterAll(() => cluster.close());

test('alerts arrive and can be resolved', async () => {
  const proxy = createServer((incoming, reply) => {
    const url = new URL(incoming.url ?? '', cluster.readClusterFile().api_url);
    const types = url.pathname.endsWith('/events') ? (url.searchParams.get('type')?.split(',') ?? []) : [];
    if (!url.pathname.startsWith('/api/')) {
      const path = join(
        import.meta.dirname,
        '../dist',
        url.pathname.startsWith('/assets/') ? url.pathname : 'index.html',
      );
      reply.writeHead(200, { 'Content-Type': CONTENT_TYPES[extname(path)] ?? 'image/svg+xml' }).end(readFileSync(path));
    } else if (types.some((type) => !PREVIOUS_EVENT_TYPES.includes(type))) {
      reply.writeHead(422).end('{}');
    } else {
      const forwarded = request(url, { method: incoming.method, headers: incoming.headers }, (response) =>
        response.pipe(reply.writeHead(response.statusCode ?? 502, response.headers)),
      );
      reply.on('close', () => forwarded.destroy());
      incoming.pipe(forwarded.on('error', () => reply.destroy()));
    }
  }).listen(0, '127.0.0.1');
  onTestFinished(() => proxy.close().closeAllConnections());
  await once(proxy, 'listening');
  await cluster.putUser('mei', 'operator');
  const page = await signInWithPassword(`http://127.0.0.1:${(proxy.address() as AddressInfo).port}`, 'mei');
  await getAlertRows(page)
    .nth((await getAlertRows(page).count()) + 1)
    .click();
  await getButton(page, 'Resolve').click();
  await page.getByLabel('History').getByText('mei resolved').waitFor();
});
