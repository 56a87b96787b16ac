package capture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

// A node that has lost its cameras during a pause reads their buffered video before its spool writes any.
func TestResumedNodeBoundsItsMemory(t *testing.T) {
	const cameraCount, pauseSeconds, segmentSize, maxGrowthBytes = 50, 8, 500_000, int64(128 << 20)
	slowSpool := newSpool(vfs.NewMemory(), "spool", 1<<40, nil, nil) // No worker runs.
	var budget memoryBudget
	for range cameraCount {
		b := newBacklog(testCameraID, slowSpool, &budget)
		b.creditLimit.Store(int64(computeBurstBytes(segmentSize)))
		for second := 0; second < pauseSeconds && b.hasCredit(); second++ {
			b.push(&backlogSegment{Header: segment.Header{Size: segmentSize}, body: bufferpool.Get(1)})
			b.setState(stateOffered, hasState(statePending))
		}
	}
	require.LessOrEqual(t, budget.getUsedBytes(), maxGrowthBytes)
}

func TestFencedOwnerWithAStaleViewBuffersOneSegmentWhileTheSpoolIsBehind(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		_, owner := startRecording(t)
		hungSpool, budget := newSpool(vfs.NewMemory(), "spool", 1<<40, nil, nil), &memoryBudget{}
		budget.waitingBytes.Store(2 * baseMemoryBudget)
		p := newPipeline(owner.services, cluster.Camera{Owner: owner.getName(), Spec: cluster.CameraSpec{BitrateMbps: 4}},
			newBacklog("other", hungSpool, budget))
		p.local.state.update(func(state *writerState) { state.acknowledgedUntil = testOrigin })
		s, segments := newTestSegmenter()
		s.addFrame(newTestFrame(&rtspSession{}, 0, 7), 0)
		s.finishOpenSegment()
		require.True(t, p.backlog.hasCredit())
		p.intake.submitSegment((*segments)[0])
		require.False(t, p.backlog.hasCredit())
		require.Greater(t, budget.waitingBytes.Load(), int64(2*baseMemoryBudget))
	})
}

// The camera declares 4 Mbit/s and sends 16 Mbit/s, in runs of 250 ms.
func TestBackpressureBlamesAnOverRateCameraWithShortRuns(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		_, owner := startRecording(t)
		p := newPipeline(owner.services, cluster.Camera{Spec: cluster.CameraSpec{BitrateMbps: 4}}, newBacklog("other", owner.spool, &memoryBudget{}))
		s, segments := newTestSegmenter()
		for index := range 3 {
			s.addFrame(newTestFrame(&rtspSession{}, 7*index, 7), 0)
			s.finishOpenSegment()
			entry := (*segments)[index]
			entry.Size, entry.End, entry.isEncoded = 500_000, entry.Start.Add(250*time.Millisecond), true
			p.backlog.creditLimit.Store(int64(computeBurstBytes(500_000)))
			p.backlog.push(entry)
		}
		require.Equal(t, cluster.CauseOverRate, p.observer.describeBackpressure().Cause)
	})
}
