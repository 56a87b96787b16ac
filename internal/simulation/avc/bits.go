package avc

import "math/bits"

// bitWriter writes the syntax elements of H.264 section 7.2, most significant bit first.
type bitWriter struct {
	data         []byte
	pending      uint64
	pendingCount int
}

func (w *bitWriter) getBitCount() int { return len(w.data)*8 + w.pendingCount }

// writeBits writes value, which must be below 1<<bitCount, in bitCount bits (at most 56).
func (w *bitWriter) writeBits(value, bitCount int) {
	w.pending = w.pending<<bitCount | uint64(value)
	for w.pendingCount += bitCount; w.pendingCount >= 8; w.pendingCount -= 8 {
		w.data = append(w.data, byte(w.pending>>(w.pendingCount-8)))
	}
}

// writeUnsigned writes an unsigned Exp-Golomb code, ue(v).
func (w *bitWriter) writeUnsigned(value int) {
	w.writeBits(value+1, 2*bits.Len(uint(value+1))-1)
}

// writeSigned writes a signed Exp-Golomb code, se(v).
func (w *bitWriter) writeSigned(value int) {
	w.writeUnsigned(max(2*value-1, -2*value))
}

func (w *bitWriter) alignToByte() { w.writeBits(0, -w.pendingCount&7) }

func (w *bitWriter) writeTrailingBits() {
	w.writeBits(1, 1)
	w.alignToByte()
}
