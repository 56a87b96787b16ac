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

func TestIdleClusterWritesOncePerExpiryInterval(t *testing.T) {
	runHarness(t, 3, 7, 50, func(t *testing.T, h *harness) {
		expected := h.commitCount
		h.advanceTime(2 * fullAuditInterval)
		assert.LessOrEqual(t, h.commitCount, expected+2, "only the confirmed time is committed")
	})
}

func TestFailedOwnerIsScatteredAndRefilledGradually(t *testing.T) {
	runHarness(t, 4, 2, 120, func(t *testing.T, h *harness) {
		delete(h.running, "capture-0")
		h.advanceTime(time.Second)
		require.Equal(t, 30, h.store.load.GetOwnedCount("capture-0"))
		h.advanceTime(tickInterval)
		for _, name := range []string{"capture-1", "capture-2", "capture-3"} {
			require.Equal(t, 40, h.store.load.GetOwnedCount(name))
		}
		for _, camera := range h.store.cameras {
			if latest, _ := camera.GetLatestEpoch(); len(camera.Epochs) > 1 {
				expected := cluster.Move{From: "capture-0", Reason: cluster.MoveOwnerDead, Time: h.clock.Now(), FirstKeyframe: 1}
				require.Equal(t, expected, camera.LastMove)
				require.False(t, latest.IsPlanned)
			}
		}

		h.startNode("capture-0", cluster.RoleCapture)
		h.advanceTime(25 * time.Second)
		require.Zero(t, h.store.load.GetOwnedCount("capture-0"))
		require.Zero(t, h.store.nodes["capture-0"].DownSince)
		h.advanceTime(time.Minute)
		assert.InDelta(t, 30, h.store.load.GetOwnedCount("capture-0"), 2)
	})
}

func TestNewOrStalledLeaderSuspectsOnlyNodesThatStaySilent(t *testing.T) {
	for name, interrupt := range map[string]func(*harness){
		"new":     func(h *harness) { h.electLeader(h.store.clone()) },
		"stalled": func(*harness) { time.Sleep(time.Minute) },
	} {
		runHarness(t, 3, 2, 30, func(t *testing.T, h *harness) {
			running := h.running
			delete(running, "capture-0")
			interrupt(h)
			h.running = nil
			h.advanceTime(1500 * time.Millisecond)
			for _, node := range h.store.nodes {
				require.Zero(t, node.DownSince, name)
			}
			h.running = running
			h.advanceTime(2500 * time.Millisecond) // The shared silence of 1.1 s has extended the timeout to 3.3 s.
			assert.Equal(t, 15, h.store.load.GetOwnedCount("capture-1"), name)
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
		h.advanceTime(5 * time.Second)
		require.Equal(t, 10, h.store.load.GetOwnedCount("capture-3"))
		h.advanceTime(time.Second)
		assert.Equal(t, 20, h.store.load.GetOwnedCount("capture-3"))
		assert.Equal(t, 20, h.reporter.buildStatus().UnassignedCount)
	})
}

func TestUnansweredHeartbeatsDoNotKeepAnOwner(t *testing.T) {
	runHarness(t, 2, 2, 10, func(t *testing.T, h *harness) {
		h.running["capture-0"].IsRetry = true
		h.advanceTime(2 * time.Second)
		assert.Equal(t, 10, h.store.load.GetOwnedCount("capture-1"))
		h.advanceTime(time.Minute)
		assert.NotZero(t, h.store.nodes["capture-0"].DownSince)
	})
}

func TestFailoverIsSharedEvenWithAnEmptyNode(t *testing.T) {
	runHarness(t, 5, 2, 500, func(t *testing.T, h *harness) {
		h.startNode("empty", cluster.RoleCapture)
		delete(h.running, "capture-0")
		h.advanceTime(2 * time.Second)
		assert.Zero(t, h.store.load.GetOwnedCount("capture-0"))
		assert.LessOrEqual(t, h.store.load.GetOwnedCount("empty"), 30)
	})
}

func TestStaggeredShutdownAndColdStartMoveNoCamera(t *testing.T) {
	runHarness(t, 3, 2, 30, func(t *testing.T, h *harness) {
		before := h.store.clone()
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
		for id, camera := range h.store.cameras {
			assert.Equal(t, before.cameras[id].Epochs, camera.Epochs)
		}
	})
}

func TestCameraThatFitsOnNoSingleNodeIsRefused(t *testing.T) {
	runHarness(t, 0, 2, 0, func(t *testing.T, h *harness) {
		for index := range 10 {
			h.startNode(fmt.Sprint("capture-", index), cluster.RoleCapture).Registration.Capacity.EncodeBytesPerSecond = 1e6
		}
		h.advanceTime(time.Second)
		result := h.admission.admitCamera(controlclient.CameraPut{ID: "a", Spec: cluster.CameraSpec{BitrateMbps: 9}}, &admissionTotal{})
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
		before := h.store.clone()
		delete(h.running, "capture-0")
		delete(h.running, "capture-1")
		h.advanceTime(time.Second + tickInterval)
		for id, camera := range h.store.cameras {
			expectedOwner := before.cameras[id].Owner
			if h.running[expectedOwner] == nil {
				expectedOwner = before.cameras[id].Standby
			}
			assert.Equal(t, expectedOwner, camera.Owner)
			assert.Contains(t, h.running, camera.Standby)
			assert.NotEqual(t, h.store.nodes[camera.Owner].Machine, h.store.nodes[camera.Standby].Machine)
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
			before := h.store.clone()
			h.changeNodeState("capture-0", state)
			h.advanceTime(time.Minute)
			for id, camera := range before.cameras {
				if camera.Standby != "capture-0" {
					assert.Equal(t, camera.Standby, h.store.cameras[id].Standby)
				}
			}
		}
		assert.Equal(t, 10, h.store.load.GetOwnedCount("capture-0"))
	})
}

func TestDrainedNodeTakesCamerasOnlyAsTheLastOneRunning(t *testing.T) {
	runHarness(t, 2, 2, 10, func(t *testing.T, h *harness) {
		h.changeNodeState("capture-0", cluster.NodeDraining)
		require.Equal(t, 5, h.store.load.GetCameraCount("capture-0"), "it writes until its epochs are sealed")
		h.advanceTime(time.Minute)
		require.Zero(t, h.store.load.GetCameraCount("capture-0"))
		delete(h.running, "capture-1")
		h.advanceTime(time.Second + tickInterval)
		assert.Equal(t, 10, h.store.load.GetOwnedCount("capture-0"))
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
		h.changeNodeState("detect-1", cluster.NodeDraining)
		h.advanceTime(time.Second)
		assert.InEpsilon(t, 2, h.monitor.recordHeartbeat(h.running["capture-1"]).SamplingShare, 0.1, "it still serves")
	})
}

func TestRecordNodeDrainsWhileTwoOthersRemain(t *testing.T) {
	for recordCount, expectedCameraCount := range map[int]int{2: 10, 3: 0, 4: 0, 6: 0} {
		runHarness(t, 2, recordCount, 10, func(t *testing.T, h *harness) {
			h.changeNodeState("record-0", cluster.NodeDraining)
			h.advanceTime(10 * time.Second)
			nodes := h.reporter.buildStatus().Nodes
			index := slices.IndexFunc(nodes, func(status controlclient.NodeStatus) bool {
				return status.Node.Name == "record-0"
			})
			assert.Equal(t, expectedCameraCount, nodes[index].CameraCount, "%d record nodes", recordCount)
		})
	}
}
