import { expect, test } from 'vitest';
import { getVisibleRange } from './visible-range';

test('covers the viewport and a few more rows', () => {
  expect(getVisibleRange(24_000, 30, 0, 600)).toEqual({ start: 0, end: 24 });
  expect(getVisibleRange(24_000, 30, 3015, 600)).toEqual({ start: 97, end: 124 });
});

test('shows a list that became shorter than the scroll position', () => {
  expect(getVisibleRange(5, 30, 90_000, 600)).toEqual({ start: 0, end: 5 });
  expect(getVisibleRange(0, 30, 90_000, 600)).toEqual({ start: 0, end: 0 });
});
