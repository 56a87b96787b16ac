package simulator

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// Schedule gives the capture time of every frame of a stream: frame n is captured n/FPS seconds
// plus Phase after the Unix epoch. No fault changes it, so the log needs no entry per frame.
type Schedule struct {
	FPS   int           `json:"fps"`
	Phase time.Duration `json:"phase"`
}

// GetCaptureTime returns the capture time of the frame with the given sequence number.
func (s Schedule) GetCaptureTime(sequence uint64) clock.Time {
	fps := uint64(s.FPS)
	return clock.Time(sequence/fps*1e9 + sequence%fps*1e9/fps).Add(s.Phase)
}

// GetNextSequence returns the sequence number of the first frame captured at or after instant. The
// frames of the interval [start, end) are [GetNextSequence(start), GetNextSequence(end)).
func (s Schedule) GetNextSequence(instant clock.Time) uint64 {
	fps, elapsed := uint64(s.FPS), uint64(max(0, instant.Add(-s.Phase)))
	return elapsed/1e9*fps + (elapsed%1e9*fps+1e9-1)/1e9
}
