import { expect, onTestFinished, test, vi } from 'vitest';
import { parseInterval } from '../lib/time';
import { computeTicks } from './ticks';

const computeLabels = (start: string, end: string, widthPx: number) =>
  computeTicks(parseInterval({ start, end }), widthPx).map((tick) => tick.label);

test('uses round times that fit the width', () => {
  expect(computeLabels('2030-01-01T10:00:07Z', '2030-01-01T10:00:37Z', 300)).toEqual([
    '10:00:10',
    '10:00:20',
    '10:00:30',
  ]);
  expect(computeLabels('2030-01-01T22:30:00Z', '2030-01-02T01:30:00Z', 300)).toEqual(['23:00', 'Wed 2 Jan', '01:00']);
  expect(computeLabels('2030-01-01T22:30:00Z', '2030-01-01T23:30:00Z', 0)).toEqual([]);
});

test('stays on local midnight across a change to summer time', () => {
  vi.stubEnv('TZ', 'Europe/Berlin');
  onTestFinished(() => void vi.unstubAllEnvs());
  expect(computeLabels('2030-03-29T12:00:00Z', '2030-04-01T12:00:00Z', 300)).toEqual([
    'Sat 30 Mar',
    'Sun 31 Mar',
    'Mon 1 Apr',
  ]);
});
