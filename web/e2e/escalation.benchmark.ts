/** Measures the time from an escalation's due time until a webhook has it, while nodes fail. */
import { once } from 'node:events';
import { createServer } from 'node:http';
import type { AddressInfo } from 'node:net';
import { json } from 'node:stream/consumers';
import { afterAll, beforeAll, expect, test, vi } from 'vitest';
import type { Escalation, Status } from '../src/api/types';
import { SECOND } from '../src/lib/time';
import { TestCluster } from './cluster';
import { recordResult, results } from './measurements';

const LIMIT_SECONDS = 3;
const ALERT_COUNT = 4;
const FAULTS: [name: string, nodes: string[], signal: 'SIGSTOP' | 'SIGKILL'][] = [
  ['no fault', [], 'SIGSTOP'],
  ['gateway-0 is paused', ['gateway-0'], 'SIGSTOP'],
  ['gateway-1 is paused', ['gateway-1'], 'SIGSTOP'],
  ['gateway-0 is killed', ['gateway-0'], 'SIGKILL'],
  ['gateway-1 is killed', ['gateway-1'], 'SIGKILL'],
  ['a member of the event group is paused', ['record-0'], 'SIGSTOP'],
  ['every control node is paused', ['control-0', 'control-1', 'control-2'], 'SIGSTOP'],
];
const CAMERAS = Array.from({ length: FAULTS.length * ALERT_COUNT }, (_, index) => ({
  id: `camera-${index}`,
  site: 'Central',
  bitrate_mbps: 0.1,
}));

const cluster = new TestCluster();
/** By camera. */
const delays = new Map<string, number>();
const receiver = createServer((request, reply) => {
  void json(request).then((body) => {
    const { camera, time } = (body as { data: Escalation }).data;
    if (!delays.has(camera)) delays.set(camera, Date.now() - Date.parse(time));
    reply.end();
  });
});

beforeAll(async () => {
  await once(receiver.listen(0, '127.0.0.1'), 'listening');
  await cluster.startNodes('--disk-quota=2GB', '--gateway=2');
  const stream = { bitrate_mbps: 0.05, fps: 10 };
  await cluster.startSimulator(CAMERAS, { main: stream, sub: stream });
  await cluster.admitCameras(CAMERAS);
  await cluster.requestJson('PUT', '/sites/Central', { escalate_after_seconds: LIMIT_SECONDS });
  const url = `http://127.0.0.1:${(receiver.address() as AddressInfo).port}`;
  await cluster.requestJson('PUT', '/outputs/supervisor', { url, types: ['escalation'] });
});
afterAll(async () => {
  console.table(results);
  receiver.close();
  await cluster.close();
});

test.each(FAULTS.map((fault, index) => [...fault, index] as const))('%s', async (name, nodes, signal, faultIndex) => {
  const ids = CAMERAS.slice(faultIndex * ALERT_COUNT, (faultIndex + 1) * ALERT_COUNT).map(({ id }) => id);
  // The first escalation is due shortly after the fault.
  for (const id of ids) {
    await cluster.injectCameraFault('intrusion', [id], 2);
    await new Promise((resolve) => setTimeout(resolve, (LIMIT_SECONDS * SECOND) / ALERT_COUNT));
  }
  for (const node of nodes) cluster.signalNode(node, signal);
  try {
    await vi.waitUntil(() => ids.every((id) => delays.has(id)), 60 * SECOND);
    for (const id of ids) recordResult(`${name}, ms`, delays.get(id) ?? NaN);
  } finally {
    for (const node of nodes) {
      if (signal === 'SIGSTOP') cluster.signalNode(node, 'SIGCONT');
      else await cluster.startNode(node);
    }
  }
  await vi.waitFor(async () => {
    const status = await cluster.requestJson<Status>('GET', '/status');
    expect([status.nodes.filter((node) => !node.alive), status.cameras.analyzed]).toEqual([[], CAMERAS.length]);
  }, 60 * SECOND);
});
