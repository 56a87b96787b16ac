import { signal } from '@preact/signals';
import { clamp } from '../lib/math';
import { MINUTE, SECOND } from '../lib/time';
import { HlsSource } from './hls-source';
import { findMediaTime, getCaptureEnd } from './media-time';
import type { Playhead } from './playhead';

/** The playlist's extent around the playhead. */
const PLAYLIST_EXTENT = { before: 30 * SECOND, after: 15 * MINUTE };
/** Used after status 503, which the gateway returns when any part of the interval is unavailable. */
const REDUCED_PLAYLIST_EXTENT = { before: 0, after: 10 * SECOND };
const RETRY_DELAY_MS = 2 * SECOND;
const STALL_TIMEOUT_MS = 8 * SECOND;
/** A live picture may freeze for this long before it is reported as missing. */
const LIVE_GRACE_MS = 2 * SECOND;
/** A decoder does not output the last frames of a stream that has not ended. */
const DECODER_DELAY_MS = 300;

const PAUSED_TOLERANCE_SECONDS = 0.01;
const PLAYING_TOLERANCE_SECONDS = 0.5;
const IGNORED_DRIFT_SECONDS = 0.02;
const MAX_RATE_CORRECTION = 0.2;
const MAX_PLAYBACK_RATE = 16;

/** In state "pending", the video at the playhead is being recorded and is not listed yet. */
export type PlayerState = 'loading' | 'pending' | 'ready' | 'no_video' | 'failed';

/** Makes one video element show one camera at a playhead's capture time. */
export class CameraPlayer {
  readonly state = signal<PlayerState>('loading');
  readonly failureMessage = signal('');
  private source?: HlsSource;
  /** When the source was opened, or was last neither loading nor failed. */
  private progressTime = 0;
  /** During a retry the previous state stays, so a broken camera neither flickers nor blocks the others. */
  private isRetrying = false;

  constructor(
    private readonly video: HTMLVideoElement,
    private readonly camera: string,
    private readonly playhead: Playhead,
  ) {}

  isBuffering(): boolean {
    return this.state.value === 'loading' || this.state.value === 'pending';
  }

  /** isGroupBuffering pauses a recording, so that it waits for the other cameras. */
  followPlayhead(isGroupBuffering: boolean): void {
    const source = this.ensureSource();
    const state = this.driveVideo(source, isGroupBuffering);
    if (state !== 'loading') {
      this.isRetrying = false;
      if (!source.failure) this.progressTime = performance.now();
    } else if (performance.now() - this.progressTime > STALL_TIMEOUT_MS) {
      source.failure = { message: `No video arrived for ${STALL_TIMEOUT_MS / SECOND} s.` };
    }
    if (source.failure) this.failureMessage.value = source.failure.message;
    if (!this.isRetrying) this.state.value = state;
  }

  close(): void {
    this.source?.close();
  }

  private ensureSource(): HlsSource {
    const time = this.playhead.time.value;
    const isLive = this.playhead.isLive.value;
    const previous = this.source;
    const isRetry = previous?.canPlay(time, isLive) ?? false;
    if (previous && isRetry && (!previous.failure || performance.now() - this.progressTime < RETRY_DELAY_MS))
      return previous;

    const { before, after } =
      isRetry && previous?.failure?.httpStatus === 503 ? REDUCED_PLAYLIST_EXTENT : PLAYLIST_EXTENT;
    previous?.close();
    this.isRetrying = isRetry;
    this.progressTime = performance.now();
    this.source = new HlsSource(
      this.video,
      this.camera,
      time,
      isLive ? undefined : { start: time - before, end: time + after },
    );
    return this.source;
  }

  private driveVideo(source: HlsSource, isGroupBuffering: boolean): PlayerState {
    const position = this.locatePlayhead(source);
    if (typeof position === 'string') {
      this.video.pause();
      return position;
    }
    // A seek beyond the buffer makes hls.js skip live segments, and with them the keyframe of a long GOP.
    if (this.playhead.isLive.value && position >= getBufferedEnd(this.video)) return 'loading';
    this.correctDrift(position);
    const isPaused = this.playhead.isPaused.value;
    if (isPaused || isGroupBuffering) this.video.pause();
    // play() rejects when a pause or a new source interrupts it. The next call repeats it.
    else if (this.video.paused) this.video.play().catch(() => undefined);
    const requiredState = isPaused ? this.video.HAVE_CURRENT_DATA : this.video.HAVE_FUTURE_DATA;
    return this.video.seeking || this.video.readyState < requiredState ? 'loading' : 'ready';
  }

  /** Returns the playhead's media time, or the reason why it has none. */
  private locatePlayhead(source: HlsSource): number | PlayerState {
    if (source.failure)
      return source.failure.httpStatus === 404 || source.failure.httpStatus === 410 ? 'no_video' : 'failed';
    const fragments = source.getFragments();
    if (!fragments) return 'loading';
    const time = this.playhead.time.value;
    const isLive = this.playhead.isLive.value;
    // A live playlist starts at a keyframe, which can be slightly ahead of the playhead.
    if (isLive && time < (fragments[0]?.programDateTime ?? 0)) return 'pending';
    const overrun = time + DECODER_DELAY_MS - getCaptureEnd(fragments.at(-1));
    if (overrun < 0) return findMediaTime(fragments, time) ?? 'no_video';
    return source.hasWithheldSegment || (isLive && overrun < LIVE_GRACE_MS) ? 'pending' : 'no_video';
  }

  /** Seeks for a large drift, and changes the playback rate for a small one. */
  private correctDrift(mediaTime: number): void {
    const { video, playhead } = this;
    if (video.readyState === video.HAVE_NOTHING || (video.seeking && playhead.isLive.value)) return;
    const speed = playhead.speed.value;
    const drift = video.currentTime - mediaTime;
    const tolerance = playhead.isPaused.value
      ? PAUSED_TOLERANCE_SECONDS
      : PLAYING_TOLERANCE_SECONDS * Math.max(speed, 1);
    if (Math.abs(drift) > tolerance) video.currentTime = mediaTime;
    const correction =
      Math.abs(drift) < IGNORED_DRIFT_SECONDS ? 0 : clamp(drift / speed, -MAX_RATE_CORRECTION, MAX_RATE_CORRECTION);
    video.playbackRate = Math.min(speed * (1 - correction), MAX_PLAYBACK_RATE);
  }
}

function getBufferedEnd({ buffered }: HTMLVideoElement): number {
  return buffered.length > 0 ? buffered.end(buffered.length - 1) : 0;
}
