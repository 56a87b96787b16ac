package capture

import (
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/videolog/segment"
)

const (
	// targetSegmentBytes ends a segment early, so that a bursting camera has small scheduler items.
	targetSegmentBytes = 2 << 20
	// overdueMargin is how long past its duration a segment waits for the frame that would end it.
	overdueMargin        = 250 * time.Millisecond
	defaultFrameInterval = 40 * time.Millisecond
	minFrameInterval     = time.Millisecond
	maxFrameInterval     = time.Second
)

// segmenter cuts one camera's frames into segments. Segments end on a time grid whose phase differs
// between cameras, so cameras that connect together do not write together.
type segmenter struct {
	camera   string
	duration time.Duration
	phase    time.Duration         // a segment ends where capture time plus phase is a multiple of duration
	emit     func(segment.Segment) // called in order, with the mutex held
	// handoverTime is an additional boundary. The video after it is left to a successor.
	handoverTime atomicTime

	mutex         sync.Mutex
	builder       segment.Builder
	parameters    *media.Parameters
	start         clock.Time // of the open segment, or else the end of the last one
	boundary      clock.Time // the first frame at or after it starts the next segment
	openedAt      clock.Time // arrival of the open segment's first frame
	lastFrame     clock.Time
	frameInterval time.Duration
	isContiguous  bool // no frame is missing after lastFrame
}

func newSegmenter(camera string, duration time.Duration, emit func(segment.Segment)) *segmenter {
	phase := time.Duration(segment.ComputeChecksum([]byte(camera)))
	return &segmenter{camera: camera, duration: duration, phase: phase, emit: emit, frameInterval: defaultFrameInterval}
}

// addFrame returns false for a frame that it cannot use: after a discontinuity, video resumes only
// at a keyframe that is later than what is already recorded.
func (s *segmenter) addFrame(frame media.Frame, now clock.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isContiguous {
		frame.Time = max(frame.Time, s.start, s.lastFrame+1)
		// The estimate grows slowly, because a segment that ends too late would hide the gap after it.
		s.frameInterval = min(max(frame.Time.Sub(s.lastFrame), s.frameInterval*3/4, minFrameInterval), s.frameInterval*5/4,
			maxFrameInterval)
	} else {
		if !frame.Keyframe || frame.Time < s.start {
			return false
		}
		s.start, s.isContiguous = frame.Time, true
	}
	if handoverTime := s.handoverTime.load(); handoverTime > s.start {
		s.boundary = min(s.boundary, handoverTime)
	}
	if frame.Time >= s.boundary || s.builder.Size()+len(frame.Data) > targetSegmentBytes ||
		!frame.Parameters.Equal(s.parameters) {
		s.finishSegment(frame.Time)
	}
	if s.builder.Size() == 0 {
		s.boundary = frame.Time.Add(s.duration - (time.Duration(frame.Time)+s.phase)%s.duration)
		s.parameters, s.openedAt = frame.Parameters, now
	}
	s.builder.AddFrame(frame)
	s.lastFrame = frame.Time
	return true
}

// markDiscontinuity ends the open segment because frames are missing after it, and returns the end
// of the video so far.
func (s *segmenter) markDiscontinuity() clock.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.finishSegment(s.lastFrame.Add(s.frameInterval))
	s.isContiguous = false
	return s.start
}

// finishOverdueSegment ends the open segment when the camera has stopped or slowed down.
func (s *segmenter) finishOverdueSegment(now clock.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now.Sub(s.openedAt) > s.duration+overdueMargin {
		s.finishSegment(s.lastFrame.Add(s.frameInterval))
	}
}

// getReceivedUntil returns the end of the accepted video.
func (s *segmenter) getReceivedUntil() clock.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return max(s.start, s.lastFrame)
}

func (s *segmenter) finishSegment(end clock.Time) {
	if s.builder.Size() > 0 {
		s.emit(s.builder.Finish(s.camera, clock.Interval{Start: s.start, End: end}))
		s.start = end
	}
}

// cancelDiscontinuity undoes markDiscontinuity when the next frame follows the last one after all.
func (s *segmenter) cancelDiscontinuity() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isContiguous = true
}
