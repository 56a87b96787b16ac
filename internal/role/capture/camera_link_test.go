package capture

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

func TestStallDuringADrainIsNoFailover(t *testing.T) {
	for _, isOwnerKilled := range []bool{false, true} {
		clocktest.Run(t, func(t *testing.T) {
			c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
			c.assignCamera("capture-0", "")
			time.Sleep(8200 * time.Millisecond)
			nodes[0].receiveDelay.Store(int64(time.Minute))
			if isOwnerKilled {
				nodes[0].crash()
			}
			time.Sleep(2500 * time.Millisecond)
			c.moveCamera("capture-1", "", c.runTrial(nodes[1], cluster.MoveDrain, time.Minute))
			time.Sleep(10 * time.Second)
			require.Equal(t, isOwnerKilled, c.hasGapEvent(cluster.CauseCaptureFailover, 8*time.Second))
			require.Equal(t, !isOwnerKilled, c.hasGapEvent(cluster.CauseCameraStalled, 8*time.Second))
		})
	}
}

func TestCrashBeforeADrainIsNotBlamedOnTheCamera(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 250})
		c.assignCamera("capture-0", "")
		time.Sleep(12200 * time.Millisecond)
		spoolDisk := nodes[0].crash()
		time.Sleep(time.Second)
		c.startCaptureWithSpool("capture-0", spoolDisk)
		time.Sleep(2 * time.Second)
		c.moveCamera("capture-1", "", c.runTrial(nodes[1], cluster.MoveDrain, time.Minute))
		time.Sleep(10 * time.Second)
		require.Equal(t, 1, c.requireValidLog().gapCount)
		require.Equal(t, cluster.CauseCaptureFailover, c.listGaps()[0].Cause)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for _, event := range c.gapEvents {
			require.False(t, event.Gap.Cause.IsConnectionFailure(), event.ID)
		}
	})
}

// The session stalls at 8 s and at 10 s, delivers frames in between, and is still late after the move.
func TestGapsOfASlowSessionAreTheCamerasUnlessItsNodeWasFailing(t *testing.T) {
	for _, reason := range []cluster.MoveReason{cluster.MoveReceiveLate, cluster.MoveOwnerFailing} {
		clocktest.Run(t, func(t *testing.T) {
			c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
			c.assignCamera("capture-0", "")
			time.Sleep(8200 * time.Millisecond)
			for _, duration := range []time.Duration{1500 * time.Millisecond, 700 * time.Millisecond, time.Second} {
				nodes[0].isStalled.Store(!nodes[0].isStalled.Load())
				time.Sleep(duration)
			}
			c.moveCamera("capture-1", "", c.runTrial(nodes[1], reason, time.Minute))
			time.Sleep(10 * time.Second)
			expected := cluster.CauseCaptureStalled
			if reason == cluster.MoveReceiveLate {
				expected = cluster.CauseCameraStalled
			}
			require.Equal(t, expected, c.getListedCause(8*time.Second), reason)
		})
	}
}

// The camera's link stalls every session at 8 s and at 10 s. The candidate sees the second stall, and the owner's session
// does not recover until after the move. A node that alone is slow differs in that its candidate is timely.
func TestCongestedCameraOfALateNodeKeepsItsCauseAtALostTrial(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
		c.assignCamera("capture-0", "")
		stallSessions := func(duration time.Duration, receivers []*testNode) {
			for _, node := range receivers {
				node.isStalled.Store(true)
				time.AfterFunc(duration, func() { node.isStalled.Store(false) })
			}
		}
		time.Sleep(8200 * time.Millisecond)
		stallSessions(1500*time.Millisecond, nodes)
		time.Sleep(2200 * time.Millisecond)
		stallSessions(time.Second, nodes[1:])
		stallSessions(time.Minute, nodes[:1])
		c.moveCamera("capture-1", "", c.runTrial(nodes[1], cluster.MoveOwnerFailing, time.Minute))
		time.Sleep(10 * time.Second)
		require.NotZero(t, c.requireValidLog().gapCount)
		knownbug.ExpectFailure(t, "camera-fault-blamed-on-cluster", func(t knownbug.T) {
			require.Equal(t, cluster.CauseCameraStalled, c.getListedCause(8*time.Second))
		})
	})
}

func TestRefusedStandbyDoesNotBlameTheCameraForItsTakeover(t *testing.T) {
	for _, move := range []cluster.Move{{Reason: cluster.MoveDrain, ClosesFirst: true}, {Reason: cluster.MoveOwnerDead}} {
		// The standby's first keyframe follows the takeover after the shorter detectionDelay, and precedes it otherwise.
		for _, variant := range []struct {
			hadFailed      bool
			detectionDelay time.Duration
		}{{false, time.Second / 4}, {true, time.Second / 4}, {false, time.Second}, {true, time.Second}} {
			clocktest.Run(t, func(t *testing.T) {
				c, nodes := startNodes(t, cluster.PriorityCritical, cameraModel{kind: singleSessionCamera, gopLength: 25})
				c.assignCamera("capture-0", "")
				time.Sleep(2 * time.Second)
				c.assignCamera("capture-0", "capture-1")
				time.Sleep(time.Second)
				if variant.hadFailed {
					nodes[1].getPipeline(testCameraID).main.recordLoss(cluster.Gap{Cause: cluster.CauseCameraUnreachable})
				}
				time.Sleep(7200 * time.Millisecond)
				expected := cluster.CauseDiscontinuity
				if move.Reason == cluster.MoveOwnerDead {
					nodes[0].crash()
					time.Sleep(variant.detectionDelay)
					expected = cluster.CauseCaptureFailover
				}
				c.moveCamera("capture-1", "", move)
				time.Sleep(10 * time.Second)
				require.Equal(t, 1, c.requireValidLog().gapCount)
				require.True(t, c.hasGapEvent(expected, 10*time.Second), move.Reason)
				require.False(t, c.hasGapEvent(cluster.CauseCameraUnreachable, 10*time.Second), move.Reason)
				require.Equal(t, move.ClosesFirst, c.hasGapEvent(cluster.CauseDiscontinuity, 10*time.Second), move.Reason)
			})
		}
	}
}

