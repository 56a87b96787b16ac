const LENGTH_SIZE = 4;

export function splitNalUnits(data: Uint8Array): Uint8Array[] {
  const [view, nalUnits] = [new DataView(data.buffer, data.byteOffset), [] as Uint8Array[]];
  for (let start = LENGTH_SIZE; start <= data.length;) {
    const end = start + view.getUint32(start - LENGTH_SIZE);
    nalUnits.push(data.subarray(start, end));
    start = end + LENGTH_SIZE;
  }
  return nalUnits;
}

export function joinNalUnits(nalUnits: Uint8Array[]): Uint8Array {
  const data = new Uint8Array(nalUnits.reduce((size, nalUnit) => size + LENGTH_SIZE + nalUnit.length, 0));
  let offset = 0;
  for (const nalUnit of nalUnits) {
    new DataView(data.buffer).setUint32(offset, nalUnit.length);
    data.set(nalUnit, offset + LENGTH_SIZE);
    offset += LENGTH_SIZE + nalUnit.length;
  }
  return data;
}
