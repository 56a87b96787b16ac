import { execFileSync, spawnSync } from 'node:child_process';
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
import { getH265Type, H265_TYPES } from '../src/player/h265-syntax';
import { joinNalUnits, splitNalUnits } from '../src/player/nal-units';
import { isIdrPicture, OpenGopConverter } from '../src/player/open-gop';
import { convertOpenGopTrack, createConverter, openVideoTrack } from '../src/player/open-gop-track';

const runFfmpeg = (options: string) => execFileSync('ffmpeg', options.split(' '), { maxBuffer: 1 << 24 });

/** Like Chromium, this fails at any error in the stream. The frames have their parameter sets. */
function decodeFrames(frames: Uint8Array[], format: string, outputOptions: string): Buffer {
  const stream = Buffer.concat(frames);
  for (let offset = 0, size; offset < stream.length; offset += 4 + size) {
    size = stream.readUInt32BE(offset);
    stream.writeUInt32BE(1, offset);
  }
  const options = `-v error -xerror -err_detect explode -threads 1 -f ${format} -i - -fps_mode passthrough ${outputOptions} -`;
  const { status, stdout, stderr } = spawnSync('ffmpeg', options.split(' '), { input: stream });
  // For a missing H.265 reference, ffmpeg only logs an error.
  expect([status, stderr.toString()]).toEqual([0, '']);
  return stdout;
}

const decodeChecksums = (frames: Uint8Array[]): string[] =>
  decodeFrames(frames, 'h264', '-f framemd5')
    .toString()
    .match(/\b[0-9a-f]{32}$/gm) ?? [];

/** Returns the luma of each H.265 picture, at 64 by 64 pixels. */
function decodeThumbnails(frames: Uint8Array[]): Buffer[] {
  const [pixels, size] = [decodeFrames(frames, 'hevc', '-s 64x64 -sws_dither none -pix_fmt gray -f rawvideo'), 64 * 64];
  return Array.from({ length: pixels.length / size }, (_, index) => pixels.subarray(index * size, (index + 1) * size));
}

async function readPackets(sink: EncodedPacketSink): Promise<EncodedPacket[]> {
  const packets: EncodedPacket[] = [];
  for await (const packet of sink.packets()) packets.push(packet);
  return packets;
}

const encodeOpenGopTrack = (settings: string) =>
  encodeTrack(
    '-f lavfi -i testsrc2=size=160x90:duration=8 -c:v libx264 -threads 1 -x264-params ' +
      `keyint=25:scenecut=0:open-gop=1:repeat-headers=1:${settings}`,
  );

async function encodeTrack(options: string) {
  const file = runFfmpeg(`-v error ${options} -movflags frag_keyframe -f mp4 -`);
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
      const start = [packets[0]?.data, packets[1]?.data, ...(converter?.grayPictures ?? [])].flatMap(
        (data) => data ?? [],
      );
      const actual = decodeChecksums([...start, ...frames]);
      expect(actual).toHaveLength(3 + frames.length);
      const count = packets.filter(({ timestamp }) => timestamp >= (keyframes[index + 1]?.timestamp ?? 0)).length;
      expect(actual.slice(-count)).toEqual(expected.slice(-count));
    }
  },
);

const H265_REFRESH = 'log-level=error:keyint=25:scenecut=0:intra-refresh=1:repeat-headers=1:frame-threads=1:pools=2';

/** Returns the packets from the start of a refresh cycle as the gateway's file has them. */
async function muxH265Clip(packets: EncodedPacket[], decoderConfig: VideoDecoderConfig): Promise<InputVideoTrack> {
  const output = new Output({ format: new Mp4OutputFormat({ fastStart: 'fragmented' }), target: new BufferTarget() });
  const source = new EncodedVideoPacketSource('hevc');
  output.addVideoTrack(source);
  await output.start();
  for (const [index, packet] of packets.entries())
    await source.add(packet.clone({ type: index === 0 ? 'key' : 'delta' }), { decoderConfig });
  await output.finalize();
  const track = output.target.buffer && (await openVideoTrack(output.target.buffer));
  if (!track) throw new Error('The clip has no video track.');
  return track;
}

test.each([
  ['320x180', 'yuv420p', 'bframes=0:ref=1'],
  ['328x184', 'yuv420p', 'bframes=0:ctu=16:no-sao=1:no-temporal-mvp=1:scaling-list=default'],
  ['960x540', 'yuv420p', 'bframes=0:ctu=32:max-tu-size=8:tu-intra-depth=3:slices=2'],
  ['320x180', 'yuv420p10le', 'bframes=3:b-adapt=0:tu-intra-depth=4:temporal-layers=1'],
  ['328x184', 'yuv422p', 'bframes=0:log2-max-poc-lsb=5'],
  ['328x184', 'gray', 'bframes=0'],
])('H.265 with intra refresh decodes from a converted keyframe: %s %s %s', async (size, format, settings) => {
  const { track, config } = await encodeTrack(
    `-f lavfi -i testsrc2=size=${size}:duration=4 -pix_fmt ${format} -c:v libx265 -preset veryfast ` +
      `-x265-params ${H265_REFRESH}:${settings}`,
  );
  expect((await convertOpenGopTrack(track)).track).toBe(track);
  const packets = await readPackets(new EncodedPacketSink(track));
  const start = packets.findIndex(({ timestamp }) => timestamp >= 1 + (packets[0]?.timestamp ?? 0));
  const converted = await convertOpenGopTrack(await muxH265Clip(packets.slice(start), config));
  expect(converted.startType).toBe('refresh');
  const frames = (await readPackets(new EncodedPacketSink(converted.track))).map(({ data }) => data);
  // WebCodecs starts only at a random access picture, and Chromium treats a missing reference as fatal.
  expect(splitNalUnits(frames[0] ?? new Uint8Array()).map(getH265Type)).toContain(H265_TYPES.cra);
  const parameterSets = splitNalUnits(packets[0]?.data ?? new Uint8Array()).filter(
    (nalUnit) => getH265Type(nalUnit) >= H265_TYPES.vps,
  );
  const actual = decodeThumbnails([joinNalUnits(parameterSets), ...frames]);
  expect(actual).toHaveLength(frames.length);
  const grayCount = frames.length - (packets.length - start);
  for (const thumbnail of actual.slice(0, grayCount))
    expect(Math.max(...thumbnail) - Math.min(...thumbnail)).toBeLessThan(2);
  // Unlike those of x264, the pictures of x265 do not become identical after a cycle.
  const expected = decodeThumbnails(packets.map(({ data }) => data)).at(-1) ?? Buffer.of();
  const getError = (thumbnail?: Buffer) =>
    expected.reduce((sum, value, index) => sum + Math.abs(value - (thumbnail?.[index] ?? 0)), 0);
  expect(getError(actual.at(-1))).toBeLessThan(getError(actual[0]) / 3);

  const keyframe = packets[start];
  const converter = keyframe && createConverter(config, keyframe);
  for (const [index, packet] of packets.slice(start, start + 25).entries()) {
    if (index > 0) expect(converter?.followsGap(packet)).toBe(false);
    converter?.convertFrame(packet);
  }
  expect(packets.slice(start + 35, start + 36).map((packet) => converter?.followsGap(packet))).toEqual([true]);
});
