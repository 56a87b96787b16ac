import { expect, test } from 'vitest';
import { encodeTime } from '../lib/time';
import { convertGap, convertTimeline, listEvents, mergeEntries, type TimelineEntry } from './entries';

const VIEWPORT = { start: 0, end: 100_000 };

const createGap = (start: number, end: number | null, cause = 'camera_stalled') =>
  convertGap({ start: encodeTime(start), end: end === null ? null : encodeTime(end), cause });

test('merges the gaps of a flapping camera, but not a failure with expiry', () => {
  const flapping = Array.from({ length: 1000 }, (_, index) => createGap(1000 + index * 10, 1005 + index * 10));
  const entries = [createGap(0, 1000, 'expired'), ...flapping, createGap(50_000, 50_001), createGap(200_000, null)];
  expect(mergeEntries(entries, VIEWPORT, 100)).toMatchObject([
    { start: 0, end: 1000, title: 'Gap: expired', severity: 'neutral' },
    { start: 1000, end: 10_995, title: 'Several gaps', severity: 'danger' },
    { start: 50_000, end: 50_001, title: 'Gap: camera stalled' },
  ]);
  expect(flapping[0]).toMatchObject({ end: 1005, title: 'Gap: camera stalled' });
});

test('keeps one alert marker for each unit of resolution', () => {
  const alerts = Array.from({ length: 1000 }, (_, index): TimelineEntry => ({
    ...createGap(5000 - index, 5000 - index),
    kind: 'alert',
  }));
  expect(mergeEntries(alerts, VIEWPORT, 100)).toHaveLength(10);
});

test('an open gap is listed at every later time', () => {
  expect(listEvents([createGap(10, 20), createGap(30, null)], { start: 1e12, end: 2e12 })).toMatchObject([
    { start: 30 },
  ]);
});

test('draws unverified video over the recorded video, and lists it', () => {
  const encodeInterval = (start: number, end: number) => ({ start: encodeTime(start), end: encodeTime(end) });
  const entries = convertTimeline({
    ...encodeInterval(0, 9000),
    recorded: [encodeInterval(0, 9000)],
    unverified: [encodeInterval(2000, 3000)],
    gaps: [],
    holds: [],
    alerts: [],
    alerts_truncated: false,
  });
  expect(mergeEntries(entries, VIEWPORT, 100).map(({ kind }) => kind)).toEqual(['recorded', 'unverified']);
  expect(listEvents(entries, VIEWPORT)).toMatchObject([{ start: 2000, end: 3000, title: 'Unverified video' }]);
});
