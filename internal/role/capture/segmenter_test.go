package capture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/videolog/segment"
)

func TestSegmentsAreCutByTimeNotByKeyframes(t *testing.T) {
	segments := recordSession(0, 250, 0)
	for _, s := range segments[1 : len(segments)-1] {
		require.Equal(t, time.Second, s.End.Sub(s.Start))
		require.NotEqual(t, s.Start, s.FirstKeyframe)
	}
}

func TestOnlyLostFramesMakeAGap(t *testing.T) {
	var log []segment.Segment
	s := newSegmenter("camera", time.Second, func(finished segment.Segment) { log = append(log, finished) })
	s.addFrame(newTestFrame(0, 0), testOrigin)
	s.finishOverdueSegment(testOrigin.Add(2 * time.Second))
	require.Len(t, log, 1)

	require.True(t, s.addFrame(newTestFrame(1, -10*time.Millisecond), 0), "a delayed frame continues the video")
	resized := newTestFrame(2, 0)
	resized.Parameters = &media.Parameters{Codec: media.H264, SPS: []byte{0x67, 1}}
	s.addFrame(resized, 0)
	require.Len(t, log, 2, "a parameter change starts a segment")

	s.markDiscontinuity()
	require.False(t, s.addFrame(newTestFrame(0, 0), 0), "a resent keyframe")
	require.False(t, s.addFrame(newTestFrame(24, 0), 0), "a frame without its reference")
	require.True(t, s.addFrame(newTestFrame(25, 0), 0))
	s.markDiscontinuity()
	indexes, gapCount := readLog(t, log)
	require.Equal(t, []int{0, 1, 2, 25}, indexes)
	require.Equal(t, 1, gapCount)
}

func TestTimestampJumpDoesNotHideTheNextGap(t *testing.T) {
	s := newSegmenter("camera", time.Second, func(segment.Segment) {})
	s.addFrame(newTestFrame(0, 0), 0)
	s.addFrame(newTestFrame(1, 2*time.Second), 0)
	require.Less(t, s.markDiscontinuity(), newTestFrame(3, 2*time.Second).Time)
}
