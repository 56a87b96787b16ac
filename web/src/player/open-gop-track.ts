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
import { isIdrPicture, OpenGopConverter } from './open-gop';

export const openVideoTrack = (file: ArrayBuffer) =>
  new Input({ source: new BufferSource(file), formats: [MP4] }).getPrimaryVideoTrack();

/** The first frame of a track is an IDR picture, the keyframe of an open GOP, or the start of an H.264 refresh cycle. */
export type StartType = 'idr' | 'open_gop' | 'refresh';

export interface DecodableTrack {
  track: InputVideoTrack;
  startType: StartType;
  /** What was added to each timestamp, in seconds. An earlier frame is not the camera's. */
  offset: number;
}

/** The result has original, or a copy that starts with an IDR picture and has no other keyframe. */
export async function convertOpenGopTrack(original: InputVideoTrack): Promise<DecodableTrack> {
  const packets = new EncodedPacketSink(original);
  const [decoderConfig, first] = [await original.getDecoderConfig(), await packets.getFirstPacket()];
  const converter = decoderConfig && first && OpenGopConverter.createFor(decoderConfig, first);
  if (!converter) {
    const isIdr = !first || isIdrPicture(first.data, (await original.getCodec()) === 'hevc');
    return { track: original, startType: isIdr ? 'idr' : 'open_gop', offset: 0 };
  }
  const output = new Output({ format: new Mp4OutputFormat({ fastStart: 'fragmented' }), target: new BufferTarget() });
  const source = new EncodedVideoPacketSource('avc');
  output.addVideoTrack(source);
  await output.start();
  const { grayPicture } = converter;
  const offset = grayPicture ? first.timestamp + 1 : 0;
  if (grayPicture) await source.add(first.clone({ data: grayPicture }), { decoderConfig });
  for await (const packet of packets.packets()) {
    const data = converter.convertFrame(packet);
    const type = packet.timestamp === first.timestamp && !grayPicture ? 'key' : 'delta';
    if (data) await source.add(packet.clone({ data, type, timestamp: packet.timestamp + offset }), { decoderConfig });
  }
  await output.finalize();
  const track = output.target.buffer && (await openVideoTrack(output.target.buffer));
  if (!track) throw new Error('The converted file has no video track.');
  return { track, startType: grayPicture ? 'refresh' : 'open_gop', offset };
}
