package bitstream

import "github.com/bluenviron/mediacommon/v2/pkg/bits"

// maxHeaderSize covers a slice header up to its references.
const maxHeaderSize = 48

// headerReader reads the start of a NAL unit without allocating. Its results are meaningless once isInvalid is set.
type headerReader struct {
	data           [maxHeaderSize]byte
	size, position int
	isInvalid      bool
}

func (r *headerReader) load(nalUnit []byte) {
	for index, value := range nalUnit[:min(len(nalUnit), maxHeaderSize)] {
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

func (r *headerReader) skipGolombs(count uint32) {
	for ; count > 0 && !r.isInvalid; count-- {
		r.readGolomb()
	}
}
