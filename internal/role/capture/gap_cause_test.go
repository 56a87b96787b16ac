package capture

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/role/gateway/gapindex"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

// listGaps returns what a gateway lists, after the gap before the camera's first keyframe.
func (c *testCluster) listGaps() []gapindex.Gap {
	window := clock.Interval{End: clock.MaxTime}
	coverage, err := c.reader.ListRuns(c.t.Context(), testCameraID, window)
	require.NoError(c.t, err)
	camera := c.getCamera()
	camera.AdmittedAt = coverage.Runs[0].Start
	c.mutex.Lock()
	defer c.mutex.Unlock()
	events := slices.SortedStableFunc(slices.Values(c.gapEvents), func(a, b cluster.Event) int { return cmp.Compare(a.Time, b.Time) })
	return gapindex.FindGaps(gapindex.Facts{
		Camera: camera, Events: gapindex.ConvertEvents(events), Now: c.clock.Now(),
		Log: gapindex.Log{Window: window, Runs: coverage.Runs, AcknowledgedUntil: coverage.AcknowledgedUntil},
	})
}

// getListedCause returns the cause of the first gap whose start rounds to start.
func (c *testCluster) getListedCause(start time.Duration) cluster.GapCause {
	for _, gap := range c.listGaps() {
		if gap.Start.Sub(c.origin).Round(time.Second) == start {
			return gap.Cause
		}
	}
	return ""
}

// The owner lacks the camera from 8 s on, and still does after a candidate has connected at its first attempt. Only its
// peers' other cameras show whether the camera network was down meanwhile.
func TestOwnerThatLosesATrialAfterAnOutageIsAtFaultOnlyIfItsPeersHadNone(t *testing.T) {
	for arePeersLate, expected := range map[bool]cluster.GapCause{true: cluster.CauseCameraStalled, false: cluster.CauseCaptureStalled} {
		for _, outageDuration := range []time.Duration{2 * time.Second, 10 * time.Second} {
			clocktest.Run(t, func(t *testing.T) {
				c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
				c.assignCamera("capture-0", "")
				time.Sleep(8200 * time.Millisecond)
				c.arePeersLate.Store(arePeersLate)
				nodes[0].isStalled.Store(true)
				time.Sleep(outageDuration)
				c.arePeersLate.Store(false)
				c.moveCamera("capture-1", "", c.runTrial(nodes[1], cluster.MoveOwnerFailing, time.Minute))
				time.Sleep(10 * time.Second)
				gaps := c.listGaps()
				require.NotEmpty(t, gaps)
				for _, gap := range gaps {
					require.Equal(t, expected, gap.Cause)
				}
				require.True(t, c.hasGapEvent(expected, 8*time.Second), "the feed agrees with the list")
			})
		}
	}
}

func TestSlowFirstHandshakeDoesNotMakeAFailoverTheCamerasFault(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
		c.assignCamera("capture-0", "")
		time.Sleep(8200 * time.Millisecond)
		c.arePeersLate.Store(true) // A first handshake is not compared.
		nodes[0].crash()
		nodes[1].isStalled.Store(true)
		c.moveCamera("capture-1", "", cluster.Move{Reason: cluster.MoveOwnerDead})
		time.Sleep(2 * time.Second)
		nodes[1].isStalled.Store(false)
		time.Sleep(10 * time.Second)
		require.Len(t, c.listGaps(), 1)
		require.Equal(t, cluster.CauseCaptureFailover, c.listGaps()[0].Cause)
	})
}

// One large keyframe exceeds the credit until it is stored, and the camera then stalls.
func TestOnlyALongWaitForCreditExplainsALoss(t *testing.T) {
	for blockedDuration, expected := range map[time.Duration]cluster.GapCause{
		5 * time.Millisecond: cluster.CauseCameraStalled, time.Second: cluster.CauseStorageUnavailable,
	} {
		p := newIdlePipeline(nodetest.NewEnv(t, "owner", cluster.RoleCapture), cluster.Camera{})
		now := p.env.Clock.Now()
		p.observer.observeBackpressure()
		p.reception.recordBackpressure(clock.Interval{Start: now.Add(-blockedDuration), End: now})
		p.reception.setStreamingSince(1)
		require.Equal(t, expected, p.observer.explainLoss(cluster.Gap{Cause: cluster.CauseCameraStalled}, now.Add(-2*time.Second)).Cause)
	}
}