// The camera closes the owner's session, and accepts the standby before the owner has reconnected.
func TestStandbyThatWinsTheOnlySessionKeepsTheOwnersCause(t *testing.T) {
	for _, nextStandby := range []string{"capture-0", ""} {
		clocktest.Run(t, func(t *testing.T) {
			c, nodes := startNodes(t, cluster.PriorityCritical, cameraModel{kind: singleSessionCamera, gopLength: 25})
			c.assignCamera("capture-0", "")
			time.Sleep(2 * time.Second)
			c.assignCamera("capture-0", "capture-1")
			time.Sleep(6200 * time.Millisecond)
			nodes[0].mustReconnect.Store(true)
			time.Sleep(2500 * time.Millisecond)
			firstKeyframe := nodes[1].getPipeline(testCameraID).reception.getStreamingSince()
			require.NotZero(t, firstKeyframe)
			c.moveCamera("capture-1", nextStandby, cluster.Move{Reason: cluster.MoveReceiveLate, FirstKeyframe: firstKeyframe})
			time.Sleep(10 * time.Second)
			require.False(t, c.hasGapEvent(cluster.CauseCaptureFailover, 8*time.Second))
			require.False(t, c.hasGapEvent(cluster.CauseCaptureStalled, 8*time.Second))
			c.mutex.Lock()
			defer c.mutex.Unlock()
			require.True(t, slices.ContainsFunc(c.gapEvents, func(event cluster.Event) bool {
				return event.Gap.IsConfirmed && event.Gap.Cause == cluster.CauseCameraUnreachable
			}))
		})
	}
}

// The standby has an earlier failure to connect, and the drain's new owner is refused until after it has lost the camera.
func TestDrainIsNoFaultIfTheStandbyWinsTheOnlySession(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityCritical, cameraModel{kind: singleSessionCamera, gopLength: 25})
		c.assignCamera("capture-0", "")
		time.Sleep(2 * time.Second)
		c.assignCamera("capture-0", "capture-1")
		time.Sleep(6200 * time.Millisecond)
		nodes[1].getPipeline(testCameraID).observer.gaps.setCause(cluster.Gap{Cause: cluster.CauseCameraUnreachable}, 0, c.clock.Now())
		nodes[2].client.isPartitioned.Store(true) // It learns of the move after the standby has connected.
		c.moveCamera("capture-2", "capture-1", cluster.Move{Reason: cluster.MoveDrain, ClosesFirst: true})
		time.Sleep(400 * time.Millisecond)
		nodes[2].client.isPartitioned.Store(false)
		time.Sleep(2 * time.Second)
		firstKeyframe := nodes[1].getPipeline(testCameraID).reception.getStreamingSince()
		require.NotZero(t, firstKeyframe)
		c.moveCamera("capture-1", "capture-2", cluster.Move{Reason: cluster.MoveReceiveLate, FirstKeyframe: firstKeyframe})
		time.Sleep(10 * time.Second)
		require.Equal(t, 1, c.requireValidLog().gapCount)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		require.NotEmpty(t, c.gapEvents)
		for _, event := range c.gapEvents {
			require.Equal(t, cluster.CauseDiscontinuity, event.Gap.Cause, event.ID)
		}
	})
}

func TestStandbyContinuesAnOwnerThatDidNotMarkItsRefreshCycles(t *testing.T) {
	for _, reason := range []cluster.MoveReason{cluster.MoveDrain, cluster.MoveOwnerDead} {
		clocktest.Run(t, func(t *testing.T) {
			c, nodes := startNodes(t, cluster.PriorityCritical, cameraModel{kind: intraRefreshCamera, gopLength: 50})
			c.assignCamera("capture-0", "")
			time.Sleep(10 * time.Second)
			c.assignCamera("capture-0", "capture-1")
			time.Sleep(11500 * time.Millisecond)
			if reason == cluster.MoveOwnerDead {
				nodes[0].crash()
				time.Sleep(time.Second)
			}
			c.moveCamera("capture-1", "", cluster.Move{Reason: reason})
			time.Sleep(10 * time.Second)
			c.requireEveryFrame(c.getFrameIndex() - 50)
		})
	}
}

// The camera refuses every node from 8 s to 16 s, and its owner is drained at 13 s.
func TestOutageKeepsItsCauseAcrossADrain(t *testing.T) {
	for _, isDrained := range []bool{false, true} {
		clocktest.Run(t, func(t *testing.T) {
			c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{kind: singleSessionCamera, gopLength: 25})
			c.assignCamera("capture-0", "")
			time.Sleep(8200 * time.Millisecond)
			c.sessionCount.Add(1)
			nodes[0].mustReconnect.Store(true)
			time.Sleep(5 * time.Second)
			if isDrained {
				c.moveCamera("capture-1", "", cluster.Move{Reason: cluster.MoveDrain, ClosesFirst: true})
			}
			time.Sleep(3 * time.Second)
			c.sessionCount.Add(-1)
			time.Sleep(10 * time.Second)
			require.NotZero(t, c.requireValidLog().gapCount)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			require.NotEmpty(t, c.gapEvents)
			isDiscontinuity := slices.ContainsFunc(c.gapEvents, func(event cluster.Event) bool {
				return event.Gap.Cause == cluster.CauseDiscontinuity
			})
			require.False(t, isDiscontinuity)
		})
	}
}
