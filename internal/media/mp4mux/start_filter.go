package mp4mux

import (
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
)

// StartFilter rejects the frames that a decoder cannot decode when it has seen no earlier video: those
// before the first keyframe, and that keyframe's leading frames in an open GOP. The zero value is a new start.
type StartFilter struct {
	hasKeyframe bool
	// leadingUntil is the first keyframe's presentation time, until a later frame has passed.
	leadingUntil clock.Time
}

// NewOpenFilter returns the filter of a decoder that has all earlier frames.
func NewOpenFilter() StartFilter { return StartFilter{hasKeyframe: true} }

// RejectFrame must be called once for each frame, in decode order.
func (f *StartFilter) RejectFrame(frame media.Frame) bool {
	switch {
	case !f.hasKeyframe:
		f.hasKeyframe, f.leadingUntil = frame.Keyframe, frame.GetPresentationTime()
		return !frame.Keyframe
	case !frame.Keyframe && frame.GetPresentationTime() < f.leadingUntil:
		return true
	default:
		f.leadingUntil = 0
		return false
	}
}

// HasKeyframe reports whether decoding has started.
func (f *StartFilter) HasKeyframe() bool { return f.hasKeyframe }
