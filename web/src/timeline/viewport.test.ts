import { expect, test } from 'vitest';
import { containsTime, DAY, getDuration } from '../lib/time';
import { followTime, MAX_SPAN_MS, MIN_SPAN_MS, panViewport, revealTime, zoomViewport } from './viewport';

const NOW = 100 * DAY;
const VIEWPORT = { start: 1_000_000, end: 1_100_000 };

test('zooming keeps the anchor in position and the span within its limits', () => {
  expect(zoomViewport(VIEWPORT, 40_000, 1_025_000, NOW)).toEqual({ start: 1_015_000, end: 1_055_000 });
  expect(getDuration(zoomViewport(VIEWPORT, 1, 1_025_000, NOW))).toBe(MIN_SPAN_MS);
  expect(getDuration(zoomViewport(VIEWPORT, Infinity, 1_025_000, NOW))).toBe(MAX_SPAN_MS);
});

test('panning stops shortly after the present', () => {
  expect(panViewport(VIEWPORT, Infinity, NOW)).toEqual({ start: NOW - 95_000, end: NOW + 5000 });
});

test('revealing moves only a viewport that does not contain the time', () => {
  expect(revealTime(VIEWPORT, 1_000_001, NOW)).toBe(VIEWPORT);
  expect(revealTime(VIEWPORT, 500_000, NOW)).toEqual({ start: 450_000, end: 550_000 });
});

test.each([MIN_SPAN_MS, 300_000])('a viewport of %d ms follows a live playhead', (span) => {
  let viewport = panViewport({ start: 0, end: span }, Infinity, NOW);
  for (let now = NOW; now < NOW + 600_000; now += 100) viewport = followTime(viewport, now - 4000, now);
  expect(containsTime(viewport, NOW + 596_000)).toBe(true);
});

test('a viewport that the user moved away does not follow', () => {
  expect(followTime(VIEWPORT, NOW, NOW)).toBe(VIEWPORT);
});
