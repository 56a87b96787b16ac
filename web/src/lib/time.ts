/** Inside the console, a time is Unix milliseconds and a duration is milliseconds. */
export const SECOND = 1000;
export const MINUTE = 60 * SECOND;
export const HOUR = 60 * MINUTE;
export const DAY = 24 * HOUR;

/** The half-open range [start, end). */
export interface Interval {
  start: number;
  end: number;
}

export const getDuration = (interval: Interval) => interval.end - interval.start;
export const containsTime = (interval: Interval, time: number) => interval.start <= time && time < interval.end;
export const hasOverlap = (first: Interval, second: Interval) => first.start < second.end && second.start < first.end;

/** Returns 0 for interval.start and 1 for interval.end. */
export const getFraction = (interval: Interval, time: number) => (time - interval.start) / getDuration(interval);

/** Rounds to whole seconds. */
export const roundOutward = ({ start, end }: Interval): Interval => ({
  start: Math.floor(start / SECOND) * SECOND,
  end: Math.ceil(end / SECOND) * SECOND,
});

export const encodeTime = (time: number) => new Date(time).toISOString();
export const encodeInterval = ({ start, end }: Interval) => ({ start: encodeTime(start), end: encodeTime(end) });

/** An open interval ends at Infinity. */
export function parseInterval({ start, end }: { start: string; end: string | null }): Interval {
  return { start: Date.parse(start), end: end === null ? Infinity : Date.parse(end) };
}

/** Returns local time minus UTC at the given time. */
export const getZoneOffset = (time: number) => -new Date(time).getTimezoneOffset() * MINUTE;
