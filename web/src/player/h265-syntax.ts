/** Parses the H.265 syntax that h265-refresh.ts needs. The section numbers are those of ITU-T H.265. */
import { BitReader } from './bits';

export const H265_TYPES = { trailing: 1, firstIrap: 16, cra: 21, vps: 32, sps: 33, pps: 34 };
const NAL_HEADER_BITS = 16;
/** The reference pictures are listed within this many bytes of a slice. */
const MAX_HEADER_SIZE = 256;

export const getH265Type = (nalUnit: Uint8Array) => ((nalUnit[0] ?? 0) >> 1) & 0x3f;

interface Reference {
  /** The difference from the current picture's order count. */
  delta: number;
  /** False if only a later picture refers to it. */
  isUsed: boolean;
}

/** Each size of a block is a binary logarithm. */
export interface H265Sps {
  id: number;
  chromaFormat: number;
  width: number;
  height: number;
  orderCountSize: number;
  codingSizes: SizeRange;
  transformSizes: SizeRange;
  pcmSizes?: SizeRange;
  maxIntraDepth: number;
  hasSao: boolean;
  referenceSets: Reference[][];
  /** Is undefined if no slice has long-term references. */
  longTermCount?: number;
  hasTemporalVectors: boolean;
}

interface SizeRange {
  min: number;
  max: number;
}

export interface H265Picture {
  sps: H265Sps;
  /** slice_pic_order_cnt_lsb. */
  orderCount: number;
  references: Reference[];
}

/** Holds the parameter sets, apart from those with separate color planes. */
export class H265Parser {
  private readonly spsById = new Map<number, H265Sps>();
  private readonly ppsById = new Map<number, { spsId: number; hasOutputFlag: boolean; extraBitCount: number }>();

  addParameterSet(nalUnit: Uint8Array): void {
    const type = getH265Type(nalUnit);
    if (type !== H265_TYPES.sps && type !== H265_TYPES.pps) return;
    const reader = new BitReader(nalUnit);
    reader.position = NAL_HEADER_BITS;
    if (type === H265_TYPES.sps) {
      const sps = parseSps(reader);
      if (sps) this.spsById.set(sps.id, sps);
      return;
    }
    const [id, spsId] = [reader.readGolomb(), reader.readGolomb()];
    reader.readFlag();
    this.ppsById.set(id, { spsId, hasOutputFlag: reader.readFlag(), extraBitCount: reader.readBits(3) });
  }

  /** Section 7.3.6.1. slice is the first of a picture that is no random access point. */
  parsePicture(slice: Uint8Array): H265Picture | undefined {
    const reader = new BitReader(slice.subarray(0, MAX_HEADER_SIZE));
    reader.position = NAL_HEADER_BITS;
    const pps = reader.readFlag() ? this.ppsById.get(reader.readGolomb()) : undefined;
    const sps = pps && this.spsById.get(pps.spsId);
    if (!sps) return undefined;
    reader.position += pps.extraBitCount;
    reader.readGolomb();
    reader.position += Number(pps.hasOutputFlag);
    const [orderCount, sets] = [reader.readBits(sps.orderCountSize), sps.referenceSets];
    const references = reader.readFlag()
      ? sets[reader.readBits(Math.ceil(Math.log2(sets.length)))]
      : parseReferenceSet(reader, sets, true);
    return references && { sps, orderCount, references };
  }
}

/** Section 7.3.2.2.1. */
function parseSps(reader: BitReader): H265Sps | undefined {
  const sublayerCount = (reader.readBits(8) >> 1) & 7;
  skipProfile(reader, sublayerCount);
  const [id, chromaFormat] = [reader.readGolomb(), reader.readGolomb()];
  if (chromaFormat === 3 && reader.readFlag()) return undefined;
  const [width, height] = [reader.readGolomb(), reader.readGolomb()];
  if (reader.readFlag()) reader.skipGolombs(4); // conformance window
  reader.skipGolombs(2); // bit depths
  const orderCountSize = reader.readGolomb() + 4;
  reader.skipGolombs(3 * (reader.readFlag() ? sublayerCount + 1 : 1));
  const [codingSizes, transformSizes] = [readSizeRange(reader, 3), readSizeRange(reader, 2)];
  reader.readGolomb();
  const maxIntraDepth = reader.readGolomb();
  if (reader.readFlag() && reader.readFlag()) skipScalingLists(reader);
  reader.readFlag();
  const hasSao = reader.readFlag();
  let pcmSizes, longTermCount;
  if (reader.readFlag()) {
    reader.position += 8;
    pcmSizes = readSizeRange(reader, 3);
    reader.readFlag();
  }
  const referenceSets: Reference[][] = [];
  for (let count = reader.readGolomb(); count > 0; count--)
    referenceSets.push(parseReferenceSet(reader, referenceSets, false));
  if (reader.readFlag()) {
    longTermCount = reader.readGolomb();
    reader.position += longTermCount * (orderCountSize + 1);
  }
  return {
    id,
    chromaFormat,
    width,
    height,
    orderCountSize,
    codingSizes,
    transformSizes,
    pcmSizes,
    maxIntraDepth,
    hasSao,
    referenceSets,
    longTermCount,
    hasTemporalVectors: reader.readFlag(),
  };
}

function readSizeRange(reader: BitReader, offset: number): SizeRange {
  const min = reader.readGolomb() + offset;
  return { min, max: min + reader.readGolomb() };
}

/** Section 7.3.3. */
function skipProfile(reader: BitReader, sublayerCount: number): void {
  const [profileBits, levelBits] = [88, 8];
  reader.position += profileBits + levelBits;
  if (sublayerCount === 0) return;
  let sublayerBits = 0;
  for (let index = 0; index < 8; index++) {
    const size = reader.readBits(1) * profileBits + reader.readBits(1) * levelBits;
    if (index < sublayerCount) sublayerBits += size;
  }
  reader.position += sublayerBits;
}

/** Section 7.3.4. */
function skipScalingLists(reader: BitReader): void {
  for (const [listCount, valueCount] of [
    [6, 16],
    [6, 64],
    [6, 65],
    [2, 65],
  ] as const) {
    for (let index = 0; index < listCount; index++) reader.skipGolombs(reader.readFlag() ? valueCount : 1);
  }
}

/** Sections 7.3.7 and 7.4.8. The result has the earlier pictures and then the later ones, each with the nearest first. */
function parseReferenceSet(reader: BitReader, previousSets: Reference[][], isInSlice: boolean): Reference[] {
  const references: Reference[] = [];
  if (previousSets.length > 0 && reader.readFlag()) {
    const source = previousSets.at(-1 - (isInSlice ? reader.readGolomb() : 0)) ?? [];
    const shift = (reader.readFlag() ? -1 : 1) * (reader.readGolomb() + 1);
    for (const { delta } of [...source, { delta: 0 }]) {
      const isUsed = reader.readFlag();
      if ((isUsed || reader.readFlag()) && delta + shift !== 0) references.push({ delta: delta + shift, isUsed });
    }
    return references.sort((a, b) => Math.sign(a.delta) - Math.sign(b.delta) || Math.abs(a.delta) - Math.abs(b.delta));
  }
  for (const [sign, count] of [
    [-1, reader.readGolomb()],
    [1, reader.readGolomb()],
  ] as const) {
    for (let index = 0, delta = 0; index < count; index++) {
      delta += sign * (reader.readGolomb() + 1);
      references.push({ delta, isUsed: reader.readFlag() });
    }
  }
  return references;
}
