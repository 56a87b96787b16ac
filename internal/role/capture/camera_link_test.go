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
			isCameraAtFault := reason == cluster.MoveReceiveLate
			require.Equal(t, !isCameraAtFault, c.hasGapEvent(cluster.CauseCaptureStalled, 8*time.Second), reason)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			require.Equal(t, isCameraAtFault, slices.ContainsFunc(c.gapEvents, func(event cluster.Event) bool {
				return event.Gap.IsConfirmed && event.Gap.Cause == cluster.CauseCameraStalled
			}), reason)
		})
	}
}

// Congestion delays the owner's session from 8 s until after the move, and its node is later than its peers.
func TestCongestedCameraOfALateNodeKeepsItsCauseAtALostTrial(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
		c.assignCamera("capture-0", "")
		time.Sleep(8200 * time.Millisecond)
		for _, duration := range []time.Duration{1500 * time.Millisecond, 700 * time.Millisecond, time.Second} {
			nodes[0].isStalled.Store(!nodes[0].isStalled.Load())
			time.Sleep(duration)
		}
		c.moveCamera("capture-1", "", c.runTrial(nodes[1], cluster.MoveOwnerFailing, time.Minute))
		time.Sleep(10 * time.Second)
		knownbug.ExpectFailure(t, "camera-fault-blamed-on-cluster", func(t knownbug.T) {
			require.False(t, c.hasGapEvent(cluster.CauseCaptureStalled, 8*time.Second))
		})
	})
}
