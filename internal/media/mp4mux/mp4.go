package mp4mux

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/bitstream"
)

const (
	maxFragmentSize      = 1 << 20 // exceeded by at most one frame
	maxFragmentSamples   = 1024
	maxFragmentDuration  = 10 * time.Second
	defaultFrameInterval = 40 * time.Millisecond
)

var (
	// ErrNoFrames means that there was no decodable frame, and that nothing was written.
	ErrNoFrames = errors.New("no decodable video frames")
	// ErrCodecChanged means that a frame's codec differs from the file's. The file is valid after Close.
	ErrCodecChanged = errors.New("an MP4 track cannot change codec")
)

// MP4Writer streams frames as one fragmented MP4 file in constant memory. Media time is capture time
// minus that of the first frame, so the last frame before a gap shows until the gap ends.
type MP4Writer struct {
	output            countingWriter
	builder           fragmentBuilder
	index             seekIndex
	sequence          uint32
	parameters        *media.Parameters // of the initialization section; nil before the first keyframe
	parametersChanged bool
	filter            StartFilter
	followsGap        bool // the next frame
	previousTime      clock.Time
	frameInterval     time.Duration
}

// NewMP4Writer returns a writer that writes nothing to output before the first keyframe.
func NewMP4Writer(output io.Writer) *MP4Writer {
	return &MP4Writer{output: countingWriter{output: output}, frameInterval: defaultFrameInterval}
}

// WriteFrame is BorrowFrame with a copy of the frame's data.
func (w *MP4Writer) WriteFrame(frame media.Frame) error {
	defer w.copyLastSample()
	return w.BorrowFrame(frame)
}

func (w *MP4Writer) copyLastSample() {
	if count := len(w.builder.samples); count > 0 {
		w.builder.samples[count-1].copyData()
	}
}

// MarkGap says that video is missing before the next frame, which is a keyframe.
func (w *MP4Writer) MarkGap() { w.followsGap = w.parameters != nil }

// ReturnFrames ends the writer's use of borrowed frames. It writes all but the last, whose duration is
// still unknown, and copies that one.
func (w *MP4Writer) ReturnFrames() error {
	w.copyLastSample()
	if len(w.builder.samples) < 2 {
		return nil
	}
	last := w.builder.removeLastSample()
	defer w.builder.addSample(last)
	return w.flushFragment(last.decodeTicks)
}

// BorrowFrame adds the next frame in decode order. Its data must stay unchanged until ReturnFrames. It skips
// the frames that depend on video before the first keyframe.
func (w *MP4Writer) BorrowFrame(frame media.Frame) error {
	if w.filter.RejectFrame(frame) {
		w.previousTime = frame.Time
		return nil
	}
	if w.parameters == nil {
		return w.startFile(frame)
	}
	if frame.Parameters.Codec != w.parameters.Codec {
		return fmt.Errorf("%w: the camera switched from %v to %v at %v; export from that time separately",
			ErrCodecChanged, w.parameters.Codec, frame.Parameters.Codec, frame.Time)
	}
	interval := frame.Time.Sub(w.previousTime)
	if frame.Keyframe || w.isFragmentFull(frame.Time) {
		if err := w.flushFragment(w.builder.getDecodeTicks(frame.Time)); err != nil {
			return err
		}
	}
	w.parametersChanged = w.parametersChanged || frame.Keyframe && !frame.Parameters.Equal(w.parameters)
	w.builder.addFrame(frame, w.parametersChanged)
	if frame.Keyframe && w.followsGap {
		w.copyLastSample()
		MarkBrokenLink(frame.Parameters.Codec, w.builder.samples[0].data)
	}
	w.previousTime, w.frameInterval, w.followsGap = frame.Time, min(interval, time.Second), false
	return nil
}

// Close writes the remaining frames and the seek index. It does not close the underlying writer.
func (w *MP4Writer) Close() error {
	if w.parameters == nil {
		return ErrNoFrames
	}
	if len(w.builder.samples) == 0 {
		return nil
	}
	if err := w.flushFragment(w.builder.getDecodeTicks(w.previousTime.Add(w.frameInterval))); err != nil {
		return err
	}
	_, err := w.output.Write(w.index.encode())
	return err
}

// Release returns the writer's buffers to the pool, after Close or instead of it.
func (w *MP4Writer) Release() { w.builder.discardSamples() }

func (w *MP4Writer) startFile(frame media.Frame) error {
	w.parameters, w.builder.origin, w.previousTime = frame.Parameters, frame.Time, frame.Time
	w.builder.addFrame(frame, false)
	return WriteInit(&w.output, frame.Parameters)
}

func (w *MP4Writer) isFragmentFull(next clock.Time) bool {
	return w.builder.payloadSize >= maxFragmentSize || len(w.builder.samples) >= maxFragmentSamples ||
		w.builder.getDecodeTicks(next)-w.builder.samples[0].decodeTicks >= convertToTicks(maxFragmentDuration)
}

func (w *MP4Writer) flushFragment(endTicks int64) error {
	if first := w.builder.samples[0]; first.keyframe {
		w.index.addPoint(seekPoint{presentationTicks: first.presentationTicks, fileOffset: w.output.byteCount})
	}
	w.sequence++
	return w.builder.flush(&w.output, w.sequence, endTicks)
}

// MarkBrokenLink relabels an H.265 CRA picture after a gap as BLA, the standard's type for a splice point.
// Otherwise a decoder derives its picture order count from the frames before the gap.
func MarkBrokenLink(codec media.Codec, data []byte) {
	const typeBLA = 16
	for nalUnit := range media.NALUnits(data) {
		if bitstream.GetKind(codec, nalUnit[0]) == bitstream.KindOpenGOPSlice {
			nalUnit[0] = nalUnit[0]&1 | typeBLA<<1
		}
	}
}

type countingWriter struct {
	output    io.Writer
	byteCount int64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	count, err := w.output.Write(data)
	w.byteCount += int64(count)
	return count, err
}
