package capture

import (
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/videolog/framematch"
	"github.com/faircam/faircam/internal/videolog/segment"
)

const (
	// maxUnmatchedOverlap is the largest overlap with the tail that is treated as a timing error.
	// Beyond it, frames that match nothing are a separate encoding of recorded video.
	maxUnmatchedOverlap = 200 * time.Millisecond
)

// computeTailInterval returns the part of the log that holds every recorded frame which a session
// could time as new.
func computeTailInterval(logEnd clock.Time) clock.Interval {
	return clock.Interval{Start: logEnd.Add(-framematch.MaxSessionOffset - maxUnmatchedOverlap), End: logEnd}
}

// splicer joins a session's segments to the end of a camera's log, without a duplicate frame and,
// when the session overlaps the log, without a gap.
type splicer struct {
	logEnd clock.Time
	// isOwnLogEnd is set if this pipeline wrote the log's last segment. Its next one then needs no common frame.
	isOwnLogEnd bool
	// tail has the last frames of the log until the join is made. It is empty when they are unknown.
	tail []framematch.Signature
	// lastRecorded is this session's time for the last frame of tail, once a match has shown it.
	lastRecorded clock.Time
	// hasLastRecorded is set if the session has that frame itself. Otherwise lastRecorded is an estimate.
	hasLastRecorded bool
	isJoined        bool

	// readHistory, unless nil, returns a longer tail. It is called at most once.
	readHistory func() []framematch.Signature
	history     []framematch.Signature
	received    []framematch.Signature // the session's last framematch.SearchDuration
}

// splice consumes source and returns the part of it that follows the log, or false.
func (s *splicer) splice(source segment.Segment) (segment.Segment, bool) {
	if s.isJoined && source.Start >= s.logEnd || s.isOwnLogEnd && source.Start == s.logEnd {
		*s = splicer{logEnd: source.End, isJoined: true}
		return source, true
	}
	defer source.Body.Release()
	frames, _ := segment.ParseFrames(source.Body.Bytes) // built by this process or authenticated
	start := s.logEnd
	if !s.isJoined {
		frames, start = s.findContinuation(frames, source.End.Sub(source.Start)/time.Duration(2*len(frames)))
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

// findContinuation returns the frames that follow the log, and the start of their segment. tolerance
// is half of their frame interval.
func (s *splicer) findContinuation(frames []media.Frame, tolerance time.Duration) ([]media.Frame, clock.Time) {
	earliest := s.logEnd.Add(-tolerance)
	if len(s.tail) > 0 {
		tolerance = s.logEnd.Sub(s.tail[len(s.tail)-1].Time) / 2
		earliest = s.logEnd.Add(-maxUnmatchedOverlap)
	}
	isNew := func(frame media.Frame) bool {
		switch {
		case s.hasLastRecorded:
			return frame.Time > s.lastRecorded
		case s.lastRecorded != 0:
			return frame.Keyframe && frame.Time > s.lastRecorded.Add(tolerance)
		default:
			return frame.Keyframe && frame.Time >= earliest
		}
	}
	if len(s.tail) > 0 {
		s.matchFrames(frames, isNew)
	}
	index := slices.IndexFunc(frames, isNew)
	if index < 0 {
		return nil, 0
	}
	next, expected := frames[index], s.logEnd
	if s.lastRecorded != 0 {
		expected = s.lastRecorded.Add(2 * tolerance)
	}
	// A session resumes only at a keyframe that starts a segment, so no frame is missing before another.
	if next.Keyframe && (index == 0 || !s.hasLastRecorded) && next.Time > expected.Add(tolerance) {
		return frames[index:], max(next.Time, s.logEnd.Add(tolerance))
	}
	return frames[index:], s.logEnd
}

// matchFrames compares frames with the tail, and with the history before isNew accepts one by its time alone.
func (s *splicer) matchFrames(frames []media.Frame, isNew func(media.Frame) bool) {
	session, searchStart := framematch.ComputeSignatures(frames), frames[0].Time.Add(-framematch.SearchDuration)
	s.received = append(slices.DeleteFunc(s.received, func(old framematch.Signature) bool {
		return old.Time < searchStart
	}), session...)
	s.locateLastRecorded(session)
	mayReachLogEnd := slices.ContainsFunc(frames, isNew) ||
		slices.ContainsFunc(session, s.tail[len(s.tail)-1].HasSameContent)
	if mayReachLogEnd && !s.hasLastRecorded && s.readHistory != nil {
		s.history, s.readHistory = s.readHistory(), nil
		s.locateLastRecorded(session)
	}
}

// locateLastRecorded updates lastRecorded. The offset between the session and the log can change, so a
// later match replaces an estimate from earlier frames.
func (s *splicer) locateLastRecorded(session []framematch.Signature) {
	last := s.tail[len(s.tail)-1]
	if common := framematch.FindCommonFrames(s.history, s.received); len(common) > 0 && !s.hasLastRecorded {
		s.lastRecorded = last.Time.Add(common[len(common)-1].GetOffset())
	} else if offset, found := framematch.FindSessionOffset(s.tail, session); found && s.lastRecorded == 0 {
		s.lastRecorded = last.Time.Add(offset)
	}
	last.Time = s.lastRecorded
	if last.Time != 0 {
		if offset, found := framematch.FindSessionOffset([]framematch.Signature{last}, session); found {
			s.lastRecorded, s.hasLastRecorded = last.Time.Add(offset), true
		}
	}
}
