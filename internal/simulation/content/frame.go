// Package content generates the bytes of simulated frames, and verifies them by regeneration.
//
// A frame consists of these NAL units: the SPS and PPS (keyframes only), the marker SEI, a padding
// SEI, and slices that were encoded in advance. The marker carries every field of Frame, so the
// seed and the marker determine all other bytes.
package content

import (
	"fmt"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/simulation/avc"
	"github.com/faircam/faircam/internal/simulation/marker"
)

const (
	flagBFrames       = 1
	flagSecondChanged = 2

	// BFrameGroupSize is the length of the repeating P, B, B pattern in decode order.
	BFrameGroupSize = 3
)

// Frame describes one frame completely.
type Frame struct {
	CameraHash  uint64
	Substream   bool
	Sequence    uint64
	CaptureTime clock.Time
	Format      Format
	// Size is the target length in bytes, below 16 MiB. A picture that exceeds it gets no padding.
	Size int
	// GOPIndex is the number of frames since the keyframe, in decode order.
	GOPIndex int
	// Figure is the figure shown, and PreviousFigure that of the previous reference frame.
	Figure         int
	PreviousFigure int
	// SecondChanged is true if the previous reference frame was captured in an earlier second.
	SecondChanged bool
}

func (f *Frame) getSliceType() avc.SliceType {
	switch {
	case f.GOPIndex == 0:
		return avc.SliceIDR
	case f.Format.BFrames && f.GOPIndex%BFrameGroupSize != 1:
		return avc.SliceB
	}
	return avc.SliceP
}

// GetReferenceDistance returns how many frames before a P-frame its reference was decoded.
func (f *Frame) GetReferenceDistance() int {
	if f.Format.BFrames {
		return min(f.GOPIndex, BFrameGroupSize)
	}
	return 1
}

// GetReorderOffset returns the frame's index in presentation order minus that in decode order.
func (f *Frame) GetReorderOffset() int {
	switch sliceType := f.getSliceType(); {
	case sliceType == avc.SliceB:
		return -1
	case sliceType == avc.SliceP && f.Format.BFrames:
		return BFrameGroupSize - 1
	}
	return 0
}

func (f *Frame) getCounters() avc.Counters {
	counters := avc.Counters{
		FrameNumber: f.GOPIndex, OrderCount: 2 * (f.GOPIndex + f.GetReorderOffset()), IDRParity: int(f.Sequence % 2),
	}
	if f.Format.BFrames && f.GOPIndex > 0 {
		counters.FrameNumber = 1 + (f.GOPIndex+1)/BFrameGroupSize // the number of earlier reference frames
	}
	return counters
}

func (f *Frame) buildMarker(box [4]float64) marker.Marker {
	var flags byte
	if f.Format.BFrames {
		flags |= flagBFrames
	}
	if f.SecondChanged {
		flags |= flagSecondChanged
	}
	return marker.Marker{
		CameraHash: f.CameraHash, Substream: f.Substream, Sequence: f.Sequence, CaptureTime: f.CaptureTime,
		Keyframe: f.GOPIndex == 0, Intrusion: f.Figure != 0, Box: box,
		Recipe: [marker.RecipeSize]byte{
			flags, byte(f.Format.Height / 90), byte(f.Figure), byte(f.Format.SliceCount), byte(f.PreviousFigure),
			byte(f.Size), byte(f.Size >> 8), byte(f.Size >> 16), byte(f.GOPIndex), byte(f.GOPIndex >> 8),
		},
	}
}

func decodeFrame(source marker.Marker) (Frame, error) {
	recipe := source.Recipe
	frame := Frame{
		CameraHash: source.CameraHash, Substream: source.Substream, Sequence: source.Sequence,
		CaptureTime:    source.CaptureTime,
		Format:         Format{Height: int(recipe[1]) * 90, SliceCount: int(recipe[3]), BFrames: recipe[0]&flagBFrames != 0},
		Size:           int(recipe[5]) | int(recipe[6])<<8 | int(recipe[7])<<16,
		GOPIndex:       int(recipe[8]) | int(recipe[9])<<8,
		Figure:         int(recipe[2]),
		PreviousFigure: int(recipe[4]),
		SecondChanged:  recipe[0]&flagSecondChanged != 0,
	}
	if quantizers[frame.Format.Height] == 0 || frame.Format.SliceCount == 0 ||
		max(frame.Figure, frame.PreviousFigure) > FigureCount {
		return Frame{}, fmt.Errorf("frame %d has the invalid recipe %x", source.Sequence, recipe)
	}
	return frame, nil
}
