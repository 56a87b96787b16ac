import { expect, test } from 'vitest';
import type { Coverage, Status } from '../api/types';
import { encodeTime, MINUTE } from '../lib/time';
import { currentTime } from './clock';
import { clusterStatus, coverage, detectionOutage, isCoverageCurrent } from './cluster';

test.each([
  [1, undefined],
  [0, 'No detect node is running.'],
])('without detect nodes and with %i analyzed cameras, the outage is %j', (analyzed, expected) => {
  const cameras = { total: 2, recording: 2, analyzable: 2, analyzed };
  clusterStatus.value = { data: { cameras, nodes: [{ role: 'capture', alive: true }] } as Status };
  coverage.value = { data: { groups: [{ cause: 'analysis_unhealthy' }] } as Coverage };
  expect(detectionOutage.value).toBe(expected);
});

test('the coverage stops being current while its poll has no reply', () => {
  coverage.value = { data: { time: encodeTime(currentTime.value) } as Coverage };
  expect(isCoverageCurrent.value).toBe(true);
  currentTime.value += MINUTE;
  expect(isCoverageCurrent.value).toBe(false);
});
