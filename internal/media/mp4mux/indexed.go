package mp4mux

import (
	"io"
	"math"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/media"
)

const (
	// FragmentOverhead is the most by which WritePaddedFragment's output exceeds the frames' data, 16 bytes
	// for each frame and one copy of the parameter sets.
	FragmentOverhead = moofSizeWithoutEntries + 2*boxHeaderSize
	// MaxIndexLength is the most entries that a caller should pass to EncodeIndexedHeader.
	MaxIndexLength = maxSeekPointCount
)

var zeros [32 << 10]byte

// IndexEntry is a position in the fragments of a file.
type IndexEntry struct {
	Time   time.Duration // since media time zero
	Offset int64         // from the first fragment
}

// EncodeIndexedHeader returns everything before the first fragment of a file whose length is known, so
// that a player shows its duration and seeks without reading it. The entries are fragments with a
// keyframe, starting with the first fragment, and then the end of the file.
func EncodeIndexedHeader(parameters *media.Parameters, entries []IndexEntry) []byte {
	const referenceSize = 12
	var references []byte
	for index, next := range entries[1:] {
		ticks := convertToTicks(next.Time) - convertToTicks(entries[index].Time)
		// A duration has 32 bits, which is 13 hours. Empty references carry the rest of a longer gap.
		for size := next.Offset - entries[index].Offset; size > 0 || ticks > 0; size = 0 {
			duration := min(ticks, math.MaxUint32)
			references = appendWords(references, uint32(size), uint32(duration), 0)
			ticks -= duration
		}
	}
	totalTicks := convertToTicks(entries[len(entries)-1].Time)
	return slices.Concat(
		encodeInit(parameters, encodeBox("mehd", encodeWords(boxVersion1, uint32(totalTicks>>32), uint32(totalTicks)))),
		encodeBox("sidx", encodeWords(0, trackID, timescale, 0, 0, uint32(len(references)/referenceSize)), references))
}

// WritePaddedFragment writes exactly size bytes: fragment, which may have no frames, and then a free box.
func WritePaddedFragment(output io.Writer, fragment Fragment, size int64) error {
	var parts [][]byte
	if len(fragment.Frames) > 0 {
		var err error
		if parts, err = encodeFragment(fragment); err != nil {
			return err
		}
	}
	paddingSize := size - int64(MeasureParts(parts))
	parts = append(parts, append(encodeWords(uint32(paddingSize)), "free"...))
	for paddingSize -= boxHeaderSize; paddingSize > 0; paddingSize -= int64(len(zeros)) {
		parts = append(parts, zeros[:min(paddingSize, int64(len(zeros)))])
	}
	return WriteParts(output, parts)
}

// MeasureFragment returns the smallest size for WritePaddedFragment.
func MeasureFragment(fragment Fragment) int64 {
	parts, _ := encodeFragment(fragment) // A fragment without frames has no bytes.
	return int64(MeasureParts(parts)) + boxHeaderSize
}
