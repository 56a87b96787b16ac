package mp4mux

import (
	"fmt"
	"io"
	"math"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/bitstream"
)

const (
	syncSampleFlags    = 0x02000000
	nonSyncSampleFlags = 0x01010000
	defaultBaseIsMoof  = 0x020000
	// trunFields selects the data offset and each sample's duration, size, flags and composition offset.
	trunFields = 0xf01
	// parameterSetAllowance is the payload reserved for inserted parameter sets.
	parameterSetAllowance = 4096
)

// Fragment is one HLS media segment or part.
type Fragment struct {
	Sequence uint32
	// Origin is the capture time of media time zero. All fragments of a playlist share it.
	Origin clock.Time
	// End is when the last frame stops showing: the Time of the next fragment's first frame.
	End    clock.Time
	Frames []media.Frame
}

// WriteFragment writes fragment as one moof and one mdat box. Every keyframe carries its parameter
// sets, so the fragment decodes after an initialization section of the same codec at any resolution.
func WriteFragment(output io.Writer, fragment Fragment) error {
	if len(fragment.Frames) == 0 {
		return ErrNoFrames
	}
	if start := fragment.Frames[0].Time; start < fragment.Origin {
		return fmt.Errorf("fragment origin %v is after its first frame at %v: use an earlier origin", fragment.Origin, start)
	}
	size := 0
	for _, frame := range fragment.Frames {
		size += len(frame.Data)
	}
	builder := fragmentBuilder{origin: fragment.Origin}
	defer builder.releasePayload()
	builder.reservePayload(size + parameterSetAllowance)
	for _, frame := range fragment.Frames {
		builder.addFrame(frame, true)
	}
	return builder.flush(output, fragment.Sequence, fragment.End)
}

type sample struct {
	decodeTicks, presentationTicks int64
	payloadOffset                  int
	keyframe                       bool
}

// fragmentBuilder accumulates the samples of one fragment. It is reusable after flush.
type fragmentBuilder struct {
	origin         clock.Time
	minDecodeTicks int64 // keeps decode times distinct when frames are less than a tick apart
	samples        []sample
	payload        []byte
	buffer         *bufferpool.Buffer // backs payload
}

// reservePayload makes room for size more bytes. It grows through the pool, because append would leave
// several times the largest fragment as garbage for each response (journal/noisy-readers.md).
func (b *fragmentBuilder) reservePayload(size int) {
	size += len(b.payload)
	if size > cap(b.payload) {
		larger := bufferpool.Get(max(size, cap(b.payload)*3/2))
		b.payload = append(larger.Bytes[:0], b.payload...)
		b.buffer.Release()
		b.buffer = larger
	}
}

// releasePayload discards the accumulated samples and returns their buffer to the pool.
func (b *fragmentBuilder) releasePayload() {
	b.buffer.Release()
	b.samples, b.payload, b.buffer = nil, nil, nil
}

func (b *fragmentBuilder) getDecodeTicks(captureTime clock.Time) int64 {
	return max(convertToTicks(captureTime.Sub(b.origin)), b.minDecodeTicks)
}

func (b *fragmentBuilder) addFrame(frame media.Frame, includeParameters bool) {
	decodeTicks := b.getDecodeTicks(frame.Time)
	b.minDecodeTicks = decodeTicks + 1
	b.samples = append(b.samples, sample{
		decodeTicks: decodeTicks, presentationTicks: decodeTicks + convertToTicks(frame.PresentationOffset),
		payloadOffset: len(b.payload), keyframe: frame.Keyframe,
	})
	b.reservePayload(len(frame.Data))
	if includeParameters {
		b.payload = bitstream.AppendSelfContained(b.payload, frame)
	} else {
		b.payload = append(b.payload, frame.Data...)
	}
}

// flush writes the accumulated samples, of which there must be at least one. The last lasts until end.
func (b *fragmentBuilder) flush(output io.Writer, sequence uint32, end clock.Time) error {
	const moofSizeWithoutEntries = 88
	entries := b.encodeEntries(end)
	baseTicks := b.samples[0].decodeTicks
	dataOffset := moofSizeWithoutEntries + len(entries) + boxHeaderSize
	header := encodeBox("moof",
		encodeBox("mfhd", encodeWords(0, sequence)),
		encodeBox("traf",
			encodeBox("tfhd", encodeWords(defaultBaseIsMoof, trackID)),
			encodeBox("tfdt", encodeWords(boxVersion1, uint32(baseTicks>>32), uint32(baseTicks))),
			encodeBox("trun", encodeWords(boxVersion1|trunFields, uint32(len(b.samples)), uint32(dataOffset)), entries)))
	header = append(appendWords(header, uint32(boxHeaderSize+len(b.payload))), "mdat"...)
	if _, err := output.Write(header); err != nil {
		return err
	}
	if _, err := output.Write(b.payload); err != nil {
		return err
	}
	b.samples, b.payload = b.samples[:0], b.payload[:0]
	return nil
}

func (b *fragmentBuilder) encodeEntries(end clock.Time) []byte {
	entries := make([]byte, 0, 16*len(b.samples))
	for index, current := range b.samples {
		next := sample{decodeTicks: b.getDecodeTicks(end), payloadOffset: len(b.payload)}
		if index+1 < len(b.samples) {
			next = b.samples[index+1]
		}
		flags := uint32(nonSyncSampleFlags)
		if current.keyframe {
			flags = syncSampleFlags
		}
		entries = appendWords(entries, uint32(min(next.decodeTicks-current.decodeTicks, math.MaxInt32)),
			uint32(next.payloadOffset-current.payloadOffset), flags, uint32(current.presentationTicks-current.decodeTicks))
	}
	return entries
}
