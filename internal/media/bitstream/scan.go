package bitstream

import (
	"bytes"
	"encoding/binary"
)

const (
	scanBlockSize = 64
	// In each 16-bit lane, scanMask clears the second byte's two low bits, and the top bit, which takes the borrow.
	scanMask       = 0x7cff_7cff_7cff_7cff
	scanLaneOnes   = 0x0001_0001_0001_0001
	scanLaneBorrow = 0x8000_8000_8000_8000
)

// findEscapeSequence is bytes.Index for two zeros and a third byte up to 3. Compressed video has a zero in every 256
// bytes, at each of which bytes.Index stops. Wherever the sequence starts, it has a lane of a zero and a byte up to 3, and
// such lanes are rare.
func findEscapeSequence(data, sequence []byte) int {
	offset := 0
	for {
		offset += countSkippableBytes(data[offset:])
		// The sequence can start in the byte before its lane, and end in the byte after it.
		start, end := max(offset-1, 0), min(offset+scanBlockSize+1, len(data))
		if index := bytes.Index(data[start:end], sequence); index >= 0 {
			return start + index
		}
		if offset += scanBlockSize; offset >= len(data) {
			return -1
		}
	}
}

// countSkippableBytes returns the size of the leading blocks of data without a zero lane under scanMask.
func countSkippableBytes(data []byte) (count int) {
	for ; count <= len(data)-scanBlockSize; count += scanBlockSize {
		block := (*[scanBlockSize]byte)(data[count : count+scanBlockSize])
		borrow := func(offset int) uint64 { return binary.LittleEndian.Uint64(block[offset:])&scanMask - scanLaneOnes }
		if (borrow(0)|borrow(8)|borrow(16)|borrow(24)|borrow(32)|borrow(40)|borrow(48)|borrow(56))&scanLaneBorrow != 0 {
			break
		}
	}
	return count
}

// countEscapeSequences is bytes.Count for the same sequences, of which the last byte is not zero.
func countEscapeSequences(data, sequence []byte) (count int) {
	for index := findEscapeSequence(data, sequence); index >= 0; index = findEscapeSequence(data, sequence) {
		count, data = count+1, data[index+len(sequence):]
	}
	return count
}
