import { EncodedPacketSink, VideoSampleSink, type InputVideoTrack, type VideoSample } from 'mediabunny';
import { SECOND } from '../lib/time';
import { convertOpenGopTrack, openVideoTrack, type StartType } from './open-gop-track';
import type { MediaSegment } from './playlist';

export const UNSUPPORTED_CODEC_MESSAGE = "This browser cannot decode the camera's codec. Use a link for VLC.";
/** Far below a frame's duration, and above the rounding of MP4 ticks to microseconds. */
const TIMESTAMP_TOLERANCE_SECONDS = 0.0001;

interface ClipFrame {
  /** The capture time, rounded up to a millisecond. */
  time: number;
  /** In the file's seconds. */
  timestamp: number;
  isKeyframe: boolean;
}

/** Returns the timestamp of the first keyframe from minimum on, other than the track's first frame, or Infinity. */
async function findKeyframeTimestamp(track: InputVideoTrack, minimum: number): Promise<number> {
  let isFirst = true;
  for await (const packet of new EncodedPacketSink(track).packets(undefined, undefined, { metadataOnly: true })) {
    if (!isFirst && packet.type === 'key' && packet.timestamp > minimum - TIMESTAMP_TOLERANCE_SECONDS)
      return packet.timestamp;
    isFirst = false;
  }
  return Infinity;
}

/** A downloaded MP4 file that starts with a keyframe. */
export class Clip {
  private decoding?: { samples: AsyncGenerator<VideoSample, void>; index: number };

  private constructor(
    private readonly sink: VideoSampleSink,
    /** In presentation order. */
    readonly frames: ClipFrame[],
    readonly start: number,
    /** When the last frame stops showing. */
    readonly end: number,
    readonly startType: StartType,
  ) {}

  /** The clip has the frames from start, and ends before the first keyframe from overlapStart on. */
  static async parseFile(
    file: ArrayBuffer,
    {
      start,
      leadInStart = start,
      overlapStart = Infinity,
    }: Pick<MediaSegment, 'start' | 'leadInStart' | 'overlapStart'>,
  ): Promise<Clip> {
    const original = await openVideoTrack(file);
    if (!original || !(await original.canDecode())) throw new Error(UNSUPPORTED_CODEC_MESSAGE);
    const { track, startType, offset } = await convertOpenGopTrack(original);
    const origin = leadInStart - offset * SECOND;
    const startTimestamp = (start - origin) / SECOND;
    const endTimestamp = offset + (await findKeyframeTimestamp(original, (overlapStart - leadInStart) / SECOND));
    const frames: ClipFrame[] = [];
    let end = start;
    for await (const packet of new EncodedPacketSink(track).packets(undefined, undefined, { metadataOnly: true })) {
      const { timestamp, duration, type } = packet;
      const upperBound = timestamp + TIMESTAMP_TOLERANCE_SECONDS;
      if (upperBound < startTimestamp || upperBound > endTimestamp) continue;
      frames.push({ time: Math.ceil(origin + timestamp * SECOND), timestamp, isKeyframe: type === 'key' });
      end = Math.max(end, origin + (timestamp + duration) * SECOND);
    }
    frames.sort((first, second) => first.timestamp - second.timestamp);
    return new Clip(new VideoSampleSink(track), frames, start, end, startType);
  }

  /** With B-frames it is after start. */
  get firstFrameTime(): number {
    return this.frames[0]?.time ?? this.start;
  }

  /** Returns the index of the frame that shows at time. */
  findFrameIndex(time: number): number {
    return Math.max(
      this.frames.findLastIndex((frame) => frame.time <= time),
      0,
    );
  }

  /** Continues from the previous call's frame unless a keyframe is nearer. The caller closes the result. */
  async decodeFrame(index: number): Promise<VideoSample> {
    const timestamp = this.frames[index]?.timestamp ?? 0;
    const previousIndex = this.decoding?.index ?? Infinity;
    if (index <= previousIndex || this.frames.slice(previousIndex + 2, index + 1).some((frame) => frame.isKeyframe))
      this.releaseDecoder();
    const { samples } = (this.decoding = {
      samples: this.decoding?.samples ?? this.sink.samples(timestamp + TIMESTAMP_TOLERANCE_SECONDS),
      index,
    });
    for (let next = await samples.next(); !next.done; next = await samples.next()) {
      if (next.value.timestamp > timestamp - TIMESTAMP_TOLERANCE_SECONDS) return next.value;
      next.value.close();
    }
    throw new Error('The frame cannot be decoded.');
  }

  releaseDecoder(): void {
    void this.decoding?.samples.return();
    this.decoding = undefined;
  }
}
