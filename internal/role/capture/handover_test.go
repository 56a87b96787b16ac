package capture

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func (c *testCluster) hasGapEvent(cause cluster.GapCause, start time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.ContainsFunc(c.gapEvents, func(event cluster.Event) bool {
		return event.Gap.Cause == cause && event.Time.Sub(c.origin).Round(time.Second) == start
	})
}

func startNodes(t *testing.T, priority cluster.Priority, model cameraModel) (*testCluster, []*testNode) {
	c := startTestCluster(t, priority, model)
	return c, []*testNode{c.startCapture("capture-0"), c.startCapture("capture-1"), c.startCapture("capture-2")}
}

func TestOwnerThatDiesAfterItsStandbyWasReplacedLosesNoFrame(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64, random *rand.Rand) {
		c, nodes := startNodes(t, cluster.PriorityCritical, cameraModel{gopLength: drawItem(random, 25, 100, 250)})
		c.seed = seed
		c.assignCamera("capture-0", "capture-1")
		time.Sleep(12*time.Second + drawDuration(random, 10*time.Second))
		c.assignCamera("capture-0", "capture-2")
		time.Sleep(drawDuration(random, 2*time.Second))
		nodes[0].crash()
		time.Sleep(time.Second)
		c.moveCamera("capture-2", "capture-3", cluster.Move{Reason: cluster.MoveOwnerDead})
		time.Sleep(20 * time.Second)
		summary := c.requireValidLog()
		require.Equal(t, summary.last-summary.first+1, len(summary.isStored), "stored frames")
	})
}

func TestOwnerThatDiesWhileItsFormerStandbyIsSuspectedLosesNoFrame(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64, random *rand.Rand) {
		c, nodes := startNodes(t, cluster.PriorityCritical, cameraModel{gopLength: drawItem(random, 25, 100, 250)})
		c.seed = seed
		c.assignCamera("capture-0", "capture-1")
		time.Sleep(12*time.Second + drawDuration(random, 10*time.Second))
		nodes[1].setPartitioned(true)
		time.AfterFunc(time.Second+drawDuration(random, 3*time.Second), func() { nodes[1].setPartitioned(false) })
		time.Sleep(time.Second)
		c.assignCamera("capture-0", "capture-2")
		time.Sleep(200 * time.Millisecond)
		nodes[0].crash()
		time.Sleep(time.Second)
		c.moveCamera("capture-2", "capture-3", cluster.Move{Reason: cluster.MoveOwnerDead})
		time.Sleep(30 * time.Second)
		summary := c.requireValidLog()
		require.Equal(t, summary.last-summary.first+1, len(summary.isStored), "stored frames")
	})
}

func TestFormerOwnerThatIsPromotedAgainContinuesWithinItsGOP(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64, random *rand.Rand) {
		c, nodes := startNodes(t, cluster.PriorityCritical, cameraModel{gopLength: drawItem(random, 100, 250)})
		c.seed = seed
		c.assignCamera("capture-0", "capture-1")
		time.Sleep(12*time.Second + drawDuration(random, 10*time.Second))
		c.moveCamera("capture-1", "capture-0", cluster.Move{Reason: cluster.MoveDrain})
		time.Sleep(drawDuration(random, 3*time.Second))
		nodes[1].crash()
		time.Sleep(time.Second)
		c.moveCamera("capture-0", "capture-2", cluster.Move{Reason: cluster.MoveOwnerDead})
		time.Sleep(12 * time.Second)
		c.requireEveryFrame(c.getFrameIndex() - 50)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		require.Less(t, c.maxLag, 4*time.Second)
	})
}

func TestLogThatEndsJustBeforeTheSuccessorsFirstKeyframeIsJoined(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
		c.assignCamera("capture-0", "")
		time.Sleep(5500 * time.Millisecond)
		move := c.runTrial(nodes[1], cluster.MoveOwnerDead, time.Minute)
		time.Sleep(500 * time.Millisecond)
		nodes[0].crash()
		c.moveCamera("capture-1", "", move)
		time.Sleep(5 * time.Second)
		require.InDelta(t, 0, c.getCamera().Epochs[0].Seal.End.Sub(move.FirstKeyframe), float64(100*time.Millisecond))
		c.requireEveryFrame(c.getFrameIndex() - 50)
	})
}

