package bitstream

import (
	"bytes"

	"github.com/faircam/faircam/internal/media"
)

const trailingBits = 0x80

var (
	startCode           = []byte{0, 0, 1}
	emulationPrevention = []byte{0, 0, 3}
)

// CutStartCode returns data without the Annex B start code at its beginning, and whether it had one.
func CutStartCode(data []byte) ([]byte, bool) {
	rest := bytes.TrimLeft(data, "\x00")
	if len(data)-len(rest) < 2 || len(rest) == 0 || rest[0] != 1 {
		return data, false
	}
	return rest[1:], true
}

// CutNALUnit splits data, which begins with a NAL unit, at the start code of the next one. rest is nil without one.
// Some cameras do not escape their SEI payloads, so a start code within the declared size of one separates nothing.
func CutNALUnit(codec media.Codec, data []byte) (nalUnit, rest []byte) {
	offset := 0
	if GetKind(codec, data[0]) == KindSEI {
		offset = findSEIEnd(codec, data)
	}
	index := findEscapeSequence(data[offset:], startCode)
	if end := offset + index; index >= 0 {
		if rest = data[end+len(startCode):]; mayFollow(codec, data, rest) {
			return bytes.TrimRight(data[:end], "\x00"), rest
		}
	}
	return data, nil
}

// mayFollow keeps an accidental start code from splitting a slice, after which a frame has only more slices of its type
// and units that end at a byte boundary.
func mayFollow(codec media.Codec, nalUnit, rest []byte) bool {
	rest = bytes.TrimRight(rest, "\x00")
	if !GetKind(codec, nalUnit[0]).IsSlice() {
		return len(rest) > 0
	}
	return len(rest) > GetHeaderSize(codec) && (rest[0] == nalUnit[0] || rest[len(rest)-1] == trailingBits)
}

// findSEIEnd returns the offset after the messages of the SEI unit at the start of data, or zero if their sizes do not
// lead to its end.
func findSEIEnd(codec media.Codec, data []byte) int {
	offset := GetHeaderSize(codec)
	readValue := func() (sum int) {
		for value := byte(0xff); value == 0xff && offset < len(data); offset++ {
			value = data[offset]
			sum += int(value)
		}
		return sum
	}
	for offset < len(data) {
		if _, isStart := CutStartCode(data[offset:]); isStart || data[offset] == trailingBits {
			return offset
		}
		readValue() // payloadType
		size := readValue()
		for size > 0 && offset < len(data) {
			// size excludes the emulation prevention bytes, whose two zeros can precede offset.
			end := min(offset+size, len(data))
			size += countEscapeSequences(data[offset-2:end], emulationPrevention) - (end - offset)
			offset = end
		}
		if size > 0 {
			return 0
		}
	}
	return min(offset, len(data))
}

func isEmulationPrevention(data []byte, index int) bool {
	return index >= 2 && data[index] == 3 && data[index-1] == 0 && data[index-2] == 0
}