// The camera refuses every node from 8 s to 16 s. It moves after 1 s and again after 3 s, as in a rolling restart.
func TestRebootKeepsItsCauseAcrossTwoMoves(t *testing.T) {
	for _, firstReason := range []cluster.MoveReason{cluster.MoveDrain, cluster.MoveOwnerFailing} {
		clocktest.Run(t, func(t *testing.T) {
			c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{kind: singleSessionCamera, gopLength: 25})
			c.assignCamera("capture-0", "")
			time.Sleep(8200 * time.Millisecond)
			c.sessionCount.Add(1)
			nodes[0].mustReconnect.Store(true)
			for index, reason := range []cluster.MoveReason{firstReason, cluster.MoveDrain} {
				time.Sleep(time.Duration(index)*2*time.Second + 500*time.Millisecond)
				c.setCandidate(nodes[index+1].getName())
				time.Sleep(500 * time.Millisecond)
				c.moveCamera(nodes[index+1].getName(), "", cluster.Move{Reason: reason, ClosesFirst: true})
			}
			time.Sleep(3 * time.Second)
			c.sessionCount.Add(-1)
			time.Sleep(10 * time.Second)
			require.Len(t, c.listGaps(), 1, firstReason)
			require.Equal(t, cluster.CauseCameraUnreachable, c.listGaps()[0].Cause, firstReason)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			for _, event := range c.gapEvents {
				require.Equal(t, cluster.CauseCameraUnreachable, event.Gap.Cause, "%s: %s", firstReason, event.ID)
			}
		})
	}
}

// The camera refuses every node from 8 s to 18 s, and its owner dies before it has published that.
func TestOutageThatOutlastsAFailoverIsTheCamerasFromThen(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{kind: singleSessionCamera, gopLength: 25})
		c.assignCamera("capture-0", "")
		time.Sleep(8200 * time.Millisecond)
		c.sessionCount.Add(1)
		nodes[0].crash()
		time.Sleep(time.Second)
		c.moveCamera("capture-1", "", cluster.Move{Reason: cluster.MoveOwnerDead})
		time.Sleep(9 * time.Second)
		c.sessionCount.Add(-1)
		time.Sleep(10 * time.Second)
		require.Len(t, c.listGaps(), 2)
		require.Equal(t, cluster.CauseCaptureFailover, c.getListedCause(8*time.Second))
		require.Equal(t, cluster.CauseCameraUnreachable, c.getListedCause(9*time.Second))
	})
}

// Every camera is down from 8 s to 18 s. The owner then falls behind, and loses the camera before it has stored any new video.
func TestOutageKeepsItsCauseIfItsOwnerFallsBehindAfterIt(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 25})
		c.assignCamera("capture-0", "")
		time.Sleep(8200 * time.Millisecond)
		c.arePeersLate.Store(true)
		nodes[0].isStalled.Store(true)
		time.Sleep(9700 * time.Millisecond)
		c.arePeersLate.Store(false)
		nodes[0].env.Partition.SetRules(rpc.PartitionRules{BlockTo: testNodeset})
		nodes[0].isStalled.Store(false)
		time.Sleep(1600 * time.Millisecond)
		nodes[0].receiveDelay.Store(int64(1800 * time.Millisecond))
		time.Sleep(time.Second)
		c.moveCamera("capture-1", "", c.runTrial(nodes[1], cluster.MoveOwnerFailing, time.Minute))
		time.Sleep(2 * time.Second)
		nodes[0].env.Partition.SetRules(rpc.PartitionRules{})
		time.Sleep(30 * time.Second)
		require.Equal(t, cluster.CauseCameraStalled, c.getListedCause(8*time.Second))
		require.False(t, c.hasGapEvent(cluster.CauseCaptureStalled, 8*time.Second))
	})
}

// The successor of a crashed owner is healthy, and loses the camera before its first keyframe.
func TestCrashKeepsItsCauseAcrossARebalancingMove(t *testing.T) {
	for _, moveDelay := range []time.Duration{300 * time.Millisecond, 700 * time.Millisecond, 1200 * time.Millisecond} {
		clocktest.Run(t, func(t *testing.T) {
			c, nodes := startNodes(t, cluster.PriorityNormal, cameraModel{gopLength: 50})
			c.assignCamera("capture-0", "")
			time.Sleep(8200 * time.Millisecond)
			spoolDisk := nodes[0].crash()
			time.Sleep(4 * time.Second)
			c.startCaptureWithSpool("capture-3", spoolDisk).receiveDelay.Store(int64(time.Minute))
			c.assignCamera("capture-3", "")
			time.Sleep(moveDelay)
			c.moveCamera("capture-1", "", c.runTrial(nodes[1], cluster.MoveRebalance, time.Minute))
			time.Sleep(10 * time.Second)
			require.Len(t, c.listGaps(), 1)
			require.Equal(t, cluster.CauseCaptureFailover, c.listGaps()[0].Cause, moveDelay)
		})
	}
}
