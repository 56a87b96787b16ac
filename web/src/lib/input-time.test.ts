import { expect, onTestFinished, test, vi } from 'vitest';
import { formatInputTime, parseInputTime } from './format';

test.each([
  ['2026-11-01T05:30:00Z', '2026-11-01T05:30:00Z'],
  ['2026-11-01T06:30:00Z', '2026-11-01T06:30:00Z'],
  ['2026-11-01T06:45:00Z', '2026-11-01T07:10:00Z'],
  ['2026-07-01T12:00:00Z', '2026-11-01T06:30:00Z'],
])('in New York, %s is parsed back near %s', (text, nearText) => {
  vi.stubEnv('TZ', 'America/New_York');
  onTestFinished(() => void vi.unstubAllEnvs());
  expect(formatInputTime('2026-11-01T06:30:00Z')).toBe('2026-11-01T01:30:00');
  expect(parseInputTime(formatInputTime(text), Date.parse(nearText))).toBe(Date.parse(text));
});
