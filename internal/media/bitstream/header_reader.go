package bitstream

import "github.com/bluenviron/mediacommon/v2/pkg/bits"

const (
	// referenceFieldsSize covers a slice header up to its references, and maxHeaderSize one with the entry points of 4K.
	referenceFieldsSize = 48
	maxHeaderSize       = 256
)

// headerReader reads the start of a NAL unit without allocating. Its results are meaningless once isInvalid is set.
type headerReader struct {
	data           [maxHeaderSize]byte
	size, position int
	isInvalid      bool
}

func (r *headerReader) load(nalUnit []byte, maxSize int) {
	for index, value := range nalUnit[:min(len(nalUnit), maxSize)] {
		if !isEmulationPrevention(nalUnit, index) {
			r.data[r.size] = value
			r.size++
		}
	}
}

func (r *headerReader) readBits(count int) uint32 {
	if count == 0 {
		return 0
	}
	value, err := bits.ReadBits(r.data[:r.size], &r.position, count)
	r.isInvalid = r.isInvalid || err != nil
	return uint32(value)
}

func (r *headerReader) readGolomb() uint32 {
	value, err := bits.ReadGolombUnsigned(r.data[:r.size], &r.position)
	r.isInvalid = r.isInvalid || err != nil
	return value
}

func (r *headerReader) readFlag() bool { return r.readBits(1) == 1 }

func (r *headerReader) readSignedGolomb() int {
	code := int(r.readGolomb())
	if code%2 == 0 {
		return -code / 2
	}
	return (code + 1) / 2
}

func (r *headerReader) skipBits(count uint32) {
	r.isInvalid = r.isInvalid || int(count) > 8*r.size-r.position
	r.position = min(r.position+int(count), 8*r.size)
}

func (r *headerReader) skipGolombs(count uint32) {
	for ; count > 0 && !r.isInvalid; count-- {
		r.readGolomb()
	}
}
