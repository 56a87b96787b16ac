/**
 * WebCodecs needs an IDR picture at the start of H.264. After any other keyframe, the next pictures release references
 * that the decoder never had, which Chromium treats as fatal. So that keyframe becomes an IDR picture, later pictures
 * are numbered from it, and they no longer release what preceded it. The decoded pixels do not change.
 * The keyframe of intra refresh is a P picture, which gets a gray IDR picture before it instead.
 */
import { BitWriter } from './bits';
import { encodeGrayPicture } from './gray-picture';
import { NAL_TYPES, SLICE_TYPES, SliceParser, type SliceHeader } from './h264-syntax';
import { getH265Type } from './h265-syntax';
import { joinNalUnits, splitNalUnits } from './nal-units';

/** memory_management_control_operation 1 and 3 name a picture by its distance in frame_num. 5 resets the counters. */
const OPERATIONS = { byDistance: [1, 3], reset: 5 };

export interface CodedFrame {
  /** NAL units, each after its length. */
  data: Uint8Array;
  /** The presentation time, in any unit. */
  timestamp: number;
}

const getType = (nalUnit: Uint8Array) => (nalUnit[0] ?? 0) & 0x1f;
const findSlice = (nalUnits: Uint8Array[]) => nalUnits.find((nalUnit) => getType(nalUnit) === NAL_TYPES.slice);

/** IDR_W_RADL and IDR_N_LP. */
const H265_IDR_TYPES = [19, 20];

export const isIdrPicture = (data: Uint8Array, isH265: boolean) =>
  splitNalUnits(data).some((nalUnit) =>
    isH265 ? H265_IDR_TYPES.includes(getH265Type(nalUnit)) : getType(nalUnit) === NAL_TYPES.idr,
  );

export class OpenGopConverter {
  private frameNumber: number;
  /** The advance of frame_num since the keyframe, which does not wrap. */
  private distance = 0;
  private hasEnded = false;
  /** Has one for intra refresh. The decoder takes it before the keyframe, and the first refresh cycle shows parts of it. */
  readonly grayPictures: Uint8Array[] = [];

  private constructor(
    private readonly parser: SliceParser,
    private readonly origin: SliceHeader,
    private readonly startTimestamp: number,
  ) {
    this.frameNumber = origin.frameNumber;
    if (origin.type !== SLICE_TYPES.i) this.grayPictures.push(joinNalUnits(encodeGrayPicture(origin.sps)));
  }

  /** Returns undefined if decoding starts at keyframe without a conversion, or none is possible. */
  static createFor({ codec, description }: VideoDecoderConfig, keyframe: CodedFrame): OpenGopConverter | undefined {
    if (!codec.startsWith('avc') || !(description instanceof Uint8Array)) return undefined;
    const nalUnits = splitNalUnits(keyframe.data);
    const slice = findSlice(nalUnits);
    if (!slice) return undefined;
    const parser = new SliceParser();
    for (const nalUnit of [...listParameterSets(description), ...nalUnits]) addParameterSet(parser, nalUnit);
    const origin = parser.parseHeader(slice);
    const isReference = origin && origin.marking.end > origin.marking.start;
    return isReference ? new OpenGopConverter(parser, origin, keyframe.timestamp) : undefined;
  }

  /** Returns true if frames are missing before a later keyframe that is no IDR picture, so that decoding must restart. */
  followsGap(keyframe: CodedFrame): boolean {
    const slice = findSlice(splitNalUnits(keyframe.data));
    const header = slice && this.parser.parseHeader(slice);
    return !!header && !this.hasEnded && (this.distance === 0 || this.getAdvance(header) > 1);
  }

  /** Takes each frame in decode order, from the keyframe on. Returns undefined for one of its leading frames. */
  convertFrame({ data, timestamp }: CodedFrame): Uint8Array | undefined {
    const nalUnits = splitNalUnits(data);
    this.hasEnded ||= nalUnits.some((nalUnit) => getType(nalUnit) === NAL_TYPES.idr);
    if (this.hasEnded) return data;
    if (timestamp < this.startTimestamp) return undefined;
    return joinNalUnits(
      nalUnits.map((nalUnit) => {
        addParameterSet(this.parser, nalUnit);
        const header = getType(nalUnit) === NAL_TYPES.slice ? this.parser.parseHeader(nalUnit) : undefined;
        return header
          ? this.convertSlice(header, timestamp === this.startTimestamp && this.grayPictures.length === 0)
          : nalUnit;
      }),
    );
  }

  private getAdvance({ frameNumber, sps }: SliceHeader): number {
    return (frameNumber - this.frameNumber) & (2 ** sps.frameNumberSize - 1);
  }

  private convertSlice(header: SliceHeader, isKeyframe: boolean): Uint8Array {
    const { payload, sps, countersStart, marking, operations } = header;
    this.distance += this.getAdvance(header);
    this.frameNumber = header.frameNumber;
    this.hasEnded ||= operations.some(({ code }) => code === OPERATIONS.reset);
    const [writer, offset] = [new BitWriter(), this.grayPictures.length];
    writer.copyBits(payload, 0, 3);
    writer.writeBits(isKeyframe ? NAL_TYPES.idr : NAL_TYPES.slice, 5);
    writer.copyBits(payload, 8, countersStart);
    writer.writeBits(header.frameNumber - this.origin.frameNumber + offset, sps.frameNumberSize);
    if (isKeyframe) writer.writeBits(1, 1); // idr_pic_id 0
    writer.writeBits(header.orderCount - this.origin.orderCount + 2 * offset, sps.orderCountSize);
    writer.copyBits(payload, countersStart + sps.frameNumberSize + sps.orderCountSize, marking.start);
    if (isKeyframe)
      writer.writeBits(0, 2); // no_output_of_prior_pics_flag and long_term_reference_flag
    else writer.copyBits(payload, marking.start, operations[0]?.start ?? marking.end);
    for (const { start, end, code, operands } of isKeyframe ? [] : operations) {
      const precedesKeyframe = OPERATIONS.byDistance.includes(code) && (operands[0] ?? 0) + 1 > this.distance + offset;
      if (!precedesKeyframe) writer.copyBits(payload, start, end);
    }
    writer.copyBits(payload, marking.end, header.end);
    copySliceData(writer, header);
    return writer.getNalUnit();
  }
}

/** Copies from the end of the header to the stop bit. CABAC data begins at a byte boundary. */
function copySliceData(writer: BitWriter, { payload, isCabac, end }: SliceHeader): void {
  if (isCabac) writer.fillByte(1);
  const lastIndex = payload.findLastIndex((byte) => byte !== 0);
  const lastByte = payload[lastIndex] ?? 0;
  const paddingSize = 31 - Math.clz32(lastByte & -lastByte);
  writer.copyBits(payload, isCabac ? Math.ceil(end / 8) * 8 : end, 8 * (lastIndex + 1) - paddingSize);
  writer.fillByte(0);
}

function addParameterSet(parser: SliceParser, nalUnit: Uint8Array): void {
  if (getType(nalUnit) === NAL_TYPES.sps) parser.addSps(nalUnit);
  else if (getType(nalUnit) === NAL_TYPES.pps) parser.addPps(nalUnit);
}

/** Reads an AVCDecoderConfigurationRecord, in which the gateway puts one SPS and one PPS. */
function listParameterSets(record: Uint8Array): Uint8Array[] {
  const spsStart = 8;
  const spsEnd = spsStart + new DataView(record.buffer, record.byteOffset).getUint16(spsStart - 2);
  return [record.subarray(spsStart, spsEnd), record.subarray(spsEnd + 3)];
}
