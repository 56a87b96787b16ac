package capture

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func (n *testNode) getTestStatus() cluster.CameraStatus {
	return n.getPipeline(testCameraID).getStatus(n.env.Clock.Now(), false)
}

func TestOwnerThatCannotOpenAnEpochReportsTheVideoThatItLacks(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
		c.assignCamera("capture-0", "")
		time.Sleep(5 * time.Second)
		require.Empty(t, nodes[0].getTestStatus().DiscardedIntervals)
		nodes[0].crash()
		time.Sleep(12 * time.Second)
		nodes[1].env.Partition.SetRules(rpc.PartitionRules{BlockTo: testNodeset})
		c.moveCamera("capture-1", "", cluster.Move{Reason: cluster.MoveOwnerDead})
		time.Sleep(10 * time.Second)
		discarded := nodes[1].getTestStatus().DiscardedIntervals
		require.Len(t, discarded, 1)
		require.Equal(t, 18*time.Second, discarded[0].End.Sub(c.origin).Round(time.Second))
	})
}

func TestLimitOfAProvisionalSealIsNotReportedAsAcknowledged(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 250})
		c.assignCamera("capture-0", "")
		time.Sleep(12 * time.Second)
		nodes[0].crash()
		announced, _ := c.segmentEvents.Load(segment.FormatID(1, 1))
		last := announced.(segment.Header)
		_, err := nodes[1].client.CommitSeal(t.Context(), testCameraID, 1,
			cluster.Seal{LastSequence: 1, Start: last.Start, End: last.End, ExtendableUntil: c.clock.Now()})
		require.NoError(t, err)
		c.moveCamera("capture-1", "", cluster.Move{Reason: cluster.MoveOwnerDead})
		time.Sleep(6 * time.Second)
		status := nodes[1].getTestStatus()
		require.Greater(t, status.AcknowledgedUntil, last.End)
		require.True(t, status.IsProvisional)
		time.Sleep(6 * time.Second)
		require.False(t, nodes[1].getTestStatus().IsProvisional)
	})
}

func TestOutageBeforeTheLimitOfAProvisionalSealIsReportedAsDiscarded(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
		c.assignCamera("capture-0", "")
		time.Sleep(2500 * time.Millisecond)
		nodes[0].crash()
		announced, _ := c.segmentEvents.Load(segment.FormatID(1, 1))
		last := announced.(segment.Header)
		time.Sleep(10 * time.Second)
		_, err := nodes[1].client.CommitSeal(t.Context(), testCameraID, 1,
			cluster.Seal{LastSequence: 1, Start: last.Start, End: last.End, ExtendableUntil: c.clock.Now()})
		require.NoError(t, err)
		c.setLatencies(latencies{sync: time.Minute})
		c.moveCamera("capture-1", "", cluster.Move{Reason: cluster.MoveOwnerDead})
		time.Sleep(3 * time.Second)
		status := nodes[1].getTestStatus()
		require.True(t, status.IsProvisional)
		require.NotEmpty(t, status.DiscardedIntervals)
		require.True(t, status.DiscardedIntervals[0].Contains(last.End.Add(5*time.Second)), status.DiscardedIntervals)
	})
}

func TestCameraWithAFrameEveryFiveSecondsIsNotOffline(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, owner := startRecording(t)
		synctest.Wait()
		owner.stopSession()
		running, session := owner.getPipeline(testCameraID), &rtspSession{}
		for range 4 {
			frame := c.model.buildFrame(frameIdentity{Index: uint32(c.getFrameIndex())}, 0)
			frame.Time = c.clock.Now()
			received := receivedFrame{Frame: frame, session: session, usualInterval: 5 * time.Second}
			require.NoError(t, running.main.receiveFrame(t.Context(), received, ""))
			time.Sleep(received.usualInterval)
			require.Empty(t, owner.getTestStatus().Cause)
		}
		time.Sleep(11 * time.Second)
		require.Equal(t, cluster.CauseCameraStalled, owner.getTestStatus().Cause)
	})
}

// The former owner stands by, so its pipeline keeps the end of its earlier epoch.
func TestOwnerThatReturnsDoesNotPresentItsEarlierAcknowledgement(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c := startTestCluster(t, cluster.PriorityCritical, cameraModel{kind: ordinaryCamera, gopLength: 25})
		first := c.startCapture("capture-0")
		c.startCapture("capture-1")
		c.assignCamera("capture-0", "capture-1")
		time.Sleep(10 * time.Second)
		c.moveCamera("capture-1", "capture-0", cluster.Move{Reason: cluster.MoveRebalance})
		time.Sleep(20 * time.Second)
		c.moveCamera("capture-0", "capture-1", cluster.Move{Reason: cluster.MoveRebalance})
		var status cluster.CameraStatus
		for range 500 {
			now := c.clock.Now()
			status = first.getPipeline(testCameraID).getStatus(now, false)
			if !status.IsProvisional && status.AcknowledgedUntil != 0 {
				require.Less(t, now.Sub(status.AcknowledgedUntil), handoverTimeout)
			}
			time.Sleep(10 * time.Millisecond)
		}
		require.False(t, status.IsProvisional)
	})
}
