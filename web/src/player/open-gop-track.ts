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

export async function startsInOpenGop(track: InputVideoTrack): Promise<boolean> {
  const first = await new EncodedPacketSink(track).getFirstPacket();
  return !!first && !isIdrPicture(first.data, (await track.getCodec()) === 'hevc');
}

/** Returns track, or a copy with the same timestamps that starts with an IDR picture and has no other keyframe. */
export async function convertOpenGopTrack(track: InputVideoTrack): Promise<InputVideoTrack> {
  const packets = new EncodedPacketSink(track);
  const [decoderConfig, first] = [await track.getDecoderConfig(), await packets.getFirstPacket()];
  const converter = decoderConfig && first && OpenGopConverter.createFor(decoderConfig, first);
  if (!converter) return track;
  const output = new Output({ format: new Mp4OutputFormat({ fastStart: 'fragmented' }), target: new BufferTarget() });
  const source = new EncodedVideoPacketSource('avc');
  output.addVideoTrack(source);
  await output.start();
  for await (const packet of packets.packets()) {
    const data = converter.convertFrame(packet);
    const type = packet.timestamp === first.timestamp ? 'key' : 'delta';
    if (data) await source.add(packet.clone({ data, type }), { decoderConfig });
  }
  await output.finalize();
  return (output.target.buffer && (await openVideoTrack(output.target.buffer))) ?? track;
}
