import { FRAME_AGE_BUDGET_MS } from '../cluster/budgets';
import { formatServerMessage } from '../lib/format';
import type { PlayerStatus } from '../player/camera-player';
import { UNSUPPORTED_CODEC_MESSAGE } from '../player/clip';
import { createConverter } from '../player/open-gop-track';
import type { Picture } from '../player/picture';
import { getNow } from '../state/clock';
import { subscribeToLiveVideo, type LiveFrame, type StreamName } from './live-socket';

/** A decoder that has this many frames waiting when a keyframe arrives drops them. */
const MAX_WAITING_FRAME_COUNT = 10;
const MAX_DRAW_INTERVAL_MS = 500;
const MICROSECONDS_PER_MS = 1000;
/** The timestamp of a gray picture is its index. */
const MAX_GRAY_PICTURE_COUNT = 16;

/** Decodes a camera's frames as they arrive, and draws the newest at each screen refresh. It buffers nothing. */
export class LiveVideo {
  private readonly startTime = performance.now();
  private readonly unsubscribe: () => void;
  private config?: VideoDecoderConfig;
  private decoder?: VideoDecoder;
  private converter?: ReturnType<typeof createConverter>;
  private undrawnFrame?: VideoFrame;
  private drawTime = -Infinity;
  private failureMessage?: string;

  constructor(
    private readonly picture: Picture,
    camera: string,
    stream: StreamName,
  ) {
    this.unsubscribe = subscribeToLiveVideo({
      camera,
      stream,
      onConfig: (config) => {
        this.closeDecoder();
        this.config = { ...config, optimizeForLatency: true };
      },
      onFrame: (frame) => this.decodeFrame(frame),
      onError: (message) => (this.failureMessage = formatServerMessage(message)),
    });
  }

  /**
   * A picture is ready while both its capture and its arrival are within the frame age budget. An older one is a still
   * only for that long after the start.
   */
  getStatus(): PlayerStatus {
    if (Math.max(getNow() - this.picture.time, performance.now() - this.drawTime) < FRAME_AGE_BUDGET_MS)
      return { state: 'ready' };
    if (this.failureMessage) return { state: 'failed', message: this.failureMessage };
    if (performance.now() - this.startTime >= FRAME_AGE_BUDGET_MS) return { state: 'no_video' };
    return { state: Number.isNaN(this.picture.time) ? 'loading' : 'still' };
  }

  close(): void {
    this.unsubscribe();
    this.closeDecoder();
    this.undrawnFrame?.close();
    this.undrawnFrame = undefined;
  }

  private decodeFrame(frame: LiveFrame): void {
    const isUsable = this.decoder?.state === 'configured' && this.decoder.decodeQueueSize < MAX_WAITING_FRAME_COUNT;
    if (frame.type === 'key' && this.config && (!isUsable || this.converter?.followsGap(frame))) {
      this.closeDecoder();
      this.decoder = new VideoDecoder({
        output: (decoded) => this.scheduleDraw(decoded),
        error: ({ name }) =>
          (this.failureMessage =
            name === 'NotSupportedError' ? UNSUPPORTED_CODEC_MESSAGE : 'The live video cannot be decoded.'),
      });
      this.decoder.configure(this.config);
      this.converter = createConverter(this.config, frame);
      for (const [index, data] of this.converter?.grayPictures.entries() ?? [])
        this.decoder.decode(new EncodedVideoChunk({ type: index === 0 ? 'key' : 'delta', timestamp: index, data }));
    }
    if (this.decoder?.state !== 'configured') return;
    const data = this.converter ? this.converter.convertFrame(frame) : frame.data;
    if (data)
      this.decoder.decode(
        new EncodedVideoChunk({ ...frame, data, type: this.converter?.grayPictures.length ? 'delta' : frame.type }),
      );
  }

  private scheduleDraw(frame: VideoFrame): void {
    this.failureMessage = undefined;
    // Without a GPU, drawing a frame takes longer than decoding it, so a decoder that is behind would stay behind.
    const isBehind = (this.decoder?.decodeQueueSize ?? 0) > 1;
    if (
      frame.timestamp < MAX_GRAY_PICTURE_COUNT ||
      (isBehind && performance.now() - this.drawTime < MAX_DRAW_INTERVAL_MS)
    ) {
      frame.close();
      return;
    }
    this.drawTime = performance.now();
    if (this.undrawnFrame) this.undrawnFrame.close();
    else requestAnimationFrame(() => this.drawNewestFrame());
    this.undrawnFrame = frame;
  }

  private drawNewestFrame(): void {
    const frame = this.undrawnFrame;
    this.undrawnFrame = undefined;
    if (frame) this.picture.drawFrame(frame, Math.ceil(frame.timestamp / MICROSECONDS_PER_MS));
  }

  private closeDecoder(): void {
    if (this.decoder?.state === 'configured') this.decoder.close();
    this.decoder = undefined;
  }
}
