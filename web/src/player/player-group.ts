import { SECOND } from '../lib/time';
import { CameraPlayer } from './camera-player';
import type { Playhead } from './playhead';

const TICK_INTERVAL_MS = 100;
/** A throttled background tab must not skip video. */
const MAX_TICK_MS = SECOND;

/** Keeps several cameras at one playhead. In a recording, all wait while any one is buffering. */
export class PlayerGroup {
  private readonly players = new Set<CameraPlayer>();

  constructor(private readonly playhead: Playhead) {}

  addPlayer(video: HTMLVideoElement, camera: string): CameraPlayer {
    const player = new CameraPlayer(video, camera, this.playhead);
    this.players.add(player);
    return player;
  }

  removePlayer(player: CameraPlayer): void {
    this.players.delete(player);
    player.close();
  }

  /** Returns the function that stops the playback. */
  startPlayback(): () => void {
    let previousTickTime = performance.now();
    const timer = setInterval(() => {
      const tickTime = performance.now();
      const isBuffering = !this.playhead.isLive.value && [...this.players].some((player) => player.isBuffering());
      if (!isBuffering) this.playhead.advanceTime(Math.min(tickTime - previousTickTime, MAX_TICK_MS));
      previousTickTime = tickTime;
      for (const player of this.players) player.followPlayhead(isBuffering);
    }, TICK_INTERVAL_MS);
    return () => clearInterval(timer);
  }
}
