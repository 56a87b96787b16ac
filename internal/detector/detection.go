// Package detector defines the two halves of a detection method and the protocol between them.
// A Decoder runs on the camera's capture node, sees every compressed frame and holds all per-camera
// state. A Detector runs on any detect node, sees sampled frames in batches and holds none.
package detector

import (
	"context"
	"log/slog"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
)

const (
	// MaxFrameSize is the largest analysis frame, in bytes. A larger one is skipped.
	MaxFrameSize = 1 << 20
	// MaxDetections is the number of detections per frame that reach the capture node.
	MaxDetections = 64
)

// Input is one sampled frame. Its fields are valid only during the call to Detect.
type Input struct {
	Camera  string
	Data    []byte // what the Decoder emitted, or media.Frame.Data for a method without a Decoder
	Zones   []cluster.Zone
	Options cluster.DetectionOptions
}

// Detection is one object inside one zone. The capture node applies dwell time and disarming.
type Detection struct {
	Zone       int        `cbor:"Zone"`
	Box        [4]float64 `cbor:"Box"` // x, y, width and height in 0..1
	Confidence float64    `cbor:"Confidence"`
}

// Result is the outcome for one Input. A frame with Err set counts as skipped, never as empty, and
// the error's text becomes the lane's status message.
type Result struct {
	Detections []Detection
	Err        error
}

// Detector analyzes batches. All workers of a detect node call it concurrently.
type Detector interface {
	// Detect returns one Result per input, in order. It must return when ctx ends.
	Detect(ctx context.Context, inputs []Input) []Result
}

// Decoder turns one camera's compressed frames into analysis frames.
type Decoder interface {
	// Decode takes the next frame without blocking; frame.Data is valid only during the call. The
	// decoder reports each frame once to its Sink, from any goroutine, by Emit or Skip.
	Decode(frame media.Frame)
	// GetError returns why frames are not being decoded and what to do, or nil. It does not block.
	GetError() error
	// EncodeSnapshot returns a JPEG for an alert. captureTime and data are those of an earlier Emit.
	// It runs concurrently with the other methods, and may be called after Close.
	EncodeSnapshot(captureTime clock.Time, data []byte) ([]byte, error)
	// Close stops the decoder and waits for it. A concurrent or later Decode must be harmless.
	Close()
}

// Sink receives a Decoder's output. Its methods never block.
type Sink interface {
	// Emit offers one analysis frame for sampling. It copies data.
	Emit(captureTime clock.Time, data []byte)
	// Skip accounts for frames that will not be emitted, with a snake_case reason.
	Skip(reason string, frameCount int)
}

// NotSampled is the Skip reason for frames that a Decoder omits on purpose because the stream is
// faster than the sampling rate. They do not count as skipped.
const NotSampled = "not_sampled"

// DecoderOptions configures a Decoder. The lane replaces its decoder when the camera's detector,
// zones or detection options change.
type DecoderOptions struct {
	Camera cluster.Camera
	Logger *slog.Logger
	Sink   Sink
	// SamplingPhase places the lane's sampling slots: one starts wherever the capture time plus
	// SamplingPhase is a multiple of 200 ms, and its first frame is sampled.
	SamplingPhase time.Duration
}

// NewDecoderFunc creates a Decoder without blocking. Failures are reported by GetError.
type NewDecoderFunc func(DecoderOptions) Decoder
