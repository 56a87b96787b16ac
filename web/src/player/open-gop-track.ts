import {
  BufferSource,
  BufferTarget,
  EncodedPacketSink,
  EncodedVideoPacketSource,
  Input,
  MP4,
  Mp4OutputFormat,
  Output,
  type InputVideoTrack,
} from 'mediabunny';
import { H265RefreshConverter } from './h265-refresh';
import { isIdrPicture, OpenGopConverter, type CodedFrame } from './open-gop';

/** In seconds. A picture has at most 16 references, so the gray ones end before the offset of a second. */
const GRAY_PICTURE_INTERVAL = 0.001;

/** Returns undefined if decoding starts at keyframe without a conversion, or none is possible. */
export const createConverter = (config: VideoDecoderConfig, keyframe: CodedFrame) =>
  OpenGopConverter.createFor(config, keyframe) ?? H265RefreshConverter.createFor(config, keyframe);

export const openVideoTrack = (file: ArrayBuffer) =>
  new Input({ source: new BufferSource(file), formats: [MP4] }).getPrimaryVideoTrack();

/** The first frame of a track is an IDR picture, the keyframe of an open GOP, or the start of a refresh cycle. */
export type StartType = 'idr' | 'open_gop' | 'refresh';

export interface DecodableTrack {
  track: InputVideoTrack;
  startType: StartType;
  /** What was added to each timestamp, in seconds. An earlier frame is not the camera's. */
  offset: number;
}

/** The result has original, or a copy that starts with a random access picture and has no other keyframe. */
export async function convertOpenGopTrack(original: InputVideoTrack): Promise<DecodableTrack> {
  const packets = new EncodedPacketSink(original);
  const [decoderConfig, first] = [await original.getDecoderConfig(), await packets.getFirstPacket()];
  const converter = decoderConfig && first && createConverter(decoderConfig, first);
  const isH265 = (await original.getCodec()) === 'hevc';
  if (!converter) {
    const isIdr = !first || isIdrPicture(first.data, isH265);
    return { track: original, startType: isIdr ? 'idr' : 'open_gop', offset: 0 };
  }
  const output = new Output({ format: new Mp4OutputFormat({ fastStart: 'fragmented' }), target: new BufferTarget() });
  const source = new EncodedVideoPacketSource(isH265 ? 'hevc' : 'avc');
  output.addVideoTrack(source);
  await output.start();
  const isRefresh = converter.grayPictures.length > 0;
  const offset = isRefresh ? first.timestamp + 1 : 0;
  for (const [index, data] of converter.grayPictures.entries()) {
    const timestamp = first.timestamp + index * GRAY_PICTURE_INTERVAL;
    await source.add(first.clone({ data, timestamp, type: index === 0 ? 'key' : 'delta' }), { decoderConfig });
  }
  for await (const packet of packets.packets()) {
    const data = converter.convertFrame(packet);
    const type = packet.timestamp === first.timestamp && !isRefresh ? 'key' : 'delta';
    if (data) await source.add(packet.clone({ data, type, timestamp: packet.timestamp + offset }), { decoderConfig });
  }
  await output.finalize();
  const track = output.target.buffer && (await openVideoTrack(output.target.buffer));
  if (!track) throw new Error('The converted file has no video track.');
  return { track, startType: isRefresh ? 'refresh' : 'open_gop', offset };
}
