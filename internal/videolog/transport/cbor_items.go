package transport

import (
	"bytes"
	"math/bits"
	"unsafe"
)

// The major types and head formats of RFC 8949 section 3.
const (
	majorUnsigned byte = 0 << 5
	majorNegative byte = 1 << 5
	majorBytes    byte = 2 << 5
	majorText     byte = 3 << 5
	majorArray    byte = 4 << 5
	majorMap      byte = 5 << 5
	majorSimple   byte = 7 << 5

	simpleTrue = 21
	// A smaller argument is in the head's first byte. This value and the next three announce 1, 2, 4 and 8 bytes.
	firstSizeCode = 24
)

type integer interface {
	~uint8 | ~uint32 | ~uint64 | ~int64
}

func appendHead(output []byte, major byte, argument uint64) []byte {
	if argument < firstSizeCode {
		return append(output, major|byte(argument))
	}
	sizeLog2 := bits.Len(uint(bits.Len64(argument)-1) / 8)
	output = append(output, major|byte(firstSizeCode+sizeLog2))
	for shift := 8<<sizeLog2 - 8; shift >= 0; shift -= 8 {
		output = append(output, byte(argument>>shift))
	}
	return output
}

func appendInteger[T integer](output *[]byte, value T) {
	if value < 0 {
		*output = appendHead(*output, majorNegative, uint64(^value))
	} else {
		*output = appendHead(*output, majorUnsigned, uint64(value))
	}
}

func appendString[T ~string | ~[]byte](output *[]byte, major byte, value T) {
	*output = append(appendHead(*output, major, uint64(len(value))), value...)
}

// mapWriter appends a map of fewer than firstSizeCode pairs.
type mapWriter struct {
	output     []byte
	headOffset int
}

func beginMap(output []byte) mapWriter { return mapWriter{append(output, majorMap), len(output)} }

// addKey returns the output, to which the caller appends the value.
func (w *mapWriter) addKey(key uint64) *[]byte {
	w.output[w.headOffset]++
	w.output = appendHead(w.output, majorUnsigned, key)
	return &w.output
}

// addInteger omits a value of zero.
func addInteger[T integer](w *mapWriter, key uint64, value T) {
	if value != 0 {
		appendInteger(w.addKey(key), value)
	}
}

// takeValue returns *field and clears it.
func takeValue[T any](field *T) (value T) {
	value, *field = *field, value
	return value
}

// hasOnlyZeroBytes implies that *value is the zero value, whatever fields T has.
func hasOnlyZeroBytes[T any](value *T) bool {
	memory := unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
	return bytes.Count(memory, []byte{0}) == len(memory)
}

// itemReader reads items of expected types. After any other item, hasFailed is true and the results are meaningless.
type itemReader struct {
	data      []byte
	hasFailed bool
}

func (r *itemReader) require(condition bool) {
	if !condition {
		r.data, r.hasFailed = nil, true
	}
}

func (r *itemReader) readBytes(count uint64) (read []byte) {
	if r.require(count <= uint64(len(r.data))); !r.hasFailed {
		read, r.data = r.data[:count], r.data[count:]
	}
	return read
}

func (r *itemReader) readHead(major byte) (argument uint64) {
	first := r.readBytes(1)
	if r.require(len(first) == 1 && first[0]^major <= firstSizeCode+3); r.hasFailed {
		return 0
	}
	code := first[0] ^ major
	if code < firstSizeCode {
		return uint64(code)
	}
	for _, next := range r.readBytes(1 << (code - firstSizeCode)) {
		argument = argument<<8 | uint64(next)
	}
	return argument
}

// readString returns a part of the input.
func (r *itemReader) readString(major byte) []byte { return r.readBytes(r.readHead(major)) }

func (r *itemReader) readTrue() bool {
	r.require(bytes.Equal(r.readBytes(1), []byte{majorSimple | simpleTrue}))
	return !r.hasFailed
}

// readInteger fails for a negative value.
func readInteger[T integer](r *itemReader, field *T) {
	argument := r.readHead(majorUnsigned)
	*field = T(argument)
	r.require(*field >= 0 && uint64(*field) == argument)
}

// mapKeys iterates over a map whose keys ascend from 1, which excludes duplicates.
type mapKeys struct{ remainingCount, current uint64 }

func (r *itemReader) beginMap() mapKeys { return mapKeys{remainingCount: r.readHead(majorMap)} }

// readNext reports whether it has read another key. The caller then reads its value.
func (k *mapKeys) readNext(r *itemReader) bool {
	if k.remainingCount == 0 {
		return false
	}
	previous := k.current
	k.remainingCount, k.current = k.remainingCount-1, r.readHead(majorUnsigned)
	r.require(k.current > previous)
	return !r.hasFailed
}
