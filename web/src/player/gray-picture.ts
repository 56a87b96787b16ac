/** Encodes the H.264 IDR picture that stands for the missing reference of a stream that starts with intra refresh. */
import { BitWriter } from './bits';
import { NAL_TYPES, SLICE_TYPES, type Sps } from './h264-syntax';

/** The picture has its own parameter set, because CAVLC needs no state. Cameras number theirs from 0. */
const PPS_ID = 255;
/** I_16x16_2_0_0 has DC prediction and no coded blocks. */
const MACROBLOCK_TYPE = 3;
const REFERENCE_FLAGS = 0x60;

function encodeNalUnit(type: number, writePayload: (writer: BitWriter) => void): Uint8Array {
  const writer = new BitWriter();
  writer.writeBits(REFERENCE_FLAGS | type, 8);
  writePayload(writer);
  writer.writeBits(1, 1);
  writer.fillByte(0);
  return writer.getNalUnit();
}

/** Returns a PPS and a slice whose frame_num and order count are 0. */
export const encodeGrayPicture = (sps: Sps): Uint8Array[] => [
  encodeNalUnit(NAL_TYPES.pps, (writer) => {
    writer.writeGolombs(PPS_ID, sps.id);
    writer.writeBits(0, 2); // CAVLC, and no bottom field order
    writer.writeGolombs(0, 0, 0); // slice groups and reference counts
    writer.writeBits(0, 3); // no weighted prediction
    writer.writeGolombs(0, 0, 0); // quantizer offsets
    writer.writeBits(0, 3); // no deblocking control, constrained prediction or redundant count
  }),
  encodeNalUnit(NAL_TYPES.idr, (writer) => {
    writer.writeGolombs(0, SLICE_TYPES.i, PPS_ID);
    writer.writeBits(0, sps.frameNumberSize);
    writer.writeGolombs(0); // idr_pic_id
    writer.writeBits(0, sps.orderCountSize);
    writer.writeBits(0, 2); // dec_ref_pic_marking
    writer.writeGolombs(0); // slice_qp_delta
    for (let index = 0; index < sps.macroblockCount; index++) {
      writer.writeGolombs(MACROBLOCK_TYPE, ...(sps.hasChroma ? [0] : []), 0); // chroma prediction and mb_qp_delta
      writer.writeBits(1, 1); // no DC coefficients
    }
  }),
];
