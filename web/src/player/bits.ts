/** Reads and writes the payload of an H.264 or H.265 NAL unit, which has no emulation prevention bytes. */

export class BitReader {
  position = 0;
  readonly bytes: Uint8Array;

  constructor(nalUnit: Uint8Array) {
    this.bytes = nalUnit.filter((byte, index) => byte !== 3 || nalUnit[index - 1] !== 0 || nalUnit[index - 2] !== 0);
  }

  readBits(count: number): number {
    let value = 0;
    for (const end = this.position + count; this.position < end; this.position++) {
      const byte = this.bytes[this.position >> 3];
      if (byte === undefined) throw new RangeError(`A NAL unit of ${this.bytes.length} bytes is truncated.`);
      value = value * 2 + ((byte >> (7 - (this.position & 7))) & 1);
    }
    return value;
  }

  readFlag(): boolean {
    return this.readBits(1) === 1;
  }

  readGolomb(): number {
    let zeroCount = 0;
    while (!this.readFlag()) zeroCount++;
    return 2 ** zeroCount - 1 + this.readBits(zeroCount);
  }

  skipGolombs(count: number): void {
    for (let index = 0; index < count; index++) this.readGolomb();
  }
}

export class BitWriter {
  private readonly bytes: number[] = [];
  private pending = 0;
  private pendingCount = 0;

  /** count is at most 16. */
  writeBits(value: number, count: number): void {
    this.pending = (this.pending << count) | (value & ((1 << count) - 1));
    for (this.pendingCount += count; this.pendingCount >= 8; this.pendingCount -= 8) {
      const byte = (this.pending >> (this.pendingCount - 8)) & 0xff;
      if (byte <= 3 && this.bytes.at(-1) === 0 && this.bytes.at(-2) === 0) this.bytes.push(3);
      this.bytes.push(byte);
    }
  }

  /** Each value is below 65,535. */
  writeGolombs(...values: number[]): void {
    for (const value of values) {
      const size = 32 - Math.clz32(value + 1);
      this.writeBits(0, size - 1);
      this.writeBits(value + 1, size);
    }
  }

  /** Copies the bits of source from start to end. */
  copyBits(source: Uint8Array, start: number, end: number): void {
    for (let position = start; position < end;) {
      const count = Math.min(8 - (position & 7), end - position);
      this.writeBits((source[position >> 3] ?? 0) >> (8 - (position & 7) - count), count);
      position += count;
    }
  }

  fillByte(bit: 0 | 1): void {
    this.writeBits(-bit, -this.pendingCount & 7);
  }

  getNalUnit(): Uint8Array {
    return Uint8Array.from(this.bytes);
  }
}
