import { execFileSync } from 'node:child_process';
import {
  BufferTarget,
  EncodedPacketSink,
  EncodedVideoPacketSource,
  Mp4OutputFormat,
  Output,
  type EncodedPacket,
  type InputVideoTrack,
} from 'mediabunny';
import { expect, test } from 'vitest';
import { isIdrPicture, OpenGopConverter } from '../src/player/open-gop';
import { convertOpenGopTrack, openVideoTrack } from '../src/player/open-gop-track';
import { expectFailure } from './known-bug';

const runFfmpeg = (options: string, input?: Uint8Array) => execFileSync('ffmpeg', options.split(' '), { input });

/** Like Chromium, this fails at any error in the stream. The frames have their parameter sets. */
function decodeChecksums(frames: Uint8Array[]): string[] {
  const stream = Buffer.concat(frames);
  for (let offset = 0, size; offset < stream.length; offset += 4 + size) {
    size = stream.readUInt32BE(offset);
    stream.writeUInt32BE(1, offset);
  }
  const options = '-v error -xerror -err_detect explode -threads 1 -f h264 -i - -fps_mode passthrough -f framemd5 -';
  return (
    runFfmpeg(options, stream)
      .toString()
      .match(/\b[0-9a-f]{32}$/gm) ?? []
  );
}

async function readPackets(sink: EncodedPacketSink): Promise<EncodedPacket[]> {
  const packets: EncodedPacket[] = [];
  for await (const packet of sink.packets()) packets.push(packet);
  return packets;
}

async function encodeOpenGopTrack(settings: string) {
  const file = runFfmpeg(
    '-v error -f lavfi -i testsrc2=size=160x90:duration=8 -c:v libx264 -threads 1 -x264-params ' +
      `keyint=25:scenecut=0:open-gop=1:repeat-headers=1:${settings} -movflags frag_keyframe -f mp4 -`,
  );
  const track = await openVideoTrack(Uint8Array.from(file).buffer);
  const config = await track?.getDecoderConfig();
  if (!track || !config) throw new Error('The encoded file has no video track.');
  return { track, config };
}

test.each([
  'b-adapt=0',
  'b-adapt=1',
  'b-pyramid=none',
  'b-adapt=0:cabac=0:slices=3',
  'b-adapt=0:ref=6:bframes=5:b-pyramid=strict:cqm=jvt:deblock=1,1',
])('H.264 with open GOPs and %s has the same pictures from each converted keyframe', async (settings) => {
  const { track, config } = await encodeOpenGopTrack(settings);
  expect((await convertOpenGopTrack(track)).track).toBe(track);
  const packets = await readPackets(new EncodedPacketSink(track));
  const expected = decodeChecksums(packets.map(({ data }) => data));
  const keyframes = packets.slice(1).filter(({ type }) => type === 'key');
  expect(keyframes).toHaveLength(7);
  for (const keyframe of keyframes) {
    const converter = OpenGopConverter.createFor(config, keyframe);
    const frames = packets.slice(packets.indexOf(keyframe)).flatMap((packet) => {
      if (packet.type === 'key' && packet !== keyframe) expect(converter?.followsGap(packet)).toBe(false);
      const converted = converter?.convertFrame(packet);
      if (packet === keyframe) expect(converter?.followsGap(keyframes[0] ?? keyframe)).toBe(true);
      return converted ?? [];
    });
    const earlierCount = packets.filter(({ timestamp }) => timestamp < keyframe.timestamp).length;
    expect(decodeChecksums(frames)).toEqual(expected.slice(earlierCount));
  }
});

test.each([
  ['libx264 -x264-params ', 0],
  ['libx264 -x264-params ', 1],
  ['libx265 -x265-params log-level=error:', 0],
  ['libx265 -x265-params log-level=error:', 1],
])('the keyframes of %s open-gop=%i are recognized', async (encoder, openGop) => {
  const file = runFfmpeg(
    `-v error -f lavfi -i testsrc2=size=160x90:duration=2 -c:v ${encoder}keyint=26:scenecut=0:open-gop=${openGop} ` +
      '-movflags frag_keyframe -f mp4 -',
  );
  const track = await openVideoTrack(Uint8Array.from(file).buffer);
  if (!track) throw new Error('The encoded file has no video track.');
  expect((await convertOpenGopTrack(track)).startType).toBe('idr');
  const keyframes = (await readPackets(new EncodedPacketSink(track))).filter(({ type }) => type === 'key');
  expect(keyframes.map(({ data }) => isIdrPicture(data, encoder.includes('265')))).toEqual([true, !openGop]);
});

