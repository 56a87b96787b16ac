import { expect, test } from 'vitest';
import type { Alert, AlertUpdate } from '../api/types';
import { encodeTime } from '../lib/time';
import { AlertSet } from './alert-set';

function createAlert(id: string, time: number, fields: Partial<Alert> = {}): Alert {
  const camera = { camera: 'north-1', camera_name: '', site: '', detector: 'motion', zone: 0, confidence: 1 };
  return {
    ...camera,
    id,
    capture_time: encodeTime(time),
    stale: false,
    priority: 'normal',
    state: 'open',
    box: [0, 0, 1, 1],
    ...fields,
  };
}

function createUpdate(state: AlertUpdate['state'], time: number): AlertUpdate {
  return { alert_id: 'a', state, user: 'mei', time: encodeTime(time) };
}

const listIds = (alerts: AlertSet) => alerts.sortAndTrim().map((alert) => alert.id);

test('orders by state, then priority, then age', () => {
  const expected = [
    createAlert('critical', 1, { priority: 'critical' }),
    createAlert('high', 2, { priority: 'high' }),
    createAlert('newer', 4),
    createAlert('older', 3),
    createAlert('acknowledged', 5, { priority: 'critical', state: 'acknowledged' }),
    createAlert('resolved newer', 7, { state: 'resolved' }),
    createAlert('resolved older', 6, { priority: 'critical', state: 'resolved' }),
  ];
  const alerts = new AlertSet(10);
  for (const alert of expected.toReversed()) alerts.addAlert(alert);
  expect(listIds(alerts)).toEqual(expected.map((alert) => alert.id));
});

test('a replay neither reopens an alert nor marks it stale', () => {
  const alerts = new AlertSet(10);
  expect(alerts.addAlert(createAlert('a', 1))).toBe(true);
  alerts.addUpdate(createUpdate('acknowledged', 2));
  expect(alerts.addAlert(createAlert('a', 1, { stale: true }))).toBe(false);
  expect(alerts.sortAndTrim()).toMatchObject([{ state: 'acknowledged', stale: false }]);
});

test('resolved is final for any order and repetition of updates', () => {
  const [resolved, acknowledged] = [createUpdate('resolved', 2), createUpdate('acknowledged', 3)];
  for (const updates of [
    [resolved, acknowledged, acknowledged],
    [acknowledged, resolved, acknowledged],
  ]) {
    const alerts = new AlertSet(10);
    expect(alerts.addUpdate(resolved)).toBe(false);
    alerts.addAlert(createAlert('a', 1));
    for (const update of updates) alerts.addUpdate(update);
    alerts.addAlert(createAlert('a', 1, { state: 'acknowledged', updates: [acknowledged] }));
    expect(alerts.sortAndTrim()).toMatchObject([{ state: 'resolved', updates: [resolved, acknowledged] }]);
  }
});

test('evicts the least urgent alerts and reports the loss of an unresolved one', () => {
  const alerts = new AlertSet(2);
  alerts.addAlert(createAlert('critical', 1, { priority: 'critical' }));
  alerts.addAlert(createAlert('older', 2));
  alerts.addAlert(createAlert('resolved', 3, { state: 'resolved' }));
  expect([listIds(alerts), alerts.hasOverflowed]).toEqual([['critical', 'older'], false]);
  alerts.addAlert(createAlert('newer', 4));
  expect([listIds(alerts), alerts.hasOverflowed]).toEqual([['critical', 'newer'], true]);
});