// moveAtFirstKeyframe ends the first epoch of a slow owner just before its successor's first keyframe.
func (c *testCluster) moveAtFirstKeyframe(nodes []*testNode, replyDelay time.Duration, next latencies) {
	c.assignCamera("capture-0", "")
	time.Sleep(5500 * time.Millisecond)
	nodes[0].replyDelay.Store(int64(replyDelay))
	move := c.runTrial(nodes[1], cluster.MoveOwnerFailing, time.Minute)
	time.Sleep(300 * time.Millisecond)
	c.setLatencies(next)
	nodes[0].client.isPartitioned.Store(true) // It learns of the move after the fence.
	c.moveCamera("capture-1", "", move)
	time.Sleep(350 * time.Millisecond)
	nodes[0].client.isPartitioned.Store(false)
	time.Sleep(650 * time.Millisecond)
	require.InDelta(c.t, 0, c.getCamera().Epochs[0].Seal.End.Sub(move.FirstKeyframe), float64(100*time.Millisecond))
}

func TestPredecessorThatMissesEveryPollStillProvesTheJoin(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
		c.moveAtFirstKeyframe(nodes, 3*writerPollTimeout, latencies{})
		time.Sleep(10 * time.Second)
		c.requireEveryFrame(c.getFrameIndex() - 50)
	})
}

func TestPredecessorThatNeverAnswersKeepsTheRecordingLagBounded(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
		c.moveAtFirstKeyframe(nodes, 30*time.Second, latencies{})
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			successor := nodes[1].listPipelines()[0]
			require.Less(t, successor.getSessionReport(successor.env.Clock.Now()).StorageWait, 500*time.Millisecond)
		}
		require.Zero(t, c.countLostFrames(c.requireValidLog(), nodes))
		c.mutex.Lock()
		defer c.mutex.Unlock()
		require.Less(t, c.maxLag, 3500*time.Millisecond)
	})
}

func TestImportWithAnUnprovedStartWaitsForThePredecessorsProof(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
		c.moveAtFirstKeyframe(nodes, 30*time.Second, latencies{read: tailReadTimeout + time.Second})
		nodes[0].setPartitioned(true)
		time.Sleep(tailReadTimeout)
		c.setLatencies(latencies{})
		time.Sleep(3 * time.Second)
		nodes[0].setPartitioned(false)
		time.Sleep(30 * time.Second)
		require.True(t, c.getCamera().Epochs[2].Import)
		c.requireEveryFrame(c.getFrameIndex() - 50)
	})
}

func TestTakeoverGapIsTheCamerasOnlyIfThePredecessorLostTheVideoToo(t *testing.T) {
	for _, isOwnerKilled := range []bool{true, false} {
		clocktest.Run(t, func(t *testing.T) {
			c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
			c.assignCamera("capture-0", "")
			time.Sleep(5200 * time.Millisecond)
			nodes[0].isStalled.Store(true)
			if isOwnerKilled {
				nodes[0].crash()
			}
			nodes[1].isStalled.Store(true)
			time.AfterFunc(2*time.Second, func() { nodes[1].isStalled.Store(false) })
			c.moveCamera("capture-1", "", c.runTrial(nodes[1], cluster.MoveOwnerFailing, time.Minute))
			time.Sleep(5 * time.Second)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			require.Equal(t, !isOwnerKilled, slices.ContainsFunc(c.gapEvents, func(event cluster.Event) bool {
				return event.Gap.IsConfirmed && event.Gap.Cause == cluster.CauseCameraStalled
			}))
		})
	}
}

// If arePeersLate is false, only this camera stalls, so the standby's observation alone confirms the cause.
func TestGapThatTheStandbySharedStaysTheCamerasAfterALostTrial(t *testing.T) {
	for _, arePeersLate := range []bool{false, true} {
		for _, reason := range []cluster.MoveReason{cluster.MoveReceiveLate, cluster.MoveOwnerFailing} {
			t.Run(fmt.Sprintf("%s,arePeersLate=%t", reason, arePeersLate), func(t *testing.T) {
				clocktest.Run(t, func(t *testing.T) {
					c, nodes := startNodes(t, cluster.PriorityCritical, cameraModel{gopLength: 25})
					c.assignCamera("capture-0", "capture-1")
					time.Sleep(8200 * time.Millisecond)
					c.arePeersLate.Store(arePeersLate)
					nodes[0].isStalled.Store(true)
					nodes[1].isStalled.Store(true)
					time.Sleep(2 * time.Second)
					nodes[0].isStalled.Store(false)
					nodes[1].isStalled.Store(false)
					c.arePeersLate.Store(false)
					time.Sleep(900 * time.Millisecond)
					nodes[0].receiveDelay.Store(int64(3 * time.Second))
					time.Sleep(550 * time.Millisecond)
					c.moveCamera("capture-1", "", cluster.Move{Reason: reason, FirstKeyframe: c.clock.Now()})
					time.Sleep(5 * time.Second)
					require.True(t, c.hasGapEvent(cluster.CauseCameraStalled, 8*time.Second))
					require.False(t, c.hasGapEvent(cluster.CauseCaptureStalled, 8*time.Second))
					require.Equal(t, cluster.CauseCameraStalled, c.getListedCause(8*time.Second))
				})
			})
		}
	}
}

