import { expect, onTestFinished, test, vi } from 'vitest';
import {
  formatBytes,
  formatDuration,
  formatInputTime,
  formatLatency,
  formatTimeZone,
  formatServerMessage,
} from './format';
import { DAY, HOUR, MINUTE } from './time';

test('formats durations', () => {
  expect([-5, 59_999, MINUTE, 61_000, HOUR + 59_000, 14 * DAY + 3 * HOUR].map(formatDuration)).toEqual([
    '0 s',
    '59 s',
    '1 min',
    '1 min 1 s',
    '1 h',
    '14 d 3 h',
  ]);
  expect([0.4, 999, 1250, 90_000].map(formatLatency)).toEqual(['0 ms', '999 ms', '1.3 s', '1 min 30 s']);
});

test('formats sizes', () => {
  expect([0, 999, 1000, 258e6, 7.3e15].map(formatBytes)).toEqual(['0 B', '999 B', '1.0 kB', '258 MB', '7.3 PB']);
});

test('an input time is local and parses back to the same instant', () => {
  vi.stubEnv('TZ', 'Asia/Kolkata');
  onTestFinished(() => void vi.unstubAllEnvs());
  const time = Date.parse('2030-01-01T20:00:00Z');
  expect([formatInputTime(time), formatTimeZone(time)]).toEqual(['2030-01-02T01:30:00', 'UTC+05:30']);
  expect(Date.parse(formatInputTime(time))).toBe(time);
});

test.each([
  ['camera "a" does not exist: use an ID from GET /cameras', 'Camera "a" does not exist'],
  ['record-1 is silent since 2030-01-01T00:00:00.25Z', 'record-1 is silent since 2030-01-01 00:00:00'],
  [
    'cannot reach record-1: rpc error: code = Unavailable desc = EOF; check it',
    'Cannot reach record-1: no reply; check it',
  ],
])('formats the server message %j', (message, expected) => {
  expect(formatServerMessage(message)).toBe(expected);
});
