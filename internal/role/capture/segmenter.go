package capture

import (
	"cmp"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/capture/join"
)

const (
	// targetSegmentBytes ends a segment early, so that a bursting camera has small scheduler items.
	targetSegmentBytes = 2 << 20
	// overdueMargin is how long past its duration a segment waits for the frame that would end it.
	overdueMargin        = 250 * time.Millisecond
	defaultFrameInterval = 40 * time.Millisecond
	minFrameInterval     = 100 * time.Microsecond
	maxFrameInterval     = time.Second
)

// receivedFrame is a frame of the main stream.
type receivedFrame struct {
	media.Frame
	timeError, usualInterval time.Duration
	session                  *rtspSession
	isAfterLoss              bool
	// clockStepCount is the number of the clock's steps that Time includes. It changes only after a loss.
	clockStepCount int
}

// segmenter cuts one camera's frames into segments. They end at keyframes when the GOP permits, so that a failed
// node leaves whole GOPs. Within a session, End equals the next Start exactly if no frame is missing.
type segmenter struct {
	camera string
	// maxDuration exceeds --segment-duration a little, so that a GOP of about that length is one segment.
	maxDuration time.Duration
	emit        func(*backlogSegment) // called in order, with the mutex locked

	mutex        sync.Mutex
	builder      segment.Builder
	frames       []join.Frame // of the open segment
	parameters   *media.Parameters
	isUnverified bool
	start        clock.Time // of the open segment, or else the end of the last one
	openedAt     clock.Time // arrival of the open segment's first frame
	// previousChecksum is the CRC32C of the segment that the open one continues.
	previousChecksum optionalChecksum

	session        *rtspSession
	clockStepCount int
	runStart       clock.Time // of the contiguous video; zero while it waits for a keyframe
	lastFrame      join.Frame
	lastKeyframe   clock.Time
	frameInterval  time.Duration
	firstIntervals []time.Duration // between the first three frames
	gopDuration    time.Duration   // of the last complete GOP, or zero
}

func newSegmenter(camera string, duration time.Duration, emit func(*backlogSegment)) *segmenter {
	return &segmenter{
		camera: camera, maxDuration: duration + duration/16, emit: emit, frameInterval: defaultFrameInterval,
	}
}

// addFrame returns the time of the keyframe from which the video is contiguous up to frame. It returns zero for a
// frame that it drops: after a loss, video resumes only at a keyframe.
func (s *segmenter) addFrame(frame receivedFrame, now clock.Time) (runStart clock.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	described := join.DescribeFrame(frame.Frame, frame.timeError)
	if frame.isAfterLoss || frame.session != s.session {
		s.finishSegment(join.Frame{})
		s.runStart = 0
	}
	if frame.IsUnverified && !s.isUnverified && !frame.Keyframe { // The unverified segment includes the jump in time.
		s.finishSegment(join.Frame{})
	}
	switch {
	case s.runStart != 0:
		described.Latest = max(frame.Time, s.start, s.lastFrame.Latest.Add(minFrameInterval))
		s.observeInterval(described)
	case !frame.Keyframe:
		return 0
	default:
		if frame.session == s.session && frame.clockStepCount == s.clockStepCount {
			described.Latest = max(frame.Time, s.start.Add(join.MinGap))
		}
		s.session, s.clockStepCount, s.previousChecksum = frame.session, frame.clockStepCount, optionalChecksum{}
		s.start, s.runStart, s.lastKeyframe = described.Latest, described.Latest, described.Latest
	}
	frame.Time = described.Latest
	if s.endsSegment(frame.Frame) {
		s.finishSegment(described)
	}
	if s.builder.Size() == 0 {
		s.parameters, s.isUnverified, s.openedAt = frame.Parameters, frame.IsUnverified, now
		s.frames = make([]join.Frame, 0, min(s.maxDuration/s.frameInterval+2, 256))
	}
	s.builder.AddFrame(frame.Frame)
	s.lastFrame = described
	described.Earliest -= clock.Time(s.session.lowerBoundGain.Load())
	s.frames = append(s.frames, described)
	return s.runStart
}

