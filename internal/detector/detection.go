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
	// GuaranteedInterval is the capture time between two samples that no overload drops.
	GuaranteedInterval = time.Second / cluster.MinSamplingFPS
)

// Input is one sampled frame. Its fields are valid only during the call to Detect.
type Input struct {
	Camera  string
	Data    []byte // an encoded Picture, or media.Frame.Data for a method that does not decode
	Zones   []cluster.Zone
	Options cluster.DetectionOptions
	// IsMosaic marks crops that the capture node has scaled and exposed, and that the model takes as they are.
	IsMosaic bool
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
	// HasChanged marks a model's object in a part of the picture that has just changed.
	HasChanged bool `cbor:"-"`
	// IsUnconfirmed marks a model's object that has appeared without a change, until a second result has it too.
	IsUnconfirmed bool `cbor:"-"`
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
	// GetPictureFormat can change once the detector has seen its model.
	GetPictureFormat() PictureFormat
}

// PictureFormat describes the pictures that a detector takes.
type PictureFormat struct {
	Bounds image.Point // above which a whole picture gives no better result
	// TakesMosaics is true for a model with a variable input size, whose cost falls with that size.
	TakesMosaics bool
	// CPUTime is what a whole picture costs the node, or zero if the model runs elsewhere.
	CPUTime    time.Duration
	ClassCount int // zero if it is unknown
}

// Demand says which samples a Sink needs between the guaranteed ones.
type Demand int

// Demands.
const (
	DemandAll      Demand = iota
	DemandOnChange        // all, back to the last guaranteed sample, once something has changed
	DemandNone
	DemandDenied // none, because the camera has used its share; they count as skipped
)

// Sink receives a decoder's output. The decoder accounts for each frame once. It makes one call with a picture at a time,
// whose duration counts toward the camera's share of decoding. A picture is valid only during the call.
type Sink interface {
	// Emit analyzes a sample. A decoder can emit more samples than the last result demands.
	Emit(captureTime clock.Time, picture Picture, isGuaranteed bool) Demand
	// HasChanged reports whether the samples between the last emitted one and picture can show an intrusion.
	HasChanged(picture Picture) bool
	// Skip accounts for frames that will not be emitted, with a snake_case reason. It does not block.
	Skip(reason string, frameCount int)
}

// Reasons for which a decoder skips frames.
const (
	// NotSampled frames are between two samples. They do not count as skipped.
	NotSampled            = "not_sampled"
	SkipOverload          = "overload" // above the camera's fair share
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
