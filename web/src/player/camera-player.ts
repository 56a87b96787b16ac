import { signal } from '@preact/signals';
import { clamp } from '../lib/math';
import { SECOND } from '../lib/time';
import { isLiveSocketAvailable, type StreamName } from '../live/live-socket';
import { LiveVideo } from '../live/live-video';
import { Clip } from './clip';
import { Keyframes } from './keyframes';
import { Picture } from './picture';
import { MAX_FULL_RATE_SPEED, type Playhead } from './playhead';
import { isWaiting, Recording, RETRY_DELAY_MS, type Absence } from './recording';

/** At normal speed. */
const LOOK_AHEAD_MS = 3 * SECOND;
/** While video loads, a picture that is this close to the playhead stays uncovered. */
const MAX_HELD_PICTURE_OFFSET_MS = SECOND;

const DECODE_FAILURE: Absence = { state: 'failed', message: 'The browser cannot decode this part.' };

export type PlayerStatus = Absence | { state: 'ready' | 'still' };

/** Shows one camera on a canvas, at a playhead's capture time or live. */
export class CameraPlayer {
  readonly state = signal<PlayerStatus['state']>('loading');
  readonly failureMessage = signal('');
  readonly liveStream = signal<StreamName>('main');
  readonly picture: Picture;
  readonly recording: Recording;
  private liveVideo?: LiveVideo;
  /** Is set while the playhead is scanning. */
  private keyframes?: Keyframes;
  /** The frame that was decoded last. */
  private decoded?: { clip: Clip; index: number };
  private nextDecodeTime = 0;

  constructor(
    canvas: HTMLCanvasElement,
    readonly camera: string,
    private readonly playhead: Playhead,
  ) {
    this.picture = new Picture(canvas);
    this.recording = new Recording(camera);
  }

  /** Returns true while the video at time is on its way, so that the playhead must not pass it. */
  isBuffering(time: number): boolean {
    const clip = (this.keyframes ?? this.recording).findClip(time);
    return !(clip instanceof Clip) && isWaiting(clip);
  }

  /** Decodes the frame at time, and returns the function that shows it. */
  async prepareFrame(time: number): Promise<() => void> {
    if (this.playhead.isScanning.value) {
      this.keyframes ??= new Keyframes(this.camera);
    } else {
      this.keyframes?.close();
      this.keyframes = undefined;
    }
    const liveStatus = this.updateLiveVideo();
    if (liveStatus) return () => this.setStatus(liveStatus, time);
    const source = this.keyframes ?? this.recording;
    source.loadAround(time, LOOK_AHEAD_MS * clamp(this.playhead.speed.value, 1, MAX_FULL_RATE_SPEED));
    const clip = source.findClip(time);
    if (!(clip instanceof Clip)) return () => this.setStatus(clip, time);
    const index = clip.findFrameIndex(time);
    const previous = this.decoded;
    if (previous?.clip === clip && previous.index === index) return () => this.setStatus({ state: 'ready' }, time);
    if (performance.now() < this.nextDecodeTime) return () => this.setStatus(DECODE_FAILURE, time);
    if (previous?.clip !== clip) previous?.clip.releaseDecoder();
    try {
      this.decoded = { clip, index };
      const sample = await clip.decodeFrame(index);
      return () => {
        this.picture.drawFrame(sample.toVideoFrame(), clip.frames[index]?.time ?? time);
        sample.close();
        this.setStatus({ state: 'ready' }, time);
      };
    } catch {
      clip.releaseDecoder();
      this.decoded = undefined;
      this.nextDecodeTime = performance.now() + RETRY_DELAY_MS;
      return () => this.setStatus(DECODE_FAILURE, time);
    }
  }

  selectLiveStream(stream: StreamName): void {
    this.liveStream.value = stream;
    this.liveVideo?.close();
    this.liveVideo = undefined;
  }

  close(): void {
    this.keyframes?.close();
    this.liveVideo?.close();
    this.recording.close();
    this.decoded?.clip.releaseDecoder();
  }

  /** Returns undefined when the picture must come from the recording. */
  private updateLiveVideo(): PlayerStatus | undefined {
    if (!this.playhead.isLive.value) {
      this.liveVideo?.close();
      this.liveVideo = undefined;
      return undefined;
    }
    this.liveVideo ??= new LiveVideo(this.picture, this.camera, this.liveStream.value);
    if (!isLiveSocketAvailable.value) return undefined;
    this.decoded?.clip.releaseDecoder();
    this.decoded = undefined;
    return this.liveVideo.getStatus();
  }

  private setStatus(status: PlayerStatus, time: number): void {
    const isHeld = isWaiting(status) && Math.abs(this.picture.time - time) < MAX_HELD_PICTURE_OFFSET_MS;
    if (status.state === 'failed') this.failureMessage.value = status.message;
    this.state.value = isHeld ? 'ready' : status.state;
  }
}
