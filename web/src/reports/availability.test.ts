import { expect, test } from 'vitest';
import type { Availability } from '../api/types';
import { encodeCsv, getMonth, sumBySite } from './availability';

const rows: Availability[] = [
  { camera: 'a', site: '=East, "1"', recorded_seconds: 9_999_999, gap_seconds: { starting: 1, expired: 500 } },
  { camera: 'b', site: '=East, "1"', recorded_seconds: 0, gap_seconds: { expired: 20 } },
];

test('a gap is never rounded away, unknown time is not counted, and no name is a formula', () => {
  expect(encodeCsv(sumBySite(rows), false)).toBe(
    'site,availability_percent,recorded_seconds,expired_seconds,starting_seconds\r\n' +
      `"'=East, ""1""",99.999,9999999.000,520.000,1.000\r\n`,
  );
  expect(encodeCsv(rows, true)).toContain(`"b","'=East, ""1""",,0.000,20.000,0.000`);
});

test('the month before the 31st is a whole one', () => {
  expect(getMonth(new Date(2027, 2, 31).getTime(), 1)).toEqual({
    start: new Date(2027, 1).getTime(),
    end: new Date(2027, 2).getTime(),
  });
});
