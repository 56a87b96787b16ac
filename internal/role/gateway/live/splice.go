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

// gopPrefix identifies the frames from a keyframe up to some frame.
type gopPrefix struct {
	start                      clock.Time
	keyframeChecksum, checksum uint32
}

func (p *gopPrefix) addFrame(frame media.Frame) {
	if frame.Keyframe {
		checksum := crc32.ChecksumIEEE(frame.Data)
		*p = gopPrefix{frame.Time, checksum, checksum}
	} else {
		p.checksum = crc32.Update(p.checksum, crc32.IEEETable, frame.Data)
	}
}

// splicer joins the connections of a relay into one decodable stream. Each connection starts at its owner's latest
// keyframe, so it takes over after the frames that were already passed on, or else at a new keyframe.
type splicer struct {
	passed, received gopPrefix
	latestTime       clock.Time
	isJoined         bool
	// timeShift converts the new owner's times to the previous owner's, for the rest of the GOP in which they are joined.
	timeShift time.Duration
}

func (s *splicer) startConnection() { s.received, s.isJoined = gopPrefix{}, false }

// acceptFrame reports whether frame continues the stream, and makes its time increase.
func (s *splicer) acceptFrame(frame *media.Frame) bool {
	s.received.addFrame(*frame)
	if !s.isJoined {
		isSameGOP := s.received.keyframeChecksum == s.passed.keyframeChecksum &&
			s.received.start.Sub(s.passed.start).Abs() < livefeed.MaxSilence
		if isSameGOP || !frame.Keyframe || frame.Time <= s.latestTime {
			s.isJoined = isSameGOP && s.received.checksum == s.passed.checksum
			s.timeShift = s.latestTime.Sub(frame.Time)
			return false
		}
	}
	if frame.Keyframe {
		s.timeShift = 0
	}
	frame.Time = frame.Time.Add(s.timeShift)
	if frame.Time <= s.latestTime {
		frame.Time = s.latestTime.Add(minFrameInterval)
	}
	s.passed, s.latestTime, s.isJoined = s.received, frame.Time, true
	return true
}
