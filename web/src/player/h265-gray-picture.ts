/** Encodes the H.265 intra pictures that stand for the missing references of a stream that starts with intra refresh. */
import { BitWriter } from './bits';
import { CabacEncoder, createContext } from './cabac';
import { H265_TYPES, type H265Sps } from './h265-syntax';

/** The pictures have their own parameter set, without any coding tool. Cameras number theirs from 0. */
const PPS_ID = 63;
const I_SLICE_TYPE = 2;
const CHROMA_422 = 2;

function startNalUnit(type: number): BitWriter {
  const writer = new BitWriter();
  writer.writeBits((type << 9) | 1, 16);
  return writer;
}

/** Section 7.3.2.3.1. */
export function encodeGrayPps(sps: H265Sps): Uint8Array {
  const writer = startNalUnit(H265_TYPES.pps);
  writer.writeGolombs(PPS_ID, sps.id);
  writer.writeBits(0, 7);
  writer.writeGolombs(0, 0, 0); // reference counts and quantizer
  writer.writeBits(0, 3);
  writer.writeGolombs(0, 0); // chroma quantizer offsets
  writer.writeBits(0, 10);
  writer.writeGolombs(0); // log2_parallel_merge_level_minus2
  writer.writeBits(1, 3); // no extensions, and the stop bit
  writer.fillByte(0);
  return writer.getNalUnit();
}

/**
 * Section 7.3.6.1. The picture keeps those with earlierCounts, which ascend, as references. Without any it is a CRA
 * picture, which unlike an IDR picture can have any order count.
 */
export function encodeGraySlice(sps: H265Sps, orderCount: number, earlierCounts: number[]): Uint8Array {
  const isFirst = earlierCounts.length === 0;
  const writer = startNalUnit(isFirst ? H265_TYPES.cra : H265_TYPES.trailing);
  writer.writeBits(1, 1); // first_slice_segment_in_pic_flag
  if (isFirst) writer.writeBits(0, 1); // no_output_of_prior_pics_flag
  writer.writeGolombs(PPS_ID, I_SLICE_TYPE);
  writer.writeBits(orderCount, sps.orderCountSize);
  writer.writeBits(0, sps.referenceSets.length > 0 ? 2 : 1); // The reference set is explicit.
  writer.writeGolombs(earlierCounts.length, 0);
  for (const [index, count] of [...earlierCounts.entries()].reverse()) {
    writer.writeGolombs((earlierCounts[index + 1] ?? orderCount) - count - 1);
    writer.writeBits(0, 1); // used_by_curr_pic_s0_flag
  }
  if (sps.longTermCount !== undefined) writer.writeGolombs(...(sps.longTermCount > 0 ? [0, 0] : [0]));
  if (sps.hasTemporalVectors) writer.writeBits(0, 1);
  if (sps.hasSao) writer.writeBits(0, sps.chromaFormat > 0 ? 2 : 1);
  writer.writeGolombs(0); // slice_qp_delta
  writer.writeBits(1, 1);
  writer.fillByte(0);
  encodeSliceData(new CabacEncoder(writer), sps);
  writer.fillByte(0);
  return writer.getNalUnit();
}

/** Section 7.3.8. Every block is as large as possible, takes the first predicted mode and has no residual. */
function encodeSliceData(encoder: CabacEncoder, sps: H265Sps): void {
  const { width, height, codingSizes, transformSizes, pcmSizes, chromaFormat } = sps;
  // No left or upper neighbor is smaller than a block, so split_cu_flag has one context.
  const [splitCoding, partition, lumaMode] = [createContext(139), createContext(184), createContext(184)];
  const [chromaMode, chromaResidual] = [createContext(63), createContext(94)];
  const [nestedLumaResidual, rootLumaResidual] = [createContext(111), createContext(141)];
  const splitTransformBySize = new Map([
    [5, createContext(153)],
    [4, createContext(138)],
    [3, createContext(138)],
  ]);

  function encodeTransformTree(size: number, depth: number): void {
    const [isSplit, context] = [size > transformSizes.max, splitTransformBySize.get(size)];
    if (context && !isSplit && size > transformSizes.min && depth < sps.maxIntraDepth) encoder.encodeBit(context, 0);
    if (depth === 0 && chromaFormat > 0) {
      const flagCount = chromaFormat === CHROMA_422 && (!isSplit || size === 3) ? 4 : 2;
      for (let index = 0; index < flagCount; index++) encoder.encodeBit(chromaResidual, 0);
    }
    if (isSplit) for (let index = 0; index < 4; index++) encodeTransformTree(size - 1, depth + 1);
    else encoder.encodeBit(depth === 0 ? rootLumaResidual : nestedLumaResidual, 0);
  }

  function encodeCodingTree(x: number, y: number, size: number): void {
    if (x >= width || y >= height) return;
    if (size > codingSizes.min && (x + 2 ** size > width || y + 2 ** size > height)) {
      for (const top of [y, y + 2 ** (size - 1)])
        for (const left of [x, x + 2 ** (size - 1)]) encodeCodingTree(left, top, size - 1);
      return;
    }
    if (size > codingSizes.min) encoder.encodeBit(splitCoding, 0);
    else encoder.encodeBit(partition, 1);
    if (pcmSizes && size >= pcmSizes.min && size <= pcmSizes.max) encoder.encodeTerminator(false);
    encoder.encodeBit(lumaMode, 1);
    encoder.encodeBypassZero(); // mpm_idx
    if (chromaFormat > 0) encoder.encodeBit(chromaMode, 0);
    encodeTransformTree(size, 0);
  }

  const step = 2 ** codingSizes.max;
  for (let y = 0; y < height; y += step) {
    for (let x = 0; x < width; x += step) {
      encodeCodingTree(x, y, codingSizes.max);
      encoder.encodeTerminator(x + step >= width && y + step >= height);
    }
  }
}
