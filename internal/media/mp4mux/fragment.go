package mp4mux

import (
	"fmt"
	"io"
	"math"
	"slices"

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
	trunFields             = 0xf01
	moofSizeWithoutEntries = 88
)

// Fragment is one HLS media segment or part.
type Fragment struct {
	Sequence uint32
	// Origin is the capture time of media time zero. All fragments of a playlist share it.
	Origin clock.Time
	// End is when the last frame stops showing: the Time of the next fragment's first frame.
	End    clock.Time
	Frames []media.Frame
	// FollowsGap says that video is missing between the previous fragment and the first frame, a keyframe.
	FollowsGap bool
}

// WriteFragment writes fragment as one moof and one mdat box. The first keyframe carries its parameter
// sets, so the fragment decodes after an initialization section of the same codec at any resolution.
func WriteFragment(output io.Writer, fragment Fragment) error {
	parts, err := encodeFragment(fragment)
	if err != nil {
		return err
	}
	return WriteParts(output, parts)
}

// encodeFragment returns parts that refer to the frames' data.
func encodeFragment(fragment Fragment) (parts [][]byte, err error) {
	if len(fragment.Frames) == 0 {
		return nil, ErrNoFrames
	}
	if start := fragment.Frames[0].Time; start < fragment.Origin {
		return nil, fmt.Errorf("fragment origin %v is after its first frame at %v: use an earlier origin",
			fragment.Origin, start)
	}
	builder := fragmentBuilder{origin: fragment.Origin, samples: make([]sample, 0, len(fragment.Frames))}
	hasParameters := false
	for index, frame := range fragment.Frames {
		builder.addFrame(frame, !hasParameters)
		hasParameters = hasParameters || frame.Keyframe
		if first := &builder.samples[0]; index == 0 && fragment.FollowsGap && frame.Keyframe &&
			frame.Parameters.Codec == media.H265 {
			first.data = slices.Clone(first.data)
			MarkBrokenLink(frame.Parameters.Codec, first.data)
		}
	}
	return builder.encodeParts(fragment.Sequence, builder.getDecodeTicks(fragment.End)), nil
}

type sample struct {
	decodeTicks, presentationTicks int64
	keyframe                       bool
	// head precedes data, and holds inserted parameter sets.
	head []byte
	// data is in buffer, or is the caller's frame data when buffer is nil.
	data   []byte
	buffer *bufferpool.Buffer
}

func (s *sample) getSize() int { return len(s.head) + len(s.data) }

// copyData makes the sample independent of the caller's frame.
func (s *sample) copyData() {
	if s.buffer == nil {
		s.buffer = bufferpool.Copy(s.data)
		s.data = s.buffer.Bytes
	}
}

// fragmentBuilder accumulates the samples of one fragment. It is reusable after flush.
type fragmentBuilder struct {
	origin         clock.Time
	minDecodeTicks int64 // keeps decode times distinct when frames are less than a tick apart
	samples        []sample
	payloadSize    int
}

// discardSamples returns the samples' buffers to the pool.
func (b *fragmentBuilder) discardSamples() {
	for _, discarded := range b.samples {
		discarded.buffer.Release()
	}
	clear(b.samples)
	b.samples, b.payloadSize = b.samples[:0], 0
}

func (b *fragmentBuilder) getDecodeTicks(captureTime clock.Time) int64 {
	return max(convertToTicks(captureTime.Sub(b.origin)), b.minDecodeTicks)
}

func (b *fragmentBuilder) addFrame(frame media.Frame, includeParameters bool) {
	decodeTicks := b.getDecodeTicks(frame.Time)
	b.minDecodeTicks = decodeTicks + 1
	added := sample{
		decodeTicks: decodeTicks, presentationTicks: decodeTicks + convertToTicks(frame.PresentationOffset),
		keyframe: frame.Keyframe, data: frame.Data,
	}
	if includeParameters {
		added.head, added.data = bitstream.SplitSelfContained(frame)
	}
	b.addSample(added)
}

func (b *fragmentBuilder) addSample(added sample) {
	b.samples, b.payloadSize = append(b.samples, added), b.payloadSize+added.getSize()
}

func (b *fragmentBuilder) removeLastSample() sample {
	last := b.samples[len(b.samples)-1]
	b.samples, b.payloadSize = b.samples[:len(b.samples)-1], b.payloadSize-last.getSize()
	return last
}

// flush writes the accumulated samples, of which there must be at least one. The last lasts until endTicks.
func (b *fragmentBuilder) flush(output io.Writer, sequence uint32, endTicks int64) error {
	defer b.discardSamples()
	return WriteParts(output, b.encodeParts(sequence, endTicks))
}

func (b *fragmentBuilder) encodeParts(sequence uint32, endTicks int64) [][]byte {
	entries := b.encodeEntries(endTicks)
	baseTicks := b.samples[0].decodeTicks
	dataOffset := moofSizeWithoutEntries + len(entries) + boxHeaderSize
	header := encodeBox("moof",
		encodeBox("mfhd", encodeWords(0, sequence)),
		encodeBox("traf",
			encodeBox("tfhd", encodeWords(defaultBaseIsMoof, trackID)),
			encodeBox("tfdt", encodeWords(boxVersion1, uint32(baseTicks>>32), uint32(baseTicks))),
			encodeBox("trun", encodeWords(boxVersion1|trunFields, uint32(len(b.samples)), uint32(dataOffset)), entries)))
	header = append(appendWords(header, uint32(boxHeaderSize+b.payloadSize)), "mdat"...)
	const otherPartCount = 4 // header, one sample's head and padding
	parts := append(make([][]byte, 0, len(b.samples)+otherPartCount), header)
	for _, current := range b.samples {
		if len(current.head) > 0 {
			parts = append(parts, current.head)
		}
		parts = append(parts, current.data)
	}
	return parts
}

func (b *fragmentBuilder) encodeEntries(endTicks int64) []byte {
	entries := make([]byte, 0, 16*len(b.samples))
	for index, current := range b.samples {
		next := sample{decodeTicks: endTicks}
		if index+1 < len(b.samples) {
			next = b.samples[index+1]
		}
		flags := uint32(nonSyncSampleFlags)
		if current.keyframe {
			flags = syncSampleFlags
		}
		entries = appendWords(entries, uint32(min(next.decodeTicks-current.decodeTicks, math.MaxInt32)),
			uint32(current.getSize()), flags, uint32(current.presentationTicks-current.decodeTicks))
	}
	return entries
}
