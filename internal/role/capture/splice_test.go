package capture

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/videolog/framematch"
	"github.com/faircam/faircam/internal/videolog/segment"
)

const (
	testOrigin    = clock.Time(1e18)
	testGOPLength = 25
)

var testParameters = &media.Parameters{Codec: media.H264, SPS: []byte{0x67}, PPS: []byte{0x68}}

func newTestFrame(index int, offset time.Duration) media.Frame {
	return media.Frame{
		Time: testOrigin.Add(time.Duration(index)*defaultFrameInterval + offset), Keyframe: index%testGOPLength == 0,
		Data: media.AppendNALUnit(nil, binary.BigEndian.AppendUint32(nil, uint32(index))), Parameters: testParameters,
	}
}

// recordSession segments the frames [first, end) of a session whose clock is ahead by offset.
func recordSession(first, end int, offset time.Duration) (segments []segment.Segment) {
	s := newSegmenter("camera", time.Second, func(finished segment.Segment) { segments = append(segments, finished) })
	for index := first; index < end; index++ {
		s.addFrame(newTestFrame(index, offset), 0)
	}
	s.markDiscontinuity()
	return segments
}

// readLog checks the order of a log, and returns its frame indexes and its number of gaps.
func readLog(t require.TestingT, log []segment.Segment) (indexes []int, gapCount int) {
	var lastFrame clock.Time
	for index, s := range log {
		if index > 0 && s.Start != log[index-1].End {
			require.Greater(t, s.Start, log[index-1].End)
			gapCount++
		}
		frames, err := segment.ParseFrames(s.Body.Bytes)
		require.NoError(t, err)
		for _, frame := range frames {
			require.True(t, s.Interval().Contains(frame.Time))
			require.Greater(t, frame.Time, lastFrame)
			lastFrame = frame.Time
			indexes = append(indexes, int(binary.BigEndian.Uint32(frame.Data[4:])))
		}
	}
	return indexes, gapCount
}

func spliceSession(log, session []segment.Segment, isTailKnown bool) []segment.Segment {
	last := log[len(log)-1]
	joiner := splicer{logEnd: last.End}
	for _, stored := range log {
		if isTailKnown && stored.Interval().Overlaps(computeTailInterval(last.End)) {
			frames, _ := segment.ParseFrames(stored.Body.Bytes)
			joiner.tail = append(joiner.tail, framematch.ComputeSignatures(frames)...)
		}
	}
	for _, source := range session {
		if spliced, found := joiner.splice(source); found {
			log = append(log, spliced)
		}
	}
	return log
}

func listRange(first, end int) (indexes []int) {
	for index := first; index < end; index++ {
		indexes = append(indexes, index)
	}
	return indexes
}

func TestOverlappingSessionsJoinWithoutGapOrDuplicate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		logLength := rapid.IntRange(51, 150).Draw(t, "logLength")
		offset := time.Duration(rapid.IntRange(-1500, 1500).Draw(t, "offsetMillis")) * time.Millisecond
		indexes, gapCount := readLog(t, spliceSession(recordSession(0, logLength, 0), recordSession(50, 300, offset), true))
		require.Equal(t, listRange(0, 300), indexes)
		require.Zero(t, gapCount)
	})
}

func TestSessionThatStartsAtTheNextFrameLeavesNoGap(t *testing.T) {
	for _, offset := range []time.Duration{-15 * time.Millisecond, 0, 15 * time.Millisecond} {
		indexes, gapCount := readLog(t, spliceSession(recordSession(0, 50, 0), recordSession(50, 100, offset), true))
		require.Equal(t, listRange(0, 100), indexes)
		require.Zero(t, gapCount)
	}
}

func TestOneMissingFrameIsAGap(t *testing.T) {
	indexes, gapCount := readLog(t, spliceSession(recordSession(0, 49, 0), recordSession(50, 100, 0), true))
	require.Equal(t, append(listRange(0, 49), listRange(50, 100)...), indexes)
	require.Equal(t, 1, gapCount)
}

func TestGapInTheTailCausesNoDuplicate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		gapStart, logLength := rapid.IntRange(51, 74).Draw(t, "gapStart"), rapid.IntRange(76, 110).Draw(t, "logLength")
		logOffset := time.Duration(rapid.IntRange(0, 150).Draw(t, "logOffsetMillis")) * time.Millisecond
		offset := time.Duration(rapid.IntRange(-1000, 1000).Draw(t, "offsetMillis")) * time.Millisecond
		log := append(recordSession(0, gapStart, 0), recordSession(75, logLength, logOffset)...)
		indexes, gapCount := readLog(t, spliceSession(log, recordSession(50, 200, offset), true))
		require.Equal(t, append(listRange(0, gapStart), listRange(75, 200)...), indexes)
		require.Equal(t, 1, gapCount)
	})
}

func TestUnknownTailResumesAtTheNextKeyframe(t *testing.T) {
	indexes, gapCount := readLog(t, spliceSession(recordSession(0, 60, 0), recordSession(25, 100, 0), false))
	require.Equal(t, append(listRange(0, 60), listRange(75, 100)...), indexes)
	require.Equal(t, 1, gapCount)
}

func TestRepeatedFramesOfAStaticSceneDoNotHideAGap(t *testing.T) {
	computeStaticSignatures := func(first, end int) []framematch.Signature {
		var frames []media.Frame
		for index := first; index < end; index++ {
			frame := newTestFrame(index, 0)
			if !frame.Keyframe {
				frame.Data = newTestFrame(index%testGOPLength, 0).Data
			}
			frames = append(frames, frame)
		}
		return framematch.ComputeSignatures(frames)
	}
	_, found := framematch.FindSessionOffset(computeStaticSignatures(0, 40), computeStaticSignatures(55, 70))
	require.False(t, found)
}
