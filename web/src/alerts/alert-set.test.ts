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
    raised_at: encodeTime(time),
    stale: false,
    priority: 'normal',
    state: 'open',
    reopen_count: 0,
    box: [0, 0, 1, 1],
    ...fields,
  };
}

function createUpdate(state: AlertUpdate['state'], time: number, reopen_count = 0): AlertUpdate {
  return {
    id: String(time),
    reopen_count,
    alert_id: 'a',
    camera: 'north-1',
    state,
    user: 'mei',
    time: encodeTime(time),
  };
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
  expect(alerts.sortAndTrim()).toMatchObject([{ state: 'acknowledged', isLate: false }]);
});

test('resolved outranks acknowledged for any order and repetition of updates', () => {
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
    expect(alerts.sortAndTrim()).toMatchObject([{ state: 'resolved', updates: [acknowledged, resolved] }]);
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

test('a reopening outranks the earlier updates, even one with a later clock', () => {
  const alerts = new AlertSet(10);
  alerts.addAlert(createAlert('a', 1));
  alerts.addUpdate(createUpdate('open', 3, 1));
  alerts.addUpdate(createUpdate('resolved', 4));
  expect(alerts.sortAndTrim()).toMatchObject([{ state: 'open' }]);
});

test('linked alerts are one entry in any order of arrival', () => {
  const [first, second, third] = [
    createAlert('a', 1),
    createAlert('b', 1),
    createAlert('c', 1, { same_as: ['a', 'b'] }),
  ];
  for (const order of [
    [first, second, third],
    [third, second, first],
    [second, third, first],
  ]) {
    const alerts = new AlertSet(10);
    for (const alert of order) alerts.addAlert(alert);
    alerts.addUpdate(createUpdate('resolved', 2));
    expect(alerts.sortAndTrim()).toMatchObject([{ state: 'resolved', same_as: { length: 2 } }]);
  }
});

test('only an alert that was raised or delivered late is late', () => {
  const alerts = new AlertSet(10);
  alerts.addAlert(createAlert('old', 3, { stale: true }));
  alerts.addAlert(createAlert('raised late', 2, { stale: true, raised_at: encodeTime(20_000) }));
  alerts.addAlert(createAlert('delivered late', 1, { stale: true }), true);
  expect(alerts.sortAndTrim().map((alert) => alert.isLate)).toEqual([false, true, true]);
});