test.each(['bframes=0', 'bframes=0:cabac=0:slices=3', 'bframes=3:b-adapt=0'])(
  'H.264 with intra refresh and %s has the same pictures from a cycle after each converted keyframe',
  async (settings) => {
    const { track, config } = await encodeOpenGopTrack(`open-gop=0:intra-refresh=1:ref=1:b-pyramid=none:${settings}`);
    const packets = await readPackets(new EncodedPacketSink(track));
    const expected = decodeChecksums(packets.map(({ data }) => data));
    const keyframes = packets.slice(1).filter(({ type }) => type === 'key');
    expect(keyframes.length).toBeGreaterThan(5);
    for (const [index, keyframe] of keyframes.slice(0, -1).entries()) {
      const converter = OpenGopConverter.createFor(config, keyframe);
      const frames = packets
        .slice(packets.indexOf(keyframe))
        .flatMap((packet) => converter?.convertFrame(packet) ?? []);
      // The first packet supplies the parameter sets, and the next IDR picture replaces it.
      const start = [packets[0]?.data, packets[1]?.data, converter?.grayPicture].flatMap((data) => data ?? []);
      const actual = decodeChecksums([...start, ...frames]);
      expect(actual).toHaveLength(3 + frames.length);
      const count = packets.filter(({ timestamp }) => timestamp >= (keyframes[index + 1]?.timestamp ?? 0)).length;
      expect(actual.slice(-count)).toEqual(expected.slice(-count));
    }
  },
);

// WebCodecs starts H.265 only at an IRAP picture, whose NAL unit types are 16 to 23.
test('H.265 with intra refresh starts with a random access picture after its conversion', async () => {
  const stream = runFfmpeg(
    '-v error -f lavfi -i testsrc2=size=320x180:duration=3 -c:v libx265 -x265-params ' +
      'log-level=error:keyint=25:scenecut=0:intra-refresh=1:bframes=0:ref=1 -movflags frag_keyframe -f mp4 -',
  );
  const original = await openVideoTrack(Uint8Array.from(stream).buffer);
  const decoderConfig = await original?.getDecoderConfig();
  if (!original || !decoderConfig) throw new Error('The encoded file has no video track.');
  const output = new Output({ format: new Mp4OutputFormat({ fastStart: 'fragmented' }), target: new BufferTarget() });
  const source = new EncodedVideoPacketSource('hevc');
  output.addVideoTrack(source);
  await output.start();
  const packets = await readPackets(new EncodedPacketSink(original));
  for (const [index, packet] of packets.slice(25).entries())
    await source.add(packet.clone({ type: index === 0 ? 'key' : 'delta' }), { decoderConfig });
  await output.finalize();
  const secondCycle = output.target.buffer && (await openVideoTrack(output.target.buffer));
  if (!secondCycle) throw new Error('The file of the second refresh cycle has no video track.');
  const startsWithIrap = async (track: InputVideoTrack) => {
    const data = Buffer.from((await new EncodedPacketSink(track).getFirstPacket())?.data ?? []);
    for (let offset = 0; offset < data.length; offset += 4 + data.readUInt32BE(offset)) {
      const unitType = data.readUInt8(offset + 4) >> 1;
      if (unitType >= 16 && unitType <= 23) return true;
    }
    return false;
  };
  expect([await startsWithIrap(original), await startsWithIrap(secondCycle)]).toEqual([true, false]);
  const isDecodable = await startsWithIrap((await convertOpenGopTrack(secondCycle)).track);
  await expectFailure('console-h265-intra-refresh', () => expect(isDecodable).toBe(true));
});
