package live

import (
	"hash/crc32"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/livefeed"
)

// minFrameInterval separates the frames at a splice, since two owners can give one frame different times.
const minFrameInterval = time.Millisecond

// gopPrefix identifies the frames from a keyframe up to some frame, without an open GOP's leading frames: a
// connection that starts at the keyframe lacks those.
type gopPrefix struct {
	start, presentation        clock.Time
	keyframeChecksum, checksum uint32
}

func (p *gopPrefix) addFrame(frame media.Frame) (isLeading bool) {
	switch {
	case frame.Keyframe:
		checksum := crc32.ChecksumIEEE(frame.Data)
		*p = gopPrefix{frame.Time, frame.GetPresentationTime(), checksum, checksum}
	case frame.GetPresentationTime() < p.presentation:
		return true
	default:
		p.checksum = crc32.Update(p.checksum, crc32.IEEETable, frame.Data)
	}
	return false
}

// splicer joins the connections of a relay into one decodable stream. Each connection starts at its owner's latest
// keyframe, so it takes over after the frames that were already passed on, or else at a new keyframe.
type splicer struct {
	passed, received gopPrefix
	latestTime       clock.Time
	isJoined         bool
	// hasContinued is true once the connection has passed on a frame.
	hasContinued bool
	// timeShift converts the new owner's times to the previous owner's, for the rest of the GOP in which they are joined.
	timeShift time.Duration
}

func (s *splicer) startConnection() {
	s.received, s.isJoined, s.hasContinued = gopPrefix{}, false, false
}

// acceptFrame reports whether frame continues the stream and whether frames are missing before it, and makes its time increase.
func (s *splicer) acceptFrame(frame *media.Frame) (isAccepted, followsGap bool) {
	if isLeading := s.received.addFrame(*frame); isLeading && !s.hasContinued {
		return false, false
	}
	if !s.isJoined {
		isSameGOP := s.received.keyframeChecksum == s.passed.keyframeChecksum &&
			s.received.start.Sub(s.passed.start).Abs() < livefeed.MaxSilence
		if isSameGOP || !frame.Keyframe || frame.Time <= s.latestTime {
			s.isJoined = isSameGOP && s.received.checksum == s.passed.checksum
			s.timeShift = s.latestTime.Sub(frame.Time)
			return false, false
		}
	}
	if frame.Keyframe {
		s.timeShift = 0
	}
	frame.Time = frame.Time.Add(s.timeShift)
	if frame.Time <= s.latestTime {
		frame.Time = s.latestTime.Add(minFrameInterval)
	}
	followsGap = !s.isJoined
	s.passed, s.latestTime, s.isJoined, s.hasContinued = s.received, frame.Time, true, true
	return true, followsGap
}
