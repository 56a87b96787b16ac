package capture

import (
	"slices"
	"time"

	"github.com/faircam/faircam/internal/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/segment"
)

const (
	// maxSessionOffset bounds how differently two sessions can time the same frame.
	maxSessionOffset = 2 * time.Second
	// maxUnmatchedOverlap is the largest overlap with the tail that is treated as a timing error.
	// Beyond it, frames that match nothing are a separate encoding of recorded video.
	maxUnmatchedOverlap = 200 * time.Millisecond
)

// frameSignature identifies a frame across sessions.
type frameSignature struct {
	time     clock.Time
	size     int
	checksum uint32
}

func computeSignatures(frames []media.Frame) []frameSignature {
	signatures := make([]frameSignature, len(frames))
	for index, frame := range frames {
		// A session may add parameter sets before its first frame, so only the last NAL unit counts.
		var last []byte
		for last = range media.NALUnits(frame.Data) {
			continue
		}
		signatures[index] = frameSignature{frame.Time, len(last), segment.ComputeChecksum(last)}
	}
	return signatures
}

// computeTailInterval returns the part of the log that holds every recorded frame which a session
// could time as new.
func computeTailInterval(logEnd clock.Time) clock.Interval {
	return clock.Interval{Start: logEnd.Add(-maxSessionOffset - maxUnmatchedOverlap), End: logEnd}
}

// splicer joins a session's segments to the end of a camera's log, without a duplicate frame and,
// when the session overlaps the log, without a gap.
type splicer struct {
	logEnd clock.Time
	// tail has the last frames of the log until the join is made. It is empty when they are unknown.
	tail []frameSignature
	// lastRecorded is this session's time for the last frame of tail, once a match has shown it.
	lastRecorded clock.Time
	isJoined     bool
}

// splice consumes source and returns the part of it that follows the log, or false.
func (s *splicer) splice(source segment.Segment) (segment.Segment, bool) {
	if s.isJoined && source.Start >= s.logEnd {
		s.logEnd = source.End
		return source, true
	}
	defer source.Body.Release()
	frames, _ := segment.ParseFrames(source.Body.Bytes) // built by this process or authenticated
	start := s.logEnd
	if !s.isJoined {
		frames, start = s.findContinuation(frames)
	}
	if len(frames) == 0 {
		return segment.Segment{}, false
	}
	var builder segment.Builder
	earliest := start
	for _, frame := range frames {
		frame.Time = max(frame.Time, earliest)
		builder.AddFrame(frame)
		earliest = frame.Time.Add(minFrameInterval)
	}
	*s = splicer{logEnd: max(source.End, earliest), isJoined: true}
	return builder.Finish(source.Camera, clock.Interval{Start: start, End: s.logEnd}), true
}

// findContinuation returns the frames that follow the log, and the start of their segment.
func (s *splicer) findContinuation(frames []media.Frame) ([]media.Frame, clock.Time) {
	var tolerance time.Duration // half a frame interval
	earliest := s.logEnd
	if len(s.tail) > 0 {
		last := s.tail[len(s.tail)-1]
		tolerance = s.logEnd.Sub(last.time) / 2
		earliest = s.logEnd.Add(-maxUnmatchedOverlap)
		if offset, found := findSessionOffset(s.tail, computeSignatures(frames)); found {
			s.lastRecorded = last.time.Add(offset)
		}
	}
	isMatched := s.lastRecorded != 0
	index := slices.IndexFunc(frames, func(frame media.Frame) bool {
		if isMatched {
			return frame.Time > s.lastRecorded.Add(tolerance)
		}
		return frame.Keyframe && frame.Time >= earliest
	})
	if index < 0 {
		return nil, 0
	}
	next, expected := frames[index], s.logEnd
	if isMatched {
		expected = s.lastRecorded.Add(2 * tolerance)
	}
	// A session resumes only at a keyframe, so no frame is missing before any other frame.
	if next.Keyframe && next.Time > expected.Add(tolerance) {
		return frames[index:], max(next.Time, s.logEnd)
	}
	return frames[index:], s.logEnd
}

// findSessionOffset returns how much later the session times a frame than the log does. The two
// sequences must agree wherever they overlap. A static scene can repeat its frames in every GOP, so
// the smallest offset wins.
func findSessionOffset(tail, session []frameSignature) (best time.Duration, found bool) {
	best = maxSessionOffset
	for shift := 1 - len(session); shift < len(tail); shift++ {
		recorded, received := tail[max(shift, 0):], session[max(-shift, 0):]
		count := min(len(recorded), len(received))
		if count == 0 {
			continue
		}
		offset := received[count-1].time.Sub(recorded[count-1].time)
		if offset.Abs() < best.Abs() && slices.EqualFunc(recorded[:count], received[:count], func(a, b frameSignature) bool {
			return a.size == b.size && a.checksum == b.checksum
		}) {
			best, found = offset, true
		}
	}
	return best, found
}