// observeInterval takes the frame that follows lastFrame.
func (s *segmenter) observeInterval(next join.Frame) {
	interval := next.Latest.Sub(s.lastFrame.Latest)
	// The estimate grows slowly, because a segment that ends too late would shorten the gap after it.
	s.frameInterval = min(max(interval, s.frameInterval*3/4, minFrameInterval), s.frameInterval*5/4, maxFrameInterval)
	// From defaultFrameInterval it would need 8 frames to reach the interval of a camera with 5 frames/s.
	if len(s.firstIntervals) < 2 {
		if s.firstIntervals = append(s.firstIntervals, interval); len(s.firstIntervals) == 2 {
			s.frameInterval = max(s.frameInterval, min(s.firstIntervals[0], interval, maxFrameInterval))
		}
	}
	if next.KeyframeHash != 0 {
		s.gopDuration, s.lastKeyframe = next.Latest.Sub(s.lastKeyframe), next.Latest
	}
}

func (s *segmenter) endsSegment(frame media.Frame) bool {
	elapsed := frame.Time.Sub(s.start)
	return frame.Keyframe && elapsed+s.gopDuration > s.maxDuration ||
		elapsed >= s.maxDuration || s.gopDuration > s.maxDuration && elapsed >= s.getExpectedDuration() ||
		s.builder.Size()+len(frame.Data) > targetSegmentBytes || !frame.Parameters.Equal(s.parameters) ||
		frame.IsUnverified != s.isUnverified
}

// getExpectedDuration returns the longest multiple or even part of the GOP that is at most maxDuration.
func (s *segmenter) getExpectedDuration() time.Duration {
	if s.gopDuration <= s.maxDuration {
		return s.maxDuration.Truncate(s.gopDuration)
	}
	return s.gopDuration / ((s.gopDuration-1)/s.maxDuration + 1)
}

// predictSegmentEnd returns the capture time of the frame that is expected to end the open segment.
func (s *segmenter) predictSegmentEnd() clock.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.gopDuration == 0 {
		return s.start
	}
	return s.start.Add(s.getExpectedDuration())
}

// finishOpenSegment ends the open segment and returns the end of the video so far. A later frame can still
// continue that video.
func (s *segmenter) finishOpenSegment() clock.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.finishSegment(join.Frame{})
	return s.start
}

// endRun is finishOpenSegment before frames that are dropped, so no later frame continues the video.
func (s *segmenter) endRun() clock.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.finishSegment(join.Frame{})
	s.runStart = 0
	return s.start
}

// finishOverdueSegment ends the open segment when the camera has stopped or slowed down.
func (s *segmenter) finishOverdueSegment(now clock.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now.Sub(s.openedAt) > s.maxDuration+overdueMargin {
		s.finishSegment(join.Frame{})
	}
}

// getReceivedUntil returns the end of the accepted video.
func (s *segmenter) getReceivedUntil() clock.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return max(s.start, s.lastFrame.Latest)
}

// hasCertainlyPassed reports whether the newest frame was captured after t.
func (s *segmenter) hasCertainlyPassed(t clock.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lastFrame.Earliest > t
}

// getTiming returns the time error of the newest frame, and the duration of the last complete GOP or zero.
func (s *segmenter) getTiming() (timeError, gopDuration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lastFrame.Latest.Sub(s.lastFrame.Earliest), s.gopDuration
}

// finishSegment ends the open segment at next, or after the usual interval if next is zero.
func (s *segmenter) finishSegment(next join.Frame) {
	if s.builder.Size() == 0 {
		return
	}
	end := cmp.Or(next.Latest, s.lastFrame.Latest.Add(s.frameInterval))
	finished := s.builder.Finish(s.camera, clock.Interval{Start: s.start, End: end})
	entry := &backlogSegment{
		Header: finished.Header, session: s.session, previousChecksum: s.previousChecksum, frames: s.frames,
		next: next, body: finished.Body, clockStepCount: s.clockStepCount,
	}
	var timeError time.Duration
	for index, frame := range entry.frames {
		timeError = max(timeError, frame.Latest.Sub(entry.getFrame(index).Earliest))
	}
	entry.SetTimeError(timeError)
	s.emit(entry)
	s.start, s.frames, s.previousChecksum = end, nil, optionalChecksum{finished.CRC32C, true}
}