func TestSlowOwnerReleasesItsSessionAndImportsWhatItHolds(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
		c.assignCamera("capture-0", "")
		time.Sleep(5 * time.Second)
		nodes[0].isStalled.Store(true)
		time.Sleep(time.Second)
		nodes[0].isStalled.Store(false)
		c.setLatencies(latencies{sync: 4 * time.Second})
		time.Sleep(1500 * time.Millisecond)
		c.moveCamera("capture-1", "", c.runTrial(nodes[1], cluster.MoveOwnerFailing, time.Minute))
		c.setLatencies(latencies{})
		time.Sleep(500 * time.Millisecond)
		require.EqualValues(t, 1, c.sessionCount.Load())
		require.Equal(t, "capture-1", c.getCamera().Epochs[1].Owner)
		time.Sleep(10 * time.Second)
		summary := c.requireValidLog()
		require.Zero(t, c.countLostFrames(summary, nodes))
		require.Equal(t, 1, summary.gapCount)
		require.Equal(t, cluster.CauseCaptureStalled, c.getListedCause(5*time.Second), "the gap before the lost trial")
	})
}

func TestSlowOwnerWhoseViewSkipsItsMoveStillTakesTheBlame(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
		c.assignCamera("capture-0", "")
		time.Sleep(5 * time.Second)
		nodes[0].setPartitioned(true)
		nodes[0].isStalled.Store(true)
		time.Sleep(500 * time.Millisecond)
		nodes[0].isStalled.Store(false)
		time.Sleep(800 * time.Millisecond)
		nodes[0].isStalled.Store(true)
		c.moveCamera("capture-1", "", c.runTrial(nodes[1], cluster.MoveOwnerFailing, time.Minute))
		time.Sleep(2 * time.Second)
		require.True(t, c.getCamera().Epochs[0].IsFinal())
		nodes[0].setPartitioned(false)
		time.Sleep(15 * time.Second)
		require.Zero(t, c.countLostFrames(c.requireValidLog(), nodes))
		require.Equal(t, cluster.CauseCaptureStalled, c.getListedCause(5*time.Second), "the gap between two imports")
	})
}

func TestLateOwnerWhoseLogAdvancesFinishesItsVideoWithoutAnImport(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
		c.assignCamera("capture-0", "")
		time.Sleep(5 * time.Second)
		c.setLatencies(latencies{sync: 1700 * time.Millisecond})
		time.Sleep(3500 * time.Millisecond)
		move := c.runTrial(nodes[1], cluster.MoveStorageLate, time.Minute)
		time.Sleep(300 * time.Millisecond)
		c.moveCamera("capture-1", "", move)
		time.Sleep(10 * time.Second)
		c.requireEveryFrame(c.getFrameIndex() - 100)
		require.Len(t, c.getCamera().Epochs, 2)
	})
}

func TestLateOwnerThatMissesAPollFinishesItsVideoWithoutAnImport(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
		c.assignCamera("capture-0", "")
		time.Sleep(5 * time.Second)
		c.setLatencies(latencies{sync: 1700 * time.Millisecond})
		time.Sleep(3500 * time.Millisecond)
		move := c.runTrial(nodes[1], cluster.MoveStorageLate, time.Minute)
		nodes[0].replyDelay.Store(int64(2 * writerPollTimeout))
		time.Sleep(writerPollTimeout + writerPollInterval)
		c.moveCamera("capture-1", "", move)
		nodes[0].replyDelay.Store(0)
		time.Sleep(10 * time.Second)
		c.requireEveryFrame(c.getFrameIndex() - 100)
		require.Len(t, c.getCamera().Epochs, 2)
	})
}

func TestOwnerWhoseSegmentsQueueForItsUplinkIsAwaitedForALimitedTime(t *testing.T) {
	for _, transferTime := range []time.Duration{2 * time.Second, 30 * time.Second} {
		clocktest.Run(t, func(t *testing.T) {
			c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
			c.assignCamera("capture-0", "")
			time.Sleep(5500 * time.Millisecond)
			nodes[0].waitsForUplink.Store(true)
			c.setLatencies(latencies{sync: transferTime})
			time.Sleep(1200 * time.Millisecond)
			move := c.runTrial(nodes[1], cluster.MoveOwnerFailing, time.Minute)
			time.Sleep(450 * time.Millisecond)
			c.setLatencies(latencies{})
			c.moveCamera("capture-1", "", move)
			time.Sleep(2500 * time.Millisecond)
			seal := c.getCamera().Epochs[0].Seal
			require.NotNil(t, seal)
			require.Equal(t, transferTime < handoverTimeout, seal.End.Add(tickInterval) > move.FirstKeyframe)
			time.Sleep(40 * time.Second)
			c.requireEveryFrame(c.getFrameIndex() - 50)
		})
	}
}

