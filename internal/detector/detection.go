// Package detector defines what the parts of detection share: decoded pictures, detections, and the
// protocol between capture and detect nodes. All per-camera state is on the camera's capture node, which
// decodes, finds motion and tracks. A Detector runs on any detect node and sees sampled frames in batches.
package detector

import (
	"context"
	"image"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

const (
	// MaxFrameSize is the largest analysis frame, in bytes. A larger one is skipped.
	MaxFrameSize = 1 << 20
	// MaxDetections is the number of detections per frame that are tracked.
	MaxDetections = 256
	// SlotDuration is the capture time between two samples of a camera.
	SlotDuration = time.Second / cluster.MaxSamplingFPS
)

// Input is one sampled frame. Its fields are valid only during the call to Detect.
type Input struct {
	Camera  string
	Data    []byte // an encoded Picture, or media.Frame.Data for a method that does not decode
	Zones   []cluster.Zone
	Options cluster.DetectionOptions
}

// Detection is one object in one zone.
type Detection struct {
	Zone       int     `cbor:"Zone"`
	Box        Box     `cbor:"Box"`
	Confidence float64 `cbor:"Confidence"`
	Object     string  `cbor:"Object,omitempty"` // such as "person"
	Class      *int    `cbor:"Class,omitempty"`  // a model's class index
	// Area is the share of the frame that the object covers. Zero means the area of Box.
	Area float64 `cbor:"Area,omitempty"`
	// IsStatic marks an object that the motion detector has found at rest. No other object is merged with it.
	IsStatic bool `cbor:"-"`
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

// PictureDetector is a Detector whose inputs are encoded Pictures.
type PictureDetector interface {
	Detector
	// GetPictureBounds returns the size above which a picture gives no better result.
	GetPictureBounds() image.Point
}

// Sink receives a decoder's output. The decoder accounts for each frame once.
type Sink interface {
	// Emit analyzes a sampled picture, which is valid only during the call. A decoder makes one call at a
	// time, and the call's duration counts toward the camera's share of decoding.
	Emit(captureTime clock.Time, picture Picture)
	// Skip accounts for frames that will not be emitted, with a snake_case reason. It does not block.
	Skip(reason string, frameCount int)
}

// Reasons for which a decoder skips frames.
const (
	// NotSampled frames are between two samples. They do not count as skipped.
	NotSampled            = "not_sampled"
	SkipDecoderFailed     = "decoder_failed"
	SkipDecoderOverloaded = "decoder_overloaded"
	SkipAwaitingKeyframe  = "awaiting_keyframe"
)

// StartsSlot reports whether the frame at captureTime is sampled, given the previous frame's time. A
// slot starts wherever the capture time plus phase is a multiple of SlotDuration.
func StartsSlot(previous, captureTime clock.Time, phase time.Duration) bool {
	// Without this threshold, a 5 fps stream whose frames jitter around a slot boundary would lose some.
	const jitterThreshold = SlotDuration * 95 / 100
	return GetSlot(previous, phase) != GetSlot(captureTime, phase) || captureTime.Sub(previous) >= jitterThreshold
}

// GetSlot returns the index of the sampling slot that contains captureTime.
func GetSlot(captureTime clock.Time, phase time.Duration) int64 {
	return int64(captureTime.Add(phase)) / int64(SlotDuration)
}
