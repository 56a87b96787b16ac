package capture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/videolog/segment"
)

func TestReconnectLeavesAGapOnlyForMissingFrames(t *testing.T) {
	for missingCount := range 2 {
		for _, offset := range []time.Duration{-5 * time.Millisecond, 5 * time.Millisecond} {
			var log []segment.Segment
			p := &pipeline{services: &services{env: &node.Env{Clock: clock.New()}}, backlog: newBacklog("camera", nil)}
			p.segmenter = newSegmenter("camera", time.Second, func(finished segment.Segment) { log = append(log, finished) })
			p.gaps.publish = func(cluster.Event) bool { return true }
			p.backlog.memoryLimit.Store(1 << 20)
			for index := range testGOPLength - missingCount {
				require.NoError(t, p.receiveFrame(t.Context(), newTestFrame(index, 0), ""))
			}
			p.recordLoss(cluster.Gap{Cause: cluster.CauseCameraUnreachable})
			require.NoError(t, p.receiveFrame(t.Context(), newTestFrame(testGOPLength, offset), cluster.CauseCameraUnreachable))
			p.segmenter.markDiscontinuity()

			indexes, gapCount := readLog(t, log)
			require.Equal(t, append(listRange(0, testGOPLength-missingCount), testGOPLength), indexes)
			require.Equal(t, missingCount, gapCount)
		}
	}
}

func TestSessionBehindTheLogStallsIt(t *testing.T) {
	p := &pipeline{backlog: newBacklog("camera", nil)}
	logEnd := testOrigin.Add(time.Minute)
	now := logEnd.Add(stallThreshold)
	p.acknowledgedUntil.store(logEnd)
	p.streamingSince.store(testOrigin)
	require.True(t, p.isLogStalled(now))
	require.False(t, p.isLogStalled(now-1))

	p.streamingSince.store(logEnd.Add(time.Second))
	require.False(t, p.isLogStalled(now), "the first segment after a gap is in flight")

	p.streamingSince.store(testOrigin)
	p.lastAcknowledgement.store(now.Add(-time.Second))
	require.False(t, p.isLogStalled(now), "late video is being recorded")
}
