import { signal } from '@preact/signals';
import { SECOND } from '../lib/time';

/** Covers a segment's duration, its acknowledgement and one playlist reload. */
export const LIVE_DELAY_MS = 4 * SECOND;
/** Fast playback switches to live at this distance from the present. */
const CATCH_UP_DISTANCE_MS = 8 * SECOND;

/** The capture time that all cameras on the screen show. It does not depend on any one video. */
export class Playhead {
  readonly time = signal(0);
  readonly isLive = signal(true);
  readonly isPaused = signal(false);
  readonly speed = signal(1);

  constructor(private readonly getNow: () => number) {
    this.switchToLive();
  }

  switchToLive(): void {
    this.isLive.value = true;
    this.isPaused.value = false;
    this.speed.value = 1;
    this.time.value = this.getNow() - LIVE_DELAY_MS;
  }

  seekTo(time: number): void {
    if (time > this.getNow() - LIVE_DELAY_MS) {
      this.switchToLive();
    } else {
      this.isLive.value = false;
      this.time.value = time;
    }
  }

  setPaused(isPaused: boolean): void {
    this.isPaused.value = isPaused;
    if (isPaused) this.isLive.value = false;
  }

  /** A live playhead follows the clock whatever elapsedMs is. */
  advanceTime(elapsedMs: number): void {
    if (this.isPaused.value) return;
    const time = this.time.value + elapsedMs * this.speed.value;
    const hasCaughtUp = this.speed.value > 1 && time > this.getNow() - CATCH_UP_DISTANCE_MS;
    if (this.isLive.value || hasCaughtUp) this.switchToLive();
    else this.seekTo(time);
  }
}
