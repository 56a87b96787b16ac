/** Maps capture time to a video element's time, which is in seconds and omits the gaps. */
import { SECOND } from '../lib/time';

/** PROGRAM-DATE-TIME has a resolution of 1 ms, so adjacent fragments may seem to be apart by rounding. */
const JOIN_TOLERANCE_MS = 50;

export interface TimedFragment {
  start: number;
  duration: number;
  programDateTime: number | null;
}

export function getCaptureEnd(fragment: TimedFragment | undefined): number {
  return fragment ? (fragment.programDateTime ?? 0) + fragment.duration * SECOND : 0;
}

/** Returns undefined when no fragment contains captureTime. */
export function findMediaTime(fragments: TimedFragment[], captureTime: number): number | undefined {
  const fragment = fragments.find((candidate) => captureTime < getCaptureEnd(candidate));
  const offset = captureTime - (fragment?.programDateTime ?? Infinity);
  return fragment && offset > -JOIN_TOLERANCE_MS ? fragment.start + Math.max(offset, 0) / SECOND : undefined;
}
