package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

func TestIdleClusterWritesNothing(t *testing.T) {
	runHarness(t, 3, 7, 50, func(t *testing.T, h *harness) {
		expected := h.commitCount
		h.advanceTime(2 * pruningInterval)
		assert.Equal(t, expected, h.commitCount)
	})
}

func TestFailedOwnerIsScatteredAndRefilledGradually(t *testing.T) {
	runHarness(t, 4, 2, 120, func(t *testing.T, h *harness) {
		delete(h.running, "capture-0")
		h.advanceTime(900 * time.Millisecond)
		require.Equal(t, 30, h.load.GetOwnedCount("capture-0"))
		h.advanceTime(tickInterval)
		for _, name := range []string{"capture-1", "capture-2", "capture-3"} {
			require.Equal(t, 40, h.load.GetOwnedCount(name))
		}

		h.startNode("capture-0", cluster.RoleCapture)
		h.advanceTime(stablePeriod)
		require.Zero(t, h.load.GetOwnedCount("capture-0"))
		h.advanceTime(maintenanceInterval)
		require.Equal(t, maxRebalanceMoves, h.load.GetOwnedCount("capture-0"))
		h.advanceTime(time.Minute)
		assert.InDelta(t, 30, h.load.GetOwnedCount("capture-0"), 2)
	})
}

func TestNewOrStalledLeaderSuspectsOnlyNodesThatStaySilent(t *testing.T) {
	for name, interrupt := range map[string]func(*harness){
		"new":     func(h *harness) { h.electLeader(h.clone()) },
		"stalled": func(*harness) { time.Sleep(time.Minute) },
	} {
		runHarness(t, 3, 2, 30, func(t *testing.T, h *harness) {
			running := h.running
			delete(running, "capture-0")
			interrupt(h)
			h.running = nil
			h.advanceTime(1500 * time.Millisecond)
			for _, node := range h.nodes {
				require.Zero(t, node.DownSince, name)
			}
			h.running = running
			h.advanceTime(700 * time.Millisecond)
			assert.Equal(t, 15, h.load.GetOwnedCount("capture-1"), name)
		})
	}
}

func TestMassFailureWaitsAndNeverOverloadsTheSurvivor(t *testing.T) {
	runHarness(t, 0, 2, 0, func(t *testing.T, h *harness) {
		for index := range 4 {
			h.startNode(fmt.Sprint("capture-", index), cluster.RoleCapture).Registration.Capacity.EncodeBytesPerSecond = 10.1e6
		}
		h.advanceTime(time.Second)
		for index := range 40 {
			h.putCamera(fmt.Sprint(index), cluster.CameraSpec{BitrateMbps: 4})
		}
		for index := range 3 {
			delete(h.running, fmt.Sprint("capture-", index))
		}
		h.advanceTime(massFailureTimeout - tickInterval)
		require.Equal(t, 10, h.load.GetOwnedCount("capture-3"))
		h.advanceTime(time.Second)
		assert.Equal(t, 20, h.load.GetOwnedCount("capture-3"))
		assert.Equal(t, 20, h.buildStatus().UnassignedCount)
	})
}

func TestUnansweredHeartbeatsDoNotKeepAnOwner(t *testing.T) {
	runHarness(t, 2, 2, 10, func(t *testing.T, h *harness) {
		h.running["capture-0"].IsRetry = true
		h.advanceTime(2 * time.Second)
		assert.Equal(t, 10, h.load.GetOwnedCount("capture-1"))
		h.advanceTime(time.Minute)
		assert.NotZero(t, h.nodes["capture-0"].DownSince)
	})
}

func TestFailoverIsSharedEvenWithAnEmptyNode(t *testing.T) {
	runHarness(t, 5, 2, 500, func(t *testing.T, h *harness) {
		h.startNode("empty", cluster.RoleCapture)
		delete(h.running, "capture-0")
		h.advanceTime(2 * time.Second)
		assert.Zero(t, h.load.GetOwnedCount("capture-0"))
		assert.Equal(t, 30, h.load.GetOwnedCount("empty"))
	})
}

func TestStaggeredShutdownAndColdStartMoveNoCamera(t *testing.T) {
	runHarness(t, 3, 2, 30, func(t *testing.T, h *harness) {
		before := h.clone()
		for index := range 3 {
			h.running[fmt.Sprint("capture-", index)].Report.Stopping = true
			h.advanceTime(2 * tickInterval)
		}
		clear(h.running)
		h.advanceTime(time.Minute)
		for index := range 3 {
			h.startNode(fmt.Sprint("capture-", index), cluster.RoleCapture)
			h.advanceTime(2 * time.Second)
		}
		assert.Equal(t, before.cameras, h.cameras)
	})
}

func TestCameraThatFitsOnNoSingleNodeIsRefused(t *testing.T) {
	runHarness(t, 0, 2, 0, func(t *testing.T, h *harness) {
		for index := range 10 {
			h.startNode(fmt.Sprint("capture-", index), cluster.RoleCapture).Registration.Capacity.EncodeBytesPerSecond = 1e6
		}
		h.advanceTime(time.Second)
		result := h.admitCamera(controlclient.CameraPut{ID: "a", Spec: cluster.CameraSpec{BitrateMbps: 9}}, &admission{})
		require.ErrorIs(t, result.Err, controlclient.ErrRefused)
		assert.Equal(t, "encoder_cpu", result.Err.Resource)
	})
}

