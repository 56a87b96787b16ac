import { signal } from '@preact/signals';
import { containsTime, MINUTE, SECOND, type Interval } from '../lib/time';
import { PlayerGroup } from '../player/player-group';
import { LIVE_DELAY_MS, Playhead } from '../player/playhead';
import { getNow } from '../state/clock';
import { buildCameraLink } from '../state/router';
import { followTime, panViewport, revealTime, zoomViewport } from '../timeline/viewport';
import type { ZoneDraft } from '../zones/draft';

export const MAX_CAMERA_COUNT = 4;
const INITIAL_SPAN_MS = 5 * MINUTE;
const DEFAULT_CLIP_RADIUS_MS = 30 * SECOND;

/** The state that the parts of the Cameras screen share. */
export class Workspace {
  readonly playhead = new Playhead(getNow);
  readonly players = new PlayerGroup(this.playhead);
  readonly viewport = signal(panViewport({ start: 0, end: INITIAL_SPAN_MS }, Infinity, getNow()));
  readonly selection = signal<Interval | undefined>(undefined);
  /** Set while the zones of the focused camera are being edited. */
  readonly zoneDraft = signal<ZoneDraft | undefined>(undefined);

  /** Returns the function that stops the playback. */
  startPlayback(): () => void {
    const stopPlayers = this.players.startPlayback();
    const stopFollowing = this.playhead.time.subscribe(
      (time) => (this.viewport.value = followTime(this.viewport.value, time, getNow())),
    );
    return () => {
      stopPlayers();
      stopFollowing();
    };
  }

  /** Moves the playhead to time, or to live without time, and scrolls the timeline there. */
  jumpTo(time?: number): void {
    this.playhead.seekTo(time ?? Infinity);
    this.viewport.value = revealTime(this.viewport.value, this.playhead.time.value, getNow());
  }

  setSpan(span: number): void {
    const viewport = this.viewport.value;
    const time = this.playhead.time.value;
    const anchorTime = containsTime(viewport, time) ? time : (viewport.start + viewport.end) / 2;
    this.viewport.value = zoomViewport(viewport, span, anchorTime, getNow());
  }

  /** Changes the cameras on the screen and keeps the position. */
  showCameras(ids: string[]): void {
    location.assign(buildCameraLink(ids, this.playhead.isLive.value ? undefined : this.playhead.time.value));
  }

  /** Returns the selection, or else the minute around the playhead, rounded outward to whole seconds. */
  getClipInterval(): Interval {
    const time = this.playhead.time.value;
    const { start, end } = this.selection.value ?? {
      start: time - DEFAULT_CLIP_RADIUS_MS,
      end: Math.min(time + DEFAULT_CLIP_RADIUS_MS, getNow() - LIVE_DELAY_MS),
    };
    return { start: Math.floor(start / SECOND) * SECOND, end: Math.ceil(end / SECOND) * SECOND };
  }
}
