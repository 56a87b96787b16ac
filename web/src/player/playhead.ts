import { computed, signal } from '@preact/signals';
import { SECOND } from '../lib/time';

/** Fast playback switches to live at this distance from the present. */
const CATCH_UP_DISTANCE_MS = 8 * SECOND;

/** Faster playback, and reverse playback, show only keyframes. */
export const MAX_FULL_RATE_SPEED = 8;

/** The capture time that all cameras on the screen show. It does not depend on any one video. */
export class Playhead {
  readonly time = signal(0);
  readonly isLive = signal(true);
  readonly isPaused = signal(false);
  readonly speed = signal(1);
  /** True while the pictures are the keyframes at or before time. */
  readonly isScanning = computed(
    () => !this.isPaused.value && (this.speed.value < 0 || this.speed.value > MAX_FULL_RATE_SPEED),
  );

  /** getLiveTime returns the capture time that live view shows now. */
  constructor(private readonly getLiveTime: () => number) {
    this.switchToLive();
  }

  switchToLive(): void {
    this.isLive.value = true;
    this.isPaused.value = false;
    this.speed.value = 1;
    this.time.value = this.getLiveTime();
  }

  seekTo(time: number): void {
    if (time > this.getLiveTime()) {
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
  computeNextTime(elapsedMs: number): number {
    if (this.isLive.value) return this.getLiveTime();
    return this.time.value + (this.isPaused.value ? 0 : elapsedMs * this.speed.value);
  }

  advanceTo(time: number): void {
    const hasCaughtUp = this.speed.value > 1 && time > this.getLiveTime() - CATCH_UP_DISTANCE_MS;
    if (hasCaughtUp) this.switchToLive();
    else this.time.value = time;
  }
}
