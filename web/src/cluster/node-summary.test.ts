import { expect, test } from 'vitest';
import type { ClusterNode } from '../api/types';
import { getNodeHealth, sortNodes } from './node-summary';

function createNode(name: string, fields: Partial<ClusterNode> = {}): ClusterNode {
  return { name, role: 'record', machine: name, state: 'active', alive: true, camera_count: 1, ...fields };
}

test('lists the nodes that need attention first', () => {
  const nodes = sortNodes([
    createNode('a', { state: 'removed', alive: false }),
    createNode('b-10'),
    createNode('b-2'),
    createNode('c', { state: 'draining' }),
    createNode('d', { state: 'draining', camera_count: 0 }),
    createNode('e', { record: { used_bytes: 0, capacity_bytes: 0, sync_latency_ms: 2000, slow: true } }),
    createNode('f', { detect: { worker_count: 1, fps: 0, capacity_fps: 0, slow: true } }),
    createNode('g', { alive: false }),
  ]);
  expect(nodes.map((node) => `${node.name} ${getNodeHealth(node).title}`)).toEqual([
    'g Down',
    'e Slow disk',
    'f Slow detector',
    'c Draining',
    'd Drained',
    'b-2 Up',
    'b-10 Up',
    'a Removed',
  ]);
});
