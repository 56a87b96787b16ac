/** The arithmetic encoder of H.264 (section 9.3.4), which H.265 also has. */
import type { BitWriter } from './bits';

/** rangeTabLps, with four columns for each state. */
const LPS_RANGES = [
  128, 176, 208, 240, 128, 167, 197, 227, 128, 158, 187, 216, 123, 150, 178, 205, 116, 142, 169, 195, 111, 135, 160,
  185, 105, 128, 152, 175, 100, 122, 144, 166, 95, 116, 137, 158, 90, 110, 130, 150, 85, 104, 123, 142, 81, 99, 117,
  135, 77, 94, 111, 128, 73, 89, 105, 122, 69, 85, 100, 116, 66, 80, 95, 110, 62, 76, 90, 104, 59, 72, 86, 99, 56, 69,
  81, 94, 53, 65, 77, 89, 51, 62, 73, 85, 48, 59, 69, 80, 46, 56, 66, 76, 43, 53, 63, 72, 41, 50, 59, 69, 39, 48, 56,
  65, 37, 45, 54, 62, 35, 43, 51, 59, 33, 41, 48, 56, 32, 39, 46, 53, 30, 37, 43, 50, 29, 35, 41, 48, 27, 33, 39, 45,
  26, 31, 37, 43, 24, 30, 35, 41, 23, 28, 33, 39, 22, 27, 32, 37, 21, 26, 30, 35, 20, 24, 29, 33, 19, 23, 27, 31, 18,
  22, 26, 30, 17, 21, 25, 28, 16, 20, 23, 27, 15, 19, 22, 25, 14, 18, 21, 24, 14, 17, 20, 23, 13, 16, 19, 22, 12, 15,
  18, 21, 12, 14, 17, 20, 11, 14, 16, 19, 11, 13, 15, 18, 10, 12, 15, 17, 10, 12, 14, 16, 9, 11, 13, 15, 9, 11, 12, 14,
  8, 10, 12, 14, 8, 9, 11, 13, 7, 9, 11, 12, 7, 9, 10, 12, 7, 8, 10, 11, 6, 8, 9, 11, 6, 7, 9, 10, 6, 7, 8, 9,
];
/** transIdxLps. */
const STATES_AFTER_LPS = [
  0, 0, 1, 2, 2, 4, 4, 5, 6, 7, 8, 9, 9, 11, 11, 12, 13, 13, 15, 15, 16, 16, 18, 18, 19, 19, 21, 21, 22, 22, 23, 24, 24,
  25, 26, 26, 27, 27, 28, 29, 29, 30, 30, 30, 31, 32, 32, 33, 33, 33, 34, 34, 35, 35, 35, 36, 36, 36, 37, 37, 37, 38,
  38,
];
const MAX_STATE = 62;
/** That of a slice whose PPS and header have no offset. */
const QUANTIZER = 26;

export interface CabacContext {
  state: number;
  probableBit: number;
}

/** Section 9.3.2.2 of H.265. */
export function createContext(initValue: number): CabacContext {
  const [slope, offset] = [(initValue >> 4) * 5 - 45, ((initValue & 15) << 3) - 16];
  const value = Math.min(Math.max(((slope * QUANTIZER) >> 4) + offset, 1), 126);
  return value > 63 ? { state: value - 64, probableBit: 1 } : { state: 63 - value, probableBit: 0 };
}

export class CabacEncoder {
  private low = 0;
  private range = 510;
  private outstandingCount = 0;
  private isFirstBit = true;

  constructor(private readonly writer: BitWriter) {}

  encodeBit(context: CabacContext, bit: number): void {
    const lpsRange = LPS_RANGES[4 * context.state + ((this.range >> 6) & 3)] ?? 0;
    this.range -= lpsRange;
    if (bit === context.probableBit) {
      context.state = Math.min(context.state + 1, MAX_STATE);
    } else {
      this.low += this.range;
      this.range = lpsRange;
      if (context.state === 0) context.probableBit = bit;
      context.state = STATES_AFTER_LPS[context.state] ?? 0;
    }
    this.renormalize();
  }

  encodeBypassZero(): void {
    this.shiftLow();
  }

  /** With isEnd it also writes the NAL unit's stop bit. */
  encodeTerminator(isEnd: boolean): void {
    this.range -= 2;
    if (isEnd) {
      this.low += this.range;
      this.range = 2;
    }
    this.renormalize();
    if (!isEnd) return;
    this.putBit((this.low >> 9) & 1);
    this.writer.writeBits((this.low >> 7) | 1, 2);
  }

  private renormalize(): void {
    for (; this.range < 256; this.range <<= 1) this.shiftLow();
  }

  private shiftLow(): void {
    if (this.low >= 512) {
      this.low -= 512;
      this.putBit(1);
    } else if (this.low >= 256) {
      this.low -= 256;
      this.outstandingCount++;
    } else {
      this.putBit(0);
    }
    this.low <<= 1;
  }

  private putBit(bit: number): void {
    if (!this.isFirstBit) this.writer.writeBits(bit, 1);
    this.isFirstBit = false;
    for (; this.outstandingCount > 0; this.outstandingCount--) this.writer.writeBits(1 - bit, 1);
  }
}
