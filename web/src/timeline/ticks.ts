import { formatDay, formatTime } from '../lib/format';
import { DAY, getDuration, getZoneOffset, HOUR, MINUTE, SECOND, type Interval } from '../lib/time';

const MIN_TICK_SPACING_PX = 80;
const WEEK = 7 * DAY;
const STEPS = [
  ...[1, 2, 5, 10, 15, 30].flatMap((count) => [count * SECOND, count * MINUTE]),
  ...[1, 2, 3, 6, 12, 24, 48].map((count) => count * HOUR),
].sort((first, second) => first - second);

export interface Tick {
  time: number;
  label: string;
}

/** Returns the ticks of a time axis that is widthPx wide. They fall on round local times, and midnight shows the date. */
export function computeTicks(interval: Interval, widthPx: number): Tick[] {
  if (widthPx <= 0) return [];
  const minimumStep = (getDuration(interval) * MIN_TICK_SPACING_PX) / widthPx;
  const step = STEPS.find((candidate) => candidate >= minimumStep) ?? Math.ceil(minimumStep / WEEK) * WEEK;
  const firstLocalTime = Math.ceil((interval.start + getZoneOffset(interval.start)) / step) * step;
  const times = new Set<number>();
  for (let localTime = firstLocalTime; ; localTime += step) {
    const time = localTime - getZoneOffset(localTime - getZoneOffset(interval.start));
    if (time >= interval.end) break;
    times.add(time);
  }
  return [...times].map((time) => ({ time, label: formatTick(time, step) }));
}

function formatTick(time: number, step: number): string {
  const text = formatTime(time);
  if (text === '00:00:00') return formatDay(time);
  return step < MINUTE ? text : text.slice(0, 5);
}
