import { clamp } from '../lib/math';

const OVERSCAN_ROW_COUNT = 3;

/** Returns the half-open range of row indexes to render. scrollTop may be beyond a list that just became shorter. */
export function getVisibleRange(rowCount: number, rowHeight: number, scrollTop: number, viewportHeight: number) {
  const visibleCount = Math.ceil(viewportHeight / rowHeight) + 1;
  const firstVisible = clamp(Math.floor(scrollTop / rowHeight), 0, Math.max(rowCount - visibleCount, 0));
  return {
    start: Math.max(firstVisible - OVERSCAN_ROW_COUNT, 0),
    end: Math.min(firstVisible + visibleCount + OVERSCAN_ROW_COUNT, rowCount),
  };
}
