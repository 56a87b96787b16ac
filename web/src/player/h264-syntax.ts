/** Parses the H.264 syntax that open-gop.ts rewrites. The section numbers are those of ITU-T H.264. */
import { BitReader } from './bits';

export const NAL_TYPES = { slice: 1, idr: 5, sps: 7, pps: 8 };
export const SLICE_TYPES = { p: 0, b: 1, i: 2 };
const PROFILES_WITHOUT_CHROMA_FORMAT = [66, 77, 88];
/** The number of operands of each memory_management_control_operation. */
const OPERAND_COUNTS = [0, 1, 1, 2, 1, 0, 1];

export interface Sps {
  id: number;
  macroblockCount: number;
  hasChroma: boolean;
  frameNumberSize: number;
  /** Zero if the display order is the decode order. */
  orderCountSize: number;
}

interface Pps {
  spsId: number;
  isCabac: boolean;
  hasBottomOrderCount: boolean;
  referenceCounts: number[];
  /** For P and B slices. */
  isWeighted: boolean[];
  hasDeblockingControl: boolean;
  hasRedundantCount: boolean;
}

/** Positions in bits. */
export interface BitRange {
  start: number;
  end: number;
}

export interface SliceHeader {
  payload: Uint8Array;
  sps: Sps;
  isCabac: boolean;
  type: number;
  /** frame_num and pic_order_cnt_lsb are adjacent, and begin at countersStart. */
  countersStart: number;
  frameNumber: number;
  orderCount: number;
  /** dec_ref_pic_marking, which is empty if the picture is no reference. */
  marking: BitRange;
  operations: (BitRange & { code: number; operands: number[] })[];
  end: number;
}

/** Holds the parameter sets of progressive video whose pic_order_cnt_type is 0 or 2, and ignores others. */
export class SliceParser {
  private readonly spsById = new Map<number, Sps>();
  private readonly ppsById = new Map<number, Pps>();

  /** Section 7.3.2.1.1. */
  addSps(nalUnit: Uint8Array): void {
    const reader = new BitReader(nalUnit);
    const profile = (reader.readBits(32) >> 16) & 0xff;
    const id = reader.readGolomb();
    this.spsById.delete(id);
    let chromaFormat = 1;
    if (!PROFILES_WITHOUT_CHROMA_FORMAT.includes(profile)) {
      chromaFormat = reader.readGolomb();
      if (chromaFormat === 3) return;
      reader.skipGolombs(2);
      reader.readFlag();
      if (reader.readFlag()) skipScalingLists(reader);
    }
    const frameNumberSize = reader.readGolomb() + 4;
    const orderCountType = reader.readGolomb();
    if (orderCountType === 1) return;
    const orderCountSize = orderCountType === 0 ? reader.readGolomb() + 4 : 0;
    reader.readGolomb();
    reader.readFlag();
    const macroblockCount = (reader.readGolomb() + 1) * (reader.readGolomb() + 1);
    const isProgressive = reader.readFlag();
    if (isProgressive)
      this.spsById.set(id, { id, macroblockCount, hasChroma: chromaFormat > 0, frameNumberSize, orderCountSize });
  }

  /** Section 7.3.2.2. */
  addPps(nalUnit: Uint8Array): void {
    const reader = new BitReader(nalUnit.subarray(1));
    const [id, spsId] = [reader.readGolomb(), reader.readGolomb()];
    const [isCabac, hasBottomOrderCount] = [reader.readFlag(), reader.readFlag()];
    this.ppsById.delete(id);
    if (reader.readGolomb() > 0) return; // num_slice_groups_minus1
    const referenceCounts = [reader.readGolomb() + 1, reader.readGolomb() + 1];
    const isWeighted = [reader.readFlag(), reader.readBits(2) === 1];
    reader.skipGolombs(3);
    const hasDeblockingControl = reader.readFlag();
    reader.readFlag();
    const flags = { isCabac, hasBottomOrderCount, hasDeblockingControl, hasRedundantCount: reader.readFlag() };
    this.ppsById.set(id, { spsId, referenceCounts, isWeighted, ...flags });
  }

  /** Section 7.3.3, for a picture that is not IDR. Returns undefined if its parameter sets are ignored. */
  parseHeader(nalUnit: Uint8Array): SliceHeader | undefined {
    const reader = new BitReader(nalUnit);
    const isReference = reader.readBits(8) >> 5 > 0;
    reader.readGolomb();
    const type = reader.readGolomb() % 5;
    const pps = this.ppsById.get(reader.readGolomb());
    const sps = pps && this.spsById.get(pps.spsId);
    if (!sps || type > SLICE_TYPES.i) return undefined;
    const countersStart = reader.position;
    const [frameNumber, orderCount] = [reader.readBits(sps.frameNumberSize), reader.readBits(sps.orderCountSize)];
    reader.skipGolombs(Number(pps.hasBottomOrderCount && sps.orderCountSize > 0) + Number(pps.hasRedundantCount));
    if (type !== SLICE_TYPES.i) skipPredictionFields(reader, type, sps, pps);
    const start = reader.position;
    const operations = isReference && reader.readFlag() ? readOperations(reader) : [];
    const marking = { start, end: reader.position };
    reader.skipGolombs(pps.isCabac && type !== SLICE_TYPES.i ? 2 : 1);
    if (pps.hasDeblockingControl && reader.readGolomb() !== 1) reader.skipGolombs(2);
    const fields = { type, countersStart, frameNumber, orderCount, marking, operations };
    return { payload: reader.bytes, sps, isCabac: pps.isCabac, end: reader.position, ...fields };
  }
}

function skipScalingLists(reader: BitReader): void {
  for (const size of [16, 16, 16, 16, 16, 16, 64, 64]) {
    for (let index = reader.readFlag() ? 0 : size, scale = 8; index < size && scale !== 0; index++) {
      const code = reader.readGolomb();
      scale = (scale + (code % 2 ? (code + 1) / 2 : -code / 2)) & 0xff;
    }
  }
}

function skipPredictionFields(reader: BitReader, type: number, sps: Sps, pps: Pps): void {
  if (type === SLICE_TYPES.b) reader.readFlag();
  const isOverridden = reader.readFlag();
  const counts = pps.referenceCounts
    .slice(0, type + 1)
    .map((count) => (isOverridden ? reader.readGolomb() + 1 : count));
  for (let list = 0; list < counts.length; list++) {
    const isModified = reader.readFlag();
    while (isModified && reader.readGolomb() !== 3) reader.readGolomb();
  }
  if (!pps.isWeighted[type]) return;
  reader.skipGolombs(sps.hasChroma ? 2 : 1);
  for (let remaining = counts.reduce((sum, count) => sum + count); remaining > 0; remaining--) {
    if (reader.readFlag()) reader.skipGolombs(2);
    if (sps.hasChroma && reader.readFlag()) reader.skipGolombs(4);
  }
}

/** The result ends with the terminating operation. */
function readOperations(reader: BitReader): SliceHeader['operations'] {
  const operations: SliceHeader['operations'] = [];
  while (operations.at(-1)?.code !== 0) {
    const [start, code] = [reader.position, reader.readGolomb()];
    const operands = Array.from({ length: OPERAND_COUNTS[code] ?? 0 }, () => reader.readGolomb());
    operations.push({ start, end: reader.position, code, operands });
  }
  return operations;
}