func TestStandbyIsOnAnotherMachineAndSucceedsTheOwner(t *testing.T) {
	runHarness(t, 0, 2, 0, func(t *testing.T, h *harness) {
		for index := range 6 {
			h.startNode(fmt.Sprint("capture-", index), cluster.RoleCapture).Registration.Machine = fmt.Sprint(index / 2)
		}
		h.advanceTime(time.Second)
		for index := range 30 {
			h.putCamera(fmt.Sprint(index), cluster.CameraSpec{BitrateMbps: 4, Priority: cluster.PriorityCritical})
		}
		before := h.clone()
		delete(h.running, "capture-0")
		delete(h.running, "capture-1")
		h.advanceTime(time.Second)
		for id, camera := range h.cameras {
			expectedOwner := before.cameras[id].Owner
			if h.running[expectedOwner] == nil {
				expectedOwner = before.cameras[id].Standby
			}
			assert.Equal(t, expectedOwner, camera.Owner)
			assert.Contains(t, h.running, camera.Standby)
			assert.NotEqual(t, h.nodes[camera.Owner].Machine, h.nodes[camera.Standby].Machine)
		}
		assert.Empty(t, h.putCamera("0", cluster.CameraSpec{BitrateMbps: 4}).Camera.Standby)
	})
}

func TestPlannedMovesKeepAHealthyStandby(t *testing.T) {
	runHarness(t, 3, 2, 0, func(t *testing.T, h *harness) {
		for index := range 30 {
			h.putCamera(fmt.Sprint(index), cluster.CameraSpec{BitrateMbps: 4, Priority: cluster.PriorityCritical})
		}
		for _, state := range []cluster.NodeState{cluster.NodeDraining, cluster.NodeActive} {
			before := h.clone()
			h.changeNodeState("capture-0", state)
			h.advanceTime(time.Minute)
			for id, camera := range before.cameras {
				if camera.Standby != "capture-0" {
					assert.Equal(t, camera.Standby, h.cameras[id].Standby)
				}
			}
		}
		assert.Equal(t, 10, h.load.GetOwnedCount("capture-0"))
	})
}

func TestDrainedNodeTakesCamerasOnlyAsTheLastOneRunning(t *testing.T) {
	runHarness(t, 2, 2, 10, func(t *testing.T, h *harness) {
		h.changeNodeState("capture-0", cluster.NodeDraining)
		require.Equal(t, 5, h.load.GetCameraCount("capture-0"), "it writes until its epochs are sealed")
		h.advanceTime(time.Minute)
		require.Zero(t, h.load.GetCameraCount("capture-0"))
		delete(h.running, "capture-1")
		h.advanceTime(time.Second)
		assert.Equal(t, 10, h.load.GetOwnedCount("capture-0"))
	})
}

func TestStorageOutageMovesNoCameraButIsolationDoes(t *testing.T) {
	runHarness(t, 3, 3, 30, func(t *testing.T, h *harness) {
		setStalled := func(index, count int) {
			report := h.running[fmt.Sprint("capture-", index)].Report.Capture
			report.UnacknowledgedCount, report.SpoolBytes = count, int64(count)
		}
		expectedCommitCount := h.commitCount
		for _, count := range []int{10, 0} {
			for index := range 3 { // The nodes notice the outage, and recover from it, at different times.
				setStalled(index, count)
				h.advanceTime(500 * time.Millisecond)
			}
			h.advanceTime(time.Minute)
		}
		require.Equal(t, expectedCommitCount, h.commitCount)

		setStalled(0, 10)
		h.advanceTime(majorStallTimeout + 3*tickInterval)
		require.Zero(t, h.load.GetOwnedCount("capture-0"))
		h.running["capture-0"].Report.Capture.UnacknowledgedCount = 0
		h.advanceTime(time.Minute)
		require.Zero(t, h.load.GetOwnedCount("capture-0"), "its spool is not empty")
		setStalled(0, 0)
		h.advanceTime(time.Minute)
		assert.Equal(t, 10, h.load.GetOwnedCount("capture-0"))
	})
}

func TestCongestionShedsFewCamerasAndOnlyToNodesWithoutLag(t *testing.T) {
	runHarness(t, 3, 2, 300, func(t *testing.T, h *harness) {
		congested := h.running["capture-0"].Report.Capture
		*congested = cluster.CaptureReport{CameraCount: 100, StreamingCount: 100, UnacknowledgedCount: 80}
		h.running["capture-1"].Report.Capture.MaxRecordingLag = 3 * time.Second
		h.advanceTime(time.Minute)
		require.Equal(t, 100, h.load.GetOwnedCount("capture-0"))
		congested.SlowRecordNodes = []string{"record-0"}
		h.advanceTime(sheddingInterval)
		assert.Equal(t, 95, h.load.GetOwnedCount("capture-0"))
		assert.Equal(t, 105, h.load.GetOwnedCount("capture-2"))
	})
}

