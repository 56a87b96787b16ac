import { batch } from '@preact/signals';
import { startTask } from '../lib/async';
import type { Interval } from '../lib/time';
import { CameraPlayer } from './camera-player';
import type { Playhead } from './playhead';
import { isWaiting } from './recording';

/** If decoding one step takes longer, playback slows down. A background tab therefore skips no video. */
const MAX_STEP_MS = 250;
/** The step where there is no frame to step from: one frame at 25 fps. */
const DEFAULT_FRAME_DURATION_MS = 40;

/**
 * Keeps several cameras at one playhead. The playhead advances together with the pictures, after every camera has
 * decoded its frame, so the time on the screen is that of the pictures at any speed.
 */
export class PlayerGroup {
  private readonly players = new Set<CameraPlayer>();
  /** A step from time, which waits for its video. */
  private pendingStep?: { camera: string; direction: 1 | -1; time: number };

  constructor(private readonly playhead: Playhead) {}

  addPlayer(canvas: HTMLCanvasElement, camera: string): CameraPlayer {
    const player = new CameraPlayer(canvas, camera, this.playhead);
    this.players.add(player);
    return player;
  }

  removePlayer(player: CameraPlayer): void {
    this.players.delete(player);
    player.close();
  }

  /** A pause in live view or between keyframes keeps the frame of camera that is on the screen. */
  pauseOn(camera: string): void {
    const { playhead } = this;
    const player = this.findPlayer(camera);
    if ((playhead.isLive.value || playhead.isScanning.value) && player?.state.value === 'ready')
      playhead.time.value = player.picture.time;
    playhead.setPaused(true);
  }

  /** Returns an interval that contains the playhead, and in which camera's present frame shows. */
  getShownInterval(camera: string): Interval {
    const player = this.findPlayer(camera);
    const time = this.playhead.time.value;
    const times = player?.state.value === 'ready' ? [time, player.picture.time] : [time];
    return { start: Math.floor(Math.min(...times)), end: Math.ceil(Math.max(...times)) + 1 };
  }

  /** Pauses, and moves by one frame of camera. */
  stepFrame(camera: string, direction: 1 | -1): void {
    this.pauseOn(camera);
    this.pendingStep = { camera, direction, time: this.playhead.time.value };
    this.applyPendingStep();
  }

  /** Returns the function that stops the playback. */
  startPlayback(): () => void {
    return startTask(async (signal) => {
      for (let previousTime = performance.now(); !signal.aborted;) {
        const stepTime = await new Promise(requestAnimationFrame);
        await this.showNextFrames(Math.min(Math.max(stepTime - previousTime, 0), MAX_STEP_MS));
        previousTime = stepTime;
      }
    });
  }

  /** Any other move of the playhead, or resuming the playback, cancels the step. */
  private applyPendingStep(): void {
    const { playhead, pendingStep } = this;
    if (pendingStep?.time === playhead.time.value && playhead.isPaused.value) {
      const { camera, direction, time } = pendingStep;
      const target = this.findPlayer(camera)?.recording.findAdjacentTime(time, direction);
      if (typeof target === 'object' && isWaiting(target)) return;
      playhead.seekTo(typeof target === 'number' ? target : time + direction * DEFAULT_FRAME_DURATION_MS);
    }
    this.pendingStep = undefined;
  }

  private async showNextFrames(elapsedMs: number): Promise<void> {
    this.applyPendingStep();
    const { playhead } = this;
    const players = [...this.players];
    const initialTime = playhead.time.value;
    const nextTime = playhead.computeNextTime(elapsedMs);
    const mustWait =
      !playhead.isLive.value &&
      players.some((player) => player.isBuffering(initialTime) || player.isBuffering(nextTime));
    const time = mustWait ? initialTime : nextTime;
    const showFunctions = await Promise.all(players.map((player) => player.prepareFrame(time)));
    batch(() => {
      for (const showFrame of showFunctions) showFrame();
      const wasInterrupted = playhead.time.value !== initialTime || playhead.isPaused.value;
      if (!wasInterrupted) playhead.advanceTo(time);
    });
  }

  private findPlayer(camera: string): CameraPlayer | undefined {
    return [...this.players].find((player) => player.camera === camera);
  }
}
