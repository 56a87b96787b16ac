package capture

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

// stopInOutage stops the owner after a storage outage of duration, whose spool is full after its first 14 s if isFull.
// It returns the gap events, and the end of the video that the spool holds.
func stopInOutage(t *testing.T, duration time.Duration, isFull bool) (events []cluster.Event, spooledUntil clock.Time) {
	c, owner := startRecording(t)
	owner.setPartitioned(true)
	time.Sleep(14 * time.Second)
	if isFull {
		owner.spool.usedBytes.Add(owner.spool.quota)
	}
	time.Sleep(duration - 14*time.Second)
	owner.stopProcess()
	time.Sleep(time.Minute)
	files, err := owner.spool.listFiles()
	require.NoError(t, err)
	for _, file := range files {
		spooledUntil = max(spooledUntil, file.header.End)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.gapEvents), spooledUntil
}

func TestStopWithAFullSpoolNamesTheCauseOfTheVideoThatItDrops(t *testing.T) {
	// The longer outage exhausts the camera's credit, so a gap is already open after the video in memory.
	for _, duration := range []time.Duration{17 * time.Second, time.Minute} {
		clocktest.Run(t, func(t *testing.T) {
			events, spooledUntil := stopInOutage(t, duration, true)
			index := slices.IndexFunc(events, func(event cluster.Event) bool { return event.Time == spooledUntil })
			require.GreaterOrEqual(t, index, 0, "no event explains the gap after the spooled video")
			dropped, last := events[index], events[len(events)-1]
			require.Equal(t, cluster.CauseStorageUnavailable, dropped.Gap.Cause)
			require.Greater(t, dropped.Gap.End.Sub(dropped.Time), 2*time.Second)
			require.Equal(t, cluster.CauseCaptureFailover, last.Gap.Cause, "the cause while the node is down")
			require.GreaterOrEqual(t, last.Time, dropped.Gap.End)
		})
	}
}

func TestStopThatSpoolsAllVideoPublishesNoGap(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		events, spooledUntil := stopInOutage(t, time.Minute, false)
		require.NotZero(t, spooledUntil)
		require.Empty(t, events)
	})
}

// blockSuccessor drains the owner in a storage outage with full spools, and stops it. The returned successor cannot take
// over, and has not read the camera since before refusedAt.
func blockSuccessor(t *testing.T) (c *testCluster, successor *testNode, refusedAt clock.Time) {
	c = startTestCluster(t, cluster.PriorityNormal, cameraModel{kind: ordinaryCamera, gopLength: 25})
	owner, successor := c.startCapture("capture-0"), c.startCapture("capture-1")
	c.assignCamera("capture-0", "")
	time.Sleep(15 * time.Second)
	for _, node := range []*testNode{owner, successor} {
		node.env.Partition.SetRules(rpc.PartitionRules{BlockTo: testNodeset})
		node.spool.usedBytes.Add(node.spool.quota)
	}
	time.Sleep(15 * time.Second)
	c.moveCamera("capture-1", "", cluster.Move{Reason: cluster.MoveDrain})
	time.Sleep(75 * time.Second)
	refusedAt = c.clock.Now().Add(-5 * time.Second)
	owner.stopProcess()
	time.Sleep(10 * time.Second)
	return c, successor, refusedAt
}

// listCausesAfterImport ends the successor's outage, and returns the causes of the events from the end of its imported
// video to after refusedAt.
func (c *testCluster) listCausesAfterImport(successor *testNode, refusedAt clock.Time) (causes []cluster.GapCause) {
	time.Sleep(30 * time.Second)
	successor.env.Partition.SetRules(rpc.PartitionRules{})
	time.Sleep(time.Minute)
	var gapStart clock.Time
	c.segmentEvents.Range(func(_, value any) bool {
		if header := value.(segment.Header); header.Start < refusedAt {
			gapStart = max(gapStart, header.End)
		}
		return true
	})
	require.Less(c.t, gapStart, refusedAt)
	require.Less(c.t, refusedAt.Sub(gapStart), time.Minute, "the successor's video is imported")
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, event := range c.gapEvents {
		if event.Time == gapStart && event.Gap.End > refusedAt {
			causes = append(causes, event.Gap.Cause)
		}
	}
	return slices.Compact(causes)
}

func TestGapAfterTheImportOfABlockedSuccessorWithAFullSpoolIsStorageUnavailable(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, successor, refusedAt := blockSuccessor(t)
		c.startCapture("capture-2")
		c.moveCamera("capture-2", "", cluster.Move{Reason: cluster.MoveRebalance})
		require.Equal(t, []cluster.GapCause{cluster.CauseStorageUnavailable}, c.listCausesAfterImport(successor, refusedAt))
	})
}

func TestGapOfAFullSpoolKeepsItsCauseIfTheSessionResumesAfterAnUnplannedMove(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, successor, refusedAt := blockSuccessor(t)
		p := successor.getPipeline(testCameraID)
		c.startCapture("capture-2")
		c.moveCamera("capture-2", "", cluster.Move{Reason: cluster.MoveStorageLate, FirstKeyframe: c.clock.Now().Add(time.Second)})
		waitUntil(t, "the successor has seen the move", func() bool { return !p.assignment.isAssigned() })
		// The modeled camera has no socket buffer, so these calls are the session's as it finds the camera's discard.
		now := c.clock.Now()
		p.observer.gaps.closeGap(p.observer.gaps.getState().since)
		p.reception.setStreamingSince(now)
		p.reception.recordBackpressure(clock.Interval{Start: refusedAt, End: now})
		p.main.recordLoss(describeLoss(cluster.CauseCameraStalled))
		p.observer.gaps.closeGap(now)
		require.Equal(t, []cluster.GapCause{cluster.CauseStorageUnavailable}, c.listCausesAfterImport(successor, refusedAt))
	})
}