func TestLosingTrialNeitherFencesNorKeepsItsSession(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
		c.assignCamera("capture-0", "")
		time.Sleep(5 * time.Second)
		move := c.runTrial(nodes[1], "", time.Minute)
		time.Sleep(2 * time.Second)
		report := nodes[1].getPipeline(testCameraID).getSessionReport(c.clock.Now())
		require.Equal(t, move.FirstKeyframe, report.FirstKeyframe)
		require.Less(t, report.ReceiveDelay, cluster.MaxTimelyDelay)
		require.Zero(t, report.StorageWait)
		c.setCandidate("")
		time.Sleep(3 * tickInterval)
		require.EqualValues(t, 1, c.sessionCount.Load())
		time.Sleep(5 * time.Second)
		require.Len(t, c.getCamera().Epochs, 1)
		c.requireIdleNodes(nodes)
	})
}

func TestSingleSessionCameraIsReleasedFirst(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{kind: singleSessionCamera, gopLength: 25})
		c.assignCamera("capture-0", "")
		time.Sleep(5 * time.Second)
		c.moveCamera("capture-1", "", c.runTrial(nodes[1], cluster.MoveDrain, 1500*time.Millisecond))
		time.Sleep(5 * time.Second)
		summary := c.requireValidLog()
		require.Equal(t, 1, summary.gapCount)
		require.LessOrEqual(t, summary.last-summary.first+1-len(summary.isStored), c.model.gopLength)
		require.Zero(t, c.countLostFrames(summary, nodes))
		require.True(t,
			c.hasGapEvent(cluster.CauseDiscontinuity, c.getCamera().Epochs[0].Seal.End.Sub(c.origin).Round(time.Second)))
	})
}

func TestSingleSessionCamerasLastSegmentIsStoredBeforeTheFence(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{kind: singleSessionCamera, gopLength: 250})
		c.setLatencies(latencies{sync: 200 * time.Millisecond})
		c.assignCamera("capture-0", "")
		time.Sleep(21500 * time.Millisecond)
		c.moveCamera("capture-1", "", c.runTrial(nodes[1], cluster.MoveDrain, time.Second))
		time.Sleep(30 * time.Second)
		require.Zero(t, c.countLostFrames(c.requireValidLog(), nodes))
		require.True(t, c.hasGapEvent(cluster.CauseDiscontinuity, 23*time.Second))
		require.Len(t, c.getCamera().Epochs, 2)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		require.Less(t, c.maxLag, 2*time.Second)
	})
}

func TestReconnectWithACachedGOPRepeatsAndLosesNothing(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 100, cachesGOP: true})
		c.assignCamera("capture-0", "")
		time.Sleep(10 * time.Second)
		nodes[0].mustReconnect.Store(true)
		time.Sleep(10 * time.Second)
		c.requireEveryFrame(c.getFrameIndex() - 50)
	})
}

func TestSuccessorThatConnectsLateLeavesTheWriterRunning(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 250})
		c.assignCamera("capture-0", "")
		time.Sleep(17 * time.Second)
		nodes[1].isStalled.Store(true)
		c.assignCamera("capture-1", "")
		time.Sleep(2500 * time.Millisecond)
		nodes[1].isStalled.Store(false)
		time.Sleep(15 * time.Second)
		c.requireEveryFrame(800)
		require.Len(t, c.getCamera().Epochs, 2)
	})
}

func TestStandbyFillsTheGapsOfItsWriterAndExplainsItsOwn(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityCritical, cameraModel{gopLength: 25})
		c.assignCamera("capture-0", "capture-1")
		for _, n := range []*testNode{nodes[0], nodes[1], nodes[1], nodes[0], nodes[0], nodes[0]} {
			time.Sleep(3 * time.Second)
			n.isStalled.Store(!n.isStalled.Load())
		}
		time.Sleep(10 * time.Second)
		summary := c.requireValidLog()
		require.Equal(t, 1, summary.gapCount)
		require.Zero(t, c.countLostFrames(summary, nodes))
		require.True(t, c.hasGapEvent(cluster.CauseCameraStalled, 6*time.Second))
	})
}

func TestDemotedOwnerWithAFullWindowKeepsReadingTheCamera(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityCritical, cameraModel{gopLength: 25})
		c.assignCamera("capture-0", "capture-1")
		time.Sleep(5 * time.Second)
		since := nodes[0].getPipeline(testCameraID).reception.getStreamingSince()
		c.setLatencies(latencies{sync: 30 * time.Second})
		time.Sleep(11 * time.Second)
		c.assignCamera("capture-1", "capture-0")
		time.Sleep(10 * time.Second)
		require.Equal(t, since, nodes[0].getPipeline(testCameraID).reception.getStreamingSince())
	})
}