func TestEvacuationsDoNotCascade(t *testing.T) {
	runHarness(t, 3, 2, 30, func(t *testing.T, h *harness) {
		for _, name := range []string{"capture-0", "capture-1"} {
			h.running[name].Report.Capture.UnacknowledgedCount = 10
			h.advanceTime(time.Minute)
			require.Equal(t, 15, h.load.GetOwnedCount("capture-2"))
		}
	})
}

func TestDetectorOutageMovesNoCameraButIsolationDoes(t *testing.T) {
	runHarness(t, 2, 2, 10, func(t *testing.T, h *harness) {
		for _, step := range []struct {
			usableCounts       [2]int
			expectedOwnedCount int
		}{{[2]int{0, 0}, 5}, {[2]int{2, 2}, 5}, {[2]int{0, 2}, 0}, {[2]int{2, 2}, 5}} {
			for index, usableCount := range step.usableCounts {
				h.running[fmt.Sprint("capture-", index)].Report.Analysis = &cluster.AnalysisReport{
					LaneCounts: map[cluster.Priority]int{cluster.PriorityNormal: 5}, UsableDetectCount: usableCount,
				}
			}
			h.advanceTime(30 * time.Second)
			require.Equal(t, step.expectedOwnedCount, h.load.GetOwnedCount("capture-0"))
		}
	})
}

func TestSamplingShareFollowsLiveDetectors(t *testing.T) {
	runHarness(t, 2, 0, 0, func(t *testing.T, h *harness) {
		h.running["capture-0"].Report.Analysis = &cluster.AnalysisReport{
			LaneCounts: map[cluster.Priority]int{cluster.PriorityNormal: 90},
		}
		h.running["capture-1"].Report.Analysis = &cluster.AnalysisReport{
			LaneCounts: map[cluster.Priority]int{cluster.PriorityNormal: 10},
		}
		for _, name := range []string{"detect-0", "detect-1"} {
			h.startNode(name, cluster.RoleDetect).Report.Detect = &cluster.DetectReport{CapacityFramesPerSecond: 200}
		}
		h.advanceTime(time.Second)
		assert.InEpsilon(t, 4, h.monitor.recordHeartbeat(h.running["capture-1"]).SamplingShare, 0.1)
		delete(h.running, "detect-0")
		h.advanceTime(3 * time.Second)
		assert.InEpsilon(t, 2, h.monitor.recordHeartbeat(h.running["capture-1"]).SamplingShare, 0.1)
	})
}

func TestStandbyReplacesAnOwnerThatRestartsBeforeItIsSuspected(t *testing.T) {
	runHarness(t, 3, 2, 0, func(t *testing.T, h *harness) {
		h.putCamera("tunnel", cluster.CameraSpec{BitrateMbps: 4, Priority: cluster.PriorityCritical})
		before := *h.cameras["tunnel"]
		before.Epochs = []cluster.Epoch{{Number: 1, Owner: before.Owner, OpenedAt: h.clock.Now()}}
		h.storeCamera(before)
		h.advanceTime(time.Second)
		h.running[before.Owner].Report.Capture = &cluster.CaptureReport{StartedAt: h.clock.Now()}
		h.advanceTime(time.Second)
		assert.Equal(t, before.Standby, h.cameras["tunnel"].Owner)
	})
}

func TestRecordNodeDrainsWhileTwoOthersRemain(t *testing.T) {
	for recordCount, expectedCameraCount := range map[int]int{2: 10, 3: 0, 4: 0, 6: 0} {
		runHarness(t, 2, recordCount, 10, func(t *testing.T, h *harness) {
			h.changeNodeState("record-0", cluster.NodeDraining)
			h.advanceTime(10 * time.Second)
			nodes := h.buildStatus().Nodes
			index := slices.IndexFunc(nodes, func(status controlclient.NodeStatus) bool {
				return status.Node.Name == "record-0"
			})
			assert.Equal(t, expectedCameraCount, nodes[index].CameraCount, "%d record nodes", recordCount)
		})
	}
}

func TestLaggingNodeShedsCamerasOnlyToNodesThatKeepUp(t *testing.T) {
	runHarness(t, 3, 2, 150, func(t *testing.T, h *harness) {
		h.advanceTime(2 * stablePeriod)
		setLaggingCounts := func(counts ...int) {
			for index, count := range counts {
				h.running[fmt.Sprint("capture-", index)].Report.Capture = &cluster.CaptureReport{
					CameraCount: 50, StreamingCount: 50, LaggingCount: count,
				}
			}
			h.advanceTime(4 * time.Second)
		}
		setLaggingCounts(5, 0, 0)
		require.Equal(t, 50, h.load.GetOwnedCount("capture-0"), "a few slow cameras")
		setLaggingCounts(30, 0, 0)
		require.Equal(t, 45, h.load.GetOwnedCount("capture-0"))
		setLaggingCounts(30, 30, 30)
		require.Equal(t, 45, h.load.GetOwnedCount("capture-0"), "a cluster-wide slowdown")
	})
}
