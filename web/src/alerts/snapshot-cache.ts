import { ROOT_PATH, fetchResponse, hasStatus } from '../api/http';
import { createLimiter, sleep } from '../lib/async';
import { MINUTE, SECOND } from '../lib/time';
import { decodeRecordedFrame } from '../player/recorded-frame';
import { getNow } from '../state/clock';
import type { TrackedAlert } from './alert-set';

const MAX_CACHED_COUNT = 300;
/** Rows that are visible for less time, as during fast scrolling, send no request. */
const DEBOUNCE_MS = 80;
const LOAD_TIMEOUT_MS = 10 * SECOND;
const TYPICAL_RECORDING_LAG_MS = 1.4 * SECOND;
const MAX_RETRY_DELAY_MS = 10 * SECOND;
/** The main stream's frames are not aligned with those of the analyzed substream. */
const FRAME_ALIGNMENT_MS = 100;

type SnapshotSource = Pick<TrackedAlert, 'id' | 'time' | 'snapshot_url'>;

/** Object URLs by alert ID, in the order of loading. */
const cachedUrls = new Map<string, string>();
/** Over HTTP/1.1 a browser has six connections to the gateway, and an operator's action must get one. */
const limitLoads = createLimiter(2);

export const getCachedSnapshot = (alertId: string) => cachedUrls.get(alertId);

/**
 * Returns an object URL of the detector's snapshot, or of the recorded frame for an alert that has none. It tries until
 * signal aborts or the picture has expired, and passes each failure to onError.
 */
export async function loadSnapshot(
  source: SnapshotSource,
  onError: (error: unknown) => void,
  signal: AbortSignal,
): Promise<string | undefined> {
  const untilRecorded = source.snapshot_url ? 0 : source.time + TYPICAL_RECORDING_LAG_MS - getNow();
  await sleep(Math.max(DEBOUNCE_MS, untilRecorded), signal);
  for (let delay = SECOND; !signal.aborted; delay = Math.min(2 * delay, MAX_RETRY_DELAY_MS)) {
    try {
      return await limitLoads(
        async () => cachedUrls.get(source.id) ?? cacheImage(source.id, await fetchImage(source, signal)),
      );
    } catch (error) {
      onError(error);
      const hasExpired = hasStatus(error, 404, 410) && getNow() - source.time > MINUTE;
      if (hasExpired) break;
    }
    await sleep(delay, signal);
  }
  return undefined;
}

async function fetchImage(source: SnapshotSource, cancellation: AbortSignal): Promise<Blob> {
  const signal = AbortSignal.any([cancellation, AbortSignal.timeout(LOAD_TIMEOUT_MS)]);
  if (source.snapshot_url) return (await fetchResponse(ROOT_PATH + source.snapshot_url, { signal })).blob();
  return decodeRecordedFrame(source.id, source.time + FRAME_ALIGNMENT_MS, signal);
}

function cacheImage(alertId: string, image: Blob): string {
  const url = cachedUrls.get(alertId) ?? URL.createObjectURL(image);
  cachedUrls.set(alertId, url);
  for (const [oldestId, oldestUrl] of cachedUrls) {
    if (cachedUrls.size <= MAX_CACHED_COUNT) break;
    cachedUrls.delete(oldestId);
    URL.revokeObjectURL(oldestUrl);
  }
  return url;
}
