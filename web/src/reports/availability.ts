import type { Availability } from '../api/types';
import type { Interval } from '../lib/time';

/** The time in which a camera was removed, or of which nothing is known, counts neither way. */
const UNCOUNTED_CAUSES = ['expired', 'camera_removed'];
const FORMULA_PREFIX = /^'*[-=+@＝＋－＠\s]/;

export const listCountedGaps = (row: Availability) =>
  Object.entries(row.gap_seconds).filter(([cause]) => !UNCOUNTED_CAUSES.includes(cause));

export const sumGapSeconds = (row: Availability) => listCountedGaps(row).reduce((sum, [, seconds]) => sum + seconds, 0);

/** Returns a fraction, or NaN without any counted time. */
export const computeAvailability = (row: Availability) =>
  row.recorded_seconds / (row.recorded_seconds + sumGapSeconds(row));

/** Rounds down, so that 100 means no gap. */
export function formatPercent(row: Availability): string {
  const fraction = computeAvailability(row);
  return Number.isNaN(fraction) ? '' : (Math.floor(fraction * 100_000) / 1000).toFixed(3);
}

export const listCauses = (rows: Availability[]) =>
  [...new Set(rows.flatMap((row) => Object.keys(row.gap_seconds)))].sort();

export function sumBySite(rows: Availability[]): Availability[] {
  const sums = new Map<string, Availability>();
  for (const { site, recorded_seconds, gap_seconds } of rows) {
    const sum = sums.get(site) ?? { camera: '', site, recorded_seconds: 0, gap_seconds: {} };
    sum.recorded_seconds += recorded_seconds;
    for (const [cause, seconds] of Object.entries(gap_seconds))
      sum.gap_seconds[cause] = (sum.gap_seconds[cause] ?? 0) + seconds;
    sums.set(site, sum);
  }
  return [...sums.values()];
}

/** Has the columns of `faircam report availability --csv`. */
export function encodeCsv(rows: Availability[], hasCameras: boolean): string {
  const causes = listCauses(rows);
  const quote = (text: string) => `"${FORMULA_PREFIX.test(text) ? "'" : ''}${text.replaceAll('"', '""')}"`;
  return [
    ['camera', 'site', 'availability_percent', 'recorded_seconds', ...causes.map((cause) => `${cause}_seconds`)],
    ...rows.map((row) => [
      quote(row.camera),
      quote(row.site),
      formatPercent(row),
      ...[row.recorded_seconds, ...causes.map((cause) => row.gap_seconds[cause] ?? 0)].map((value) => value.toFixed(3)),
    ]),
  ]
    .map((fields) => `${fields.slice(hasCameras ? 0 : 1).join()}\r\n`)
    .join('');
}

/** Returns the calendar month that is age months before that of now, in this workstation's time zone. */
export function getMonth(now: number, age: number): Interval {
  const date = new Date(now);
  const getStart = (offset: number) => new Date(date.getFullYear(), date.getMonth() - age + offset).getTime();
  return { start: getStart(0), end: getStart(1) };
}
