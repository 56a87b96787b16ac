import { expect, test } from 'vitest';
import { findMediaTime } from './media-time';

const FRAGMENTS = [
  { start: 0, duration: 2, programDateTime: 10_000 },
  { start: 2, duration: 2, programDateTime: 12_001 },
  { start: 4, duration: 2, programDateTime: 60_000 },
];

test.each([
  ['before the video', 9000, undefined],
  ['inside a fragment', 11_500, 1.5],
  ['between fragments that are apart by rounding', 12_000, 2],
  ['inside a gap', 30_000, undefined],
  ['after a gap', 61_000, 5],
  ['at the end', 62_000, undefined],
])('maps a capture time %s', (_, captureTime, expected) => {
  expect(findMediaTime(FRAGMENTS, captureTime)).toBe(expected);
});
