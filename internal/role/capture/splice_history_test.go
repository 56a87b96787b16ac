package capture

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/videolog/framematch"
	"github.com/faircam/faircam/internal/videolog/segment"
)

// spliceWithHistory is spliceSession with the whole log as the history. It also counts the history's reads.
func spliceWithHistory(log, session []segment.Segment) (_ []segment.Segment, readCount int) {
	var history []framematch.Signature
	joiner := splicer{logEnd: log[len(log)-1].End, readHistory: func() []framematch.Signature {
		readCount++
		return history
	}}
	for _, stored := range log {
		frames, _ := segment.ParseFrames(stored.Body.Bytes)
		history = append(history, framematch.ComputeSignatures(frames)...)
		if stored.Interval().Overlaps(computeTailInterval(joiner.logEnd)) {
			joiner.tail = append(joiner.tail, framematch.ComputeSignatures(frames)...)
		}
	}
	for _, source := range session {
		if spliced, found := joiner.splice(source); found {
			log = append(log, spliced)
		}
	}
	return log, readCount
}

func TestLateSessionJoinsWithoutGapOrDuplicate(t *testing.T) {
	for _, offset := range []time.Duration{0, 2065 * time.Millisecond, 5 * time.Second, 14 * time.Second} {
		for _, first := range []int{25, 175, 200} {
			log, readCount := spliceWithHistory(recordSession(0, 210, 0), recordSession(first, 300, offset))
			indexes, gapCount := readLog(t, log)
			require.Equal(t, listRange(0, 300), indexes, "offset %v, first frame %d", offset, first)
			require.Zero(t, gapCount)
			require.EqualValues(t, min(offset, 1), readCount)
		}
	}
}

func TestLateSessionWithoutTheLastRecordedFrameRepeatsNoFrame(t *testing.T) {
	const offset = 2065 * time.Millisecond
	session := slices.Concat(recordSession(75, 76, offset), recordSession(100, 101, offset),
		recordSession(150, 200, offset))
	log, _ := spliceWithHistory(recordSession(0, 125, 0), session)
	indexes, gapCount := readLog(t, log)
	require.Equal(t, append(listRange(0, 125), listRange(150, 200)...), indexes)
	require.Equal(t, 1, gapCount)
}

func TestSessionThatCorrectsItsTimeDuringTheSpliceOmitsNoFrame(t *testing.T) {
	for correctionStart := 51; correctionStart < 100; correctionStart++ {
		var session []segment.Segment
		s := newSegmenter("camera", time.Second, func(finished segment.Segment) { session = append(session, finished) })
		for index := 50; index < 200; index++ {
			correction := time.Duration(max(index-correctionStart, 0)) * defaultFrameInterval / 2
			s.addFrame(newTestFrame(index, max(800*time.Millisecond-correction, 0)), 0)
		}
		s.markDiscontinuity()
		log, _ := spliceWithHistory(recordSession(0, 100, 0), session)
		indexes, gapCount := readLog(t, log)
		require.Equal(t, listRange(0, 200), indexes, "correction from frame %d", correctionStart)
		require.Zero(t, gapCount)
	}
}

func TestHandoverToALateSessionReadsTheHistory(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c := startTestCluster(t, cluster.PriorityNormal, 25)
		c.startCapture("writer", 0)
		c.startCapture("successor", 3*time.Second)
		c.assignCamera("writer", "successor")
		time.Sleep(8 * time.Second)
		c.assignCamera("successor", "")
		time.Sleep(10 * time.Second)
		lastIndex := c.getFrameIndex()
		time.Sleep(maxImportRetryDelay)
		c.requireEveryFrame(lastIndex)
	})
}
