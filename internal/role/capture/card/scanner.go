package card

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/role/capture/join"
)

// Scanner finds an anchor for the video that ends at a stored keyframe, where a hole or a step of the camera's clock separates
// it from earlier stored video. It keeps no frames, so a Dater then needs a second replay.
type Scanner struct {
	stored join.Frame
	window clock.Interval // contains the time of stored on the card

	// first is the first keyframe since the latest hole. These times are on the camera's clock.
	firstHash             uint64
	firstTime, newestTime clock.Time
	anchor                join.Frame
}

// NewScanner takes its times like NewDater.
func NewScanner(stored join.Frame, now, cameraNow clock.Time) *Scanner {
	return &Scanner{stored: stored, window: computeWindow(stored, now, cameraNow)}
}

// GetReplayInterval returns the interval on the camera's clock that has the stored keyframe, and duration before it.
func (s *Scanner) GetReplayInterval(duration time.Duration) clock.Interval {
	return clock.Interval{Start: s.window.Start.Add(-duration), End: s.window.End}
}

// AddFrame is an rtsp.ReplayHandler. It returns ErrEnded when it needs no more frames.
func (s *Scanner) AddFrame(frame media.Frame, followsHole bool) error {
	if frame.Time >= s.window.End {
		return ErrEnded
	} else if followsHole || isJump(frame, s.newestTime) {
		s.firstHash, s.newestTime = 0, frame.Time
	}
	if s.newestTime = max(s.newestTime, frame.Time); !frame.Keyframe {
		return nil
	}
	hash := join.DescribeFrame(frame, 0).KeyframeHash
	if s.firstHash == 0 {
		s.firstHash, s.firstTime = hash, frame.Time
	}
	if hash != s.stored.KeyframeHash || !s.window.Contains(frame.Time) {
		return nil
	} else if s.anchor.KeyframeHash != 0 {
		return ErrAmbiguous
	}
	elapsed := frame.Time.Sub(s.firstTime)
	s.anchor = join.Frame{
		Earliest: s.stored.Earliest.Add(-elapsed - getDrift(elapsed)), Latest: s.stored.Latest.Add(-elapsed + getDrift(elapsed)),
		KeyframeHash: s.firstHash, PresentationOffset: s.stored.PresentationOffset,
	}
	return nil
}

// GetAnchor returns the first keyframe of the contiguous video that has the stored one, which may be that itself.
func (s *Scanner) GetAnchor() (join.Frame, error) {
	if s.anchor.KeyframeHash == 0 {
		return join.Frame{}, ErrNoAnchor
	}
	return s.anchor, nil
}
