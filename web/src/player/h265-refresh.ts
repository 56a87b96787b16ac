/**
 * WebCodecs starts H.265 only at a random access picture, and the keyframe of intra refresh is a P picture. It gets a gray
 * picture before it for each of its references, with that reference's order count. The camera's frames do not change.
 */
import { encodeGrayPps, encodeGraySlice } from './h265-gray-picture';
import { getH265Type, H265_TYPES, H265Parser, type H265Picture } from './h265-syntax';
import { joinNalUnits, splitNalUnits } from './nal-units';
import type { CodedFrame } from './open-gop';

const isParameterSet = (nalUnit: Uint8Array) =>
  getH265Type(nalUnit) >= H265_TYPES.vps && getH265Type(nalUnit) <= H265_TYPES.pps;

const addToOrderCount = ({ orderCount, sps }: H265Picture, delta: number) =>
  (orderCount + delta) & (2 ** sps.orderCountSize - 1);

export class H265RefreshConverter {
  /** The decoder takes them before the keyframe, and the first refresh cycle shows parts of them. */
  readonly grayPictures: Uint8Array[] = [];
  private readonly parser = new H265Parser();
  private previousPicture?: H265Picture;

  /** Returns undefined if decoding starts at keyframe without a conversion, or none is possible. */
  static createFor({ codec, description }: VideoDecoderConfig, keyframe: CodedFrame): H265RefreshConverter | undefined {
    if (!/^(hvc|hev)1/.test(codec) || !(description instanceof Uint8Array)) return undefined;
    const nalUnits = splitNalUnits(keyframe.data);
    if (!findInterSlice(nalUnits)) return undefined;
    const converter = new H265RefreshConverter();
    const picture = converter.parsePicture([...listParameterSets(description), ...nalUnits]);
    if (!picture || picture.references.some(({ delta }) => delta > 0)) return undefined;
    const counts = picture.references.map(({ delta }) => picture.orderCount + delta).reverse();
    const parameterSets = [...nalUnits.filter(isParameterSet), encodeGrayPps(picture.sps)];
    for (const [index, count] of (counts.length > 0 ? counts : [picture.orderCount - 1]).entries()) {
      const slice = encodeGraySlice(picture.sps, count, counts.slice(0, index));
      converter.grayPictures.push(joinNalUnits([...(index === 0 ? parameterSets : []), slice]));
    }
    return converter;
  }

  /** Returns true if the decoder lacks a reference of a later keyframe, so that decoding must restart. */
  followsGap(keyframe: CodedFrame): boolean {
    const [previous, next] = [this.previousPicture, this.parsePicture(splitNalUnits(keyframe.data))];
    if (!previous || !next) return false;
    const kept = [{ delta: 0 }, ...previous.references].map(({ delta }) => addToOrderCount(previous, delta));
    return next.references.some(({ delta, isUsed }) => isUsed && !kept.includes(addToOrderCount(next, delta)));
  }

  /** Takes each frame in decode order, from the keyframe on. */
  convertFrame({ data }: CodedFrame): Uint8Array {
    this.previousPicture = this.parsePicture(splitNalUnits(data));
    return data;
  }

  private parsePicture(nalUnits: Uint8Array[]): H265Picture | undefined {
    for (const nalUnit of nalUnits) this.parser.addParameterSet(nalUnit);
    const slice = findInterSlice(nalUnits);
    return slice && this.parser.parsePicture(slice);
  }
}

/** Returns the first slice, unless it is that of a random access picture. */
function findInterSlice(nalUnits: Uint8Array[]): Uint8Array | undefined {
  const slice = nalUnits.find((nalUnit) => getH265Type(nalUnit) < H265_TYPES.vps);
  return slice && getH265Type(slice) < H265_TYPES.firstIrap ? slice : undefined;
}

/** Reads an HEVCDecoderConfigurationRecord. */
function listParameterSets(record: Uint8Array): Uint8Array[] {
  const [view, nalUnits] = [new DataView(record.buffer, record.byteOffset), [] as Uint8Array[]];
  for (let arrayCount = view.getUint8(22), offset = 23; arrayCount > 0; arrayCount--) {
    let unitCount = view.getUint16(offset + 1);
    for (offset += 3; unitCount > 0; unitCount--) {
      const end = offset + 2 + view.getUint16(offset);
      nalUnits.push(record.subarray(offset + 2, end));
      offset = end;
    }
  }
  return nalUnits;
}
