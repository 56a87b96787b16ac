import { buildUrl, encodePath, fetchResponse } from '../api/http';
import { encodeTime } from '../lib/time';
import { Clip } from './clip';
import { convertError, LOAD_TIMEOUT_MS, RETRY_DELAY_MS, type Absence } from './recording';

/** At most 10 keyframes a second cost about as much as the whole video at normal speed. */
const MIN_REQUEST_INTERVAL_MS = 100;
/** The playhead moves on during a request, for at most this long. */
const MAX_REQUEST_WAIT_MS = 500;

/** Loads an MP4 file whose first frame has the capture time of its Faircam-Start-Time header. */
export async function fetchClip(url: string, signal: AbortSignal): Promise<Clip> {
  const response = await fetchResponse(url, { signal });
  const start = Date.parse(response.headers.get('Faircam-Start-Time') ?? '');
  return Clip.parseFile(await response.arrayBuffer(), { start });
}

/** The keyframe at or before a moving playhead. Its cost does not depend on the playhead's speed or direction. */
export class Keyframes {
  private loaded: { time: number; result: Clip | Absence } = { time: NaN, result: { state: 'loading' } };
  /** Infinity while no request is running. */
  private requestStartTime = Infinity;
  private nextRequestTime = 0;
  private readonly lifetime = new AbortController();

  constructor(private readonly camera: string) {}

  /** Starts loading the keyframe of time, unless that is the loaded one. */
  loadAround(time: number): void {
    const { result, time: loadedTime } = this.loaded;
    const isLoaded = result instanceof Clip && result.firstFrameTime <= time && time <= loadedTime;
    if (!isLoaded && performance.now() >= this.nextRequestTime) void this.loadKeyframe(time);
  }

  findClip(): Clip | Absence {
    const { result } = this.loaded;
    // A camera that has failed does not delay the others.
    const hasFailed = !(result instanceof Clip) && result.state === 'failed';
    return !hasFailed && performance.now() - this.requestStartTime > MAX_REQUEST_WAIT_MS
      ? { state: 'loading' }
      : result;
  }

  close(): void {
    this.lifetime.abort();
  }

  private async loadKeyframe(time: number): Promise<void> {
    [this.requestStartTime, this.nextRequestTime] = [performance.now(), Infinity];
    const url = buildUrl(encodePath`/cameras/${this.camera}/keyframe.mp4`, { time: encodeTime(time) });
    const signal = AbortSignal.any([this.lifetime.signal, AbortSignal.timeout(LOAD_TIMEOUT_MS)]);
    const result = await fetchClip(url, signal).catch(convertError);
    const hasFailed = !(result instanceof Clip) && result.state === 'failed';
    this.loaded = { time, result };
    this.nextRequestTime = this.requestStartTime + (hasFailed ? RETRY_DELAY_MS : MIN_REQUEST_INTERVAL_MS);
    this.requestStartTime = Infinity;
  }
}
