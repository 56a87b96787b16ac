import { computed, signal } from '@preact/signals';
import { containsTime, hasOverlap, MINUTE, roundOutward, SECOND, type Interval } from '../lib/time';
import { isLiveSocketAvailable } from '../live/live-socket';
import { PlayerGroup } from '../player/player-group';
import { Playhead } from '../player/playhead';
import { getNow } from '../state/clock';
import { buildCameraLink, getCameraIds, route } from '../state/router';
import { followTime, panViewport, revealTime, zoomViewport } from '../timeline/viewport';

export const MAX_CAMERA_COUNT = 4;
const INITIAL_SPAN_MS = 5 * MINUTE;
const DEFAULT_CLIP_RADIUS_MS = 30 * SECOND;

/** Without the live socket, live view plays the recording this far behind. It covers a segment and its storage. */
const RECORDED_LIVE_DELAY_MS = 4 * SECOND;
const getLiveTime = () => getNow() - (isLiveSocketAvailable.value ? 0 : RECORDED_LIVE_DELAY_MS);

/** The state that the parts of the Cameras screen share. */
export class Workspace {
  /** True while the PTZ controls replace the inspector. */
  readonly isSteering = signal(false);
  readonly playhead = new Playhead(getLiveTime);
  readonly players = new PlayerGroup(this.playhead);
  readonly viewport = signal(panViewport({ start: 0, end: INITIAL_SPAN_MS }, Infinity, getNow()));
  readonly selection = signal<Interval | undefined>(undefined);
  /** Only a selection that the operator can see takes effect. */
  readonly visibleSelection = computed(() => {
    const selection = this.selection.value;
    return selection && hasOverlap(selection, this.viewport.value) ? selection : undefined;
  });
  /** The camera on which the side panel and the buttons act, if it is on the screen. */
  readonly requestedFocus = signal<string | undefined>(undefined);
  private selectionLink?: string;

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

  /** Moves the playhead and the timeline to time, or to live without time. A selection out of view is cleared. */
  jumpTo(time?: number): void {
    this.playhead.seekTo(time ?? Infinity);
    this.viewport.value = revealTime(this.viewport.value, this.playhead.time.value, getNow());
    this.selection.value = this.visibleSelection.value;
  }

  setSpan(span: number): void {
    const viewport = this.viewport.value;
    const time = this.playhead.time.value;
    const anchorTime = containsTime(viewport, time) ? time : (viewport.start + viewport.end) / 2;
    this.viewport.value = zoomViewport(viewport, span, anchorTime, getNow());
  }

  /** Applies the position of the address. The selection stays only if showCameras has built that address. */
  openLink(parameters: URLSearchParams): void {
    if (location.hash !== this.selectionLink) this.selection.value = undefined;
    this.selectionLink = undefined;
    this.jumpTo(Date.parse(parameters.get('time') ?? '') || undefined);
    this.playhead.setPaused(parameters.has('paused'));
  }

  /** Changes the cameras on the screen. It keeps the position, and the selection unless it replaces every camera. */
  showCameras(ids: string[]): void {
    const link = this.buildLink(ids);
    if (getCameraIds(route.value).some((id) => ids.includes(id))) this.selectionLink = link;
    location.assign(link);
  }

  /** Returns the link to the current position. */
  buildLink(ids: string[]): string {
    const { isLive, time, isPaused } = this.playhead;
    return buildCameraLink(ids, isLive.value ? undefined : time.value, isPaused.value);
  }

  /** Returns the selection, or else the minute around the playhead, rounded outward to whole seconds. */
  getClipInterval(): Interval {
    const time = this.playhead.time.value;
    return roundOutward(
      this.visibleSelection.value ?? {
        start: time - DEFAULT_CLIP_RADIUS_MS,
        end: Math.min(time + DEFAULT_CLIP_RADIUS_MS, getNow()),
      },
    );
  }
}
