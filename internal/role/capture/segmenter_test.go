package capture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/role/capture/join"
)

// newTestFrame returns a frame of a timely camera of 25 fps.
func newTestFrame(session *rtspSession, index, gopLength int) receivedFrame {
	frame := cameraModel{}.buildFrame(frameIdentity{Index: uint32(index)}, index%gopLength)
	frame.Time = testOrigin.Add(time.Duration(index) * defaultFrameInterval)
	return receivedFrame{Frame: frame, timeError: 100 * time.Millisecond, session: session}
}

func newTestSegmenter() (*segmenter, *[]*backlogSegment) {
	segments := new([]*backlogSegment)
	return newSegmenter(testCameraID, time.Second, func(entry *backlogSegment) {
		*segments = append(*segments, entry)
	}), segments
}

func TestSegmentsEndAtKeyframesAndStayNearTheirDuration(t *testing.T) {
	for _, gopLength := range []int{1, 5, 12, 25, 26, 30, 50, 70, 250} {
		s, segments := newTestSegmenter()
		session := &rtspSession{}
		for index := range 1500 {
			s.addFrame(newTestFrame(session, index, gopLength), 0)
		}
		for _, entry := range (*segments)[10:] {
			duration := entry.End.Sub(entry.Start)
			require.True(t, entry.FirstKeyframe == 0 || entry.FirstKeyframe == entry.Start, "GOP of %d frames", gopLength)
			require.True(t, time.Second/2 < duration && duration < 1100*time.Millisecond, "GOP of %d frames: %s", gopLength,
				duration)
		}
	}
}

func TestFirstSegmentOfASlowCameraEndsOneIntervalAfterItsLastFrame(t *testing.T) {
	for name, test := range map[string]struct {
		indexes     []int
		expectedEnd time.Duration
	}{
		"5 frames/s":        {[]int{0, 5, 10, 15, 20}, time.Second},
		"one long interval": {[]int{0, 10, 11}, 12 * defaultFrameInterval},
	} {
		s, _ := newTestSegmenter()
		session := &rtspSession{}
		for _, index := range test.indexes {
			s.addFrame(newTestFrame(session, index, 25), testOrigin)
		}
		require.Equal(t, test.expectedEnd, s.finishOpenSegment().Sub(testOrigin), name)
	}
}

func TestOnlyALossOrANewSessionEndsContiguousVideo(t *testing.T) {
	s, segments := newTestSegmenter()
	session := &rtspSession{}
	s.addFrame(newTestFrame(session, 0, 25), testOrigin)
	s.finishOverdueSegment(testOrigin.Add(2 * time.Second))
	require.Equal(t, testOrigin, s.addFrame(newTestFrame(session, 22, 25), 0), "a long interval discards nothing")
	resized := newTestFrame(session, 23, 25)
	resized.Parameters = &media.Parameters{Codec: media.H264, SPS: []byte{0x67, 1}}
	s.addFrame(resized, 0)
	require.Len(t, *segments, 2, "a parameter change starts a segment")

	afterLoss := newTestFrame(session, 24, 25)
	afterLoss.isAfterLoss = true
	require.Zero(t, s.addFrame(afterLoss, 0), "a frame without its reference")
	early := newTestFrame(session, 25, 25)
	early.Time = resized.Time + 1
	s.addFrame(early, 0)
	s.addFrame(newTestFrame(&rtspSession{}, 26, 1), 0)
	s.finishOpenSegment()

	var isContiguous []bool
	for index, entry := range (*segments)[1:] {
		isContiguous = append(isContiguous, entry.continues((*segments)[index]))
	}
	require.Equal(t, []bool{true, true, false, false}, isContiguous)
	require.Equal(t, join.MinGap, (*segments)[3].Start.Sub((*segments)[2].End))
}

func TestLaterEvidenceTightensTheBoundsOfHeldFrames(t *testing.T) {
	s, segments := newTestSegmenter()
	frame := newTestFrame(&rtspSession{}, 0, 25)
	frame.timeError = 10 * time.Second
	s.addFrame(frame, 0)
	s.finishOpenSegment()
	frame.session.lowerBoundGain.Store(int64(9 * time.Second))
	require.Equal(t, testOrigin.Add(-time.Second), (*segments)[0].getFrame(0).Earliest)
}
