/** The interval that the timeline shows. */
import { clamp, toPercent } from '../lib/math';
import { containsTime, DAY, getDuration, getFraction, HOUR, SECOND, type Interval } from '../lib/time';

export const MIN_SPAN_MS = 20 * SECOND;
export const MAX_SPAN_MS = 400 * DAY;

const getMargin = (span: number) => Math.min(span * 0.05, 2 * HOUR);

/** Moves viewport by offset, and at most a margin into the future. There is no lower bound, because holds outlive retention. */
export function panViewport(viewport: Interval, offset: number, now: number): Interval {
  const span = Math.round(getDuration(viewport));
  const end = Math.round(Math.min(viewport.end + offset, now + getMargin(span)));
  return { start: end - span, end };
}

/** Changes the span while anchorTime keeps its position on the screen. */
export function zoomViewport(viewport: Interval, requestedSpan: number, anchorTime: number, now: number): Interval {
  const span = clamp(requestedSpan, MIN_SPAN_MS, MAX_SPAN_MS);
  const start = anchorTime - getFraction(viewport, anchorTime) * span;
  return panViewport({ start, end: start + span }, 0, now);
}

/** Centers viewport on time, unless time is visible already. */
export function revealTime(viewport: Interval, time: number, now: number): Interval {
  return containsTime(viewport, time)
    ? viewport
    : panViewport(viewport, time - (viewport.start + viewport.end) / 2, now);
}

/** Scrolls when a visible playhead reaches the right edge. A viewport that the user moved elsewhere stays. */
export function followTime(viewport: Interval, time: number, now: number): Interval {
  const span = getDuration(viewport);
  const isAtEdge = Math.abs(viewport.end - time) < getMargin(span) / 2;
  return isAtEdge ? panViewport(viewport, span / 2, now) : viewport;
}

/** Returns the CSS position of the visible part of interval. */
export function positionInterval(interval: Interval, viewport: Interval) {
  const left = clamp(getFraction(viewport, interval.start), 0, 1);
  return { left: toPercent(left), width: toPercent(clamp(getFraction(viewport, interval.end), 0, 1) - left) };
}

/** Returns a power of two that is a quarter to a half of the viewport's duration. */
export const getLoadStep = (viewport: Interval) => 2 ** Math.floor(Math.log2(getDuration(viewport) / 2));

/** Rounds viewport outward, so that small movements need no new data. */
export function roundViewport(viewport: Interval): Interval {
  const step = getLoadStep(viewport);
  return { start: Math.floor(viewport.start / step) * step, end: Math.ceil(viewport.end / step) * step };
}
