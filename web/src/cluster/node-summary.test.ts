import { expect, test } from 'vitest';
import type { ClusterNode } from '../api/types';
import { describeLoad, getNodeHealth, listNodeActions, sortNodes } from './node-summary';

function createNode(name: string, fields: Partial<ClusterNode> = {}): ClusterNode {
  return {
    name,
    role: 'record',
    machine: name,
    state: 'active',
    alive: true,
    camera_count: 1,
    ...fields,
  } as ClusterNode;
}

test('lists the nodes that need attention first', () => {
  const nodes = sortNodes([
    createNode('a', { state: 'removed', alive: false }),
    createNode('b-10'),
    createNode('b-2'),
    createNode('c', { state: 'draining' }),
    createNode('d', { state: 'draining', camera_count: 0 }),
    createNode('e', { record: { sync_latency_ms: 2000, slow: true } as ClusterNode['record'] }),
    createNode('f', { detect: { slow: true } as ClusterNode['detect'] }),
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

test('a node that dies during its decommission is down, and can be decommissioned again', () => {
  const decommission = { remaining_bytes: 0, declared_dead: false };
  const node = createNode('a', { state: 'decommissioning', alive: false, decommission });
  expect(getNodeHealth(node).title).toBe('Down');
  expect(describeLoad(node, '')).not.toContain('0 B');
  expect(listNodeActions(node)).toContain('decommission');
});

test('a removed node can be undrained while it runs', () => {
  expect(listNodeActions(createNode('a', { state: 'removed' }))).toEqual(['undrain']);
  expect(listNodeActions(createNode('a', { state: 'removed', alive: false }))).toEqual([]);
});

test('without a leader, the state of a control node is unknown', () => {
  expect(getNodeHealth(createNode('a', { role: 'control', alive: false }), false).title).toBe('Unknown');
});
