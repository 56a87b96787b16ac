package capture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/faircam/faircam/internal/videolog/segment"
)

// recordLoopedSession is recordSession for a source that repeats a clip of clipLength frames.
func recordLoopedSession(first, end, clipLength int) (segments []segment.Segment) {
	s := newSegmenter("camera", time.Second, func(finished segment.Segment) { segments = append(segments, finished) })
	for index := first; index < end; index++ {
		frame := newTestFrame(index, 0)
		frame.Data = newTestFrame(index%clipLength, 0).Data
		s.addFrame(frame, 0)
	}
	s.markDiscontinuity()
	return segments
}

// A new camera or a read timeout leaves a history with less than two repetitions of the clip.
func TestLoopedVideoWithAShortHistoryDoesNotHideAGap(t *testing.T) {
	const clipLength, gapLength, sessionLength = 250, 75, 500
	for logLength := clipLength + testGOPLength; logLength <= 2*clipLength; logLength += testGOPLength {
		first := logLength + gapLength
		log, _ := spliceWithHistory(recordLoopedSession(0, logLength, clipLength),
			recordLoopedSession(first, first+sessionLength, clipLength))
		indexes, gapCount := readLog(t, log)
		assert.Equal(t, []int{logLength + sessionLength, 1}, []int{len(indexes), gapCount},
			"frame and gap counts after a log of %d frames", logLength)
	}
}
