package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

func TestCaptureNodeIsRemovedOnlyOnceItsVideoIsStoredOrGivenUp(t *testing.T) {
	for name, finish := range map[string]func(*harness){
		"stored": func(h *harness) {
			report := &h.running["capture-0"].Report
			report.Evacuated, report.UnstoredBytes = true, 0
		},
		"given up": func(h *harness) {
			delete(h.running, "capture-0")
			h.electLeader(h.store.clone())
			h.advanceTime(time.Minute)
			require.Equal(h.t, cluster.NodeDecommissioning, h.store.nodes["capture-0"].State, "silence is no evidence")
			h.changeNodeState("capture-0", cluster.NodeDecommissioning)
		},
	} {
		runHarness(t, 2, 2, 0, func(t *testing.T, h *harness) {
			heartbeat := h.startNode("capture-0", cluster.RoleCapture)
			heartbeat.Report.Evacuated, heartbeat.Report.UnstoredBytes = false, 500
			h.changeNodeState("capture-0", cluster.NodeDecommissioning)
			h.advanceTime(time.Minute)
			require.Equal(t, cluster.NodeDecommissioning, h.store.nodes["capture-0"].State, name)
			require.EqualValues(t, 500, h.members.getDecommissionProgress(h.store.nodes["capture-0"]).RemainingBytes, name)
			finish(h)
			h.advanceTime(2 * time.Second)
			require.Equal(t, cluster.NodeRemoved, h.store.nodes["capture-0"].State, name)
		})
	}
}

func TestDecommissionLeavesRoomForHolds(t *testing.T) {
	runHarness(t, 1, 4, 4, func(t *testing.T, h *harness) {
		require.Nil(t, h.retention.setRetention(time.Hour, true))
		h.setRecordCapacity(cluster.Capacity{DiskBytes: 10e9}, cluster.RecordReport{}) // 7.9 camera-hours, and then 5.3
		require.Nil(t, h.space.checkRemainingCapacity(h.store.nodes["record-0"], false))
		require.Nil(t, h.holds.putHold(&controlclient.HoldRequest{Camera: "0", Hold: cluster.Hold{
			ID: "hold", Interval: clock.Interval{Start: h.clock.Now(), End: h.clock.Now().Add(3 * time.Hour)},
		}}))
		require.ErrorContains(t, h.space.checkRemainingCapacity(h.store.nodes["record-0"], false), "disk_space")
	})
}

func TestDecommissionLeavesRoomForTheVideoOfRemovedCameras(t *testing.T) {
	runHarness(t, 1, 5, 1, func(t *testing.T, h *harness) {
		require.Nil(t, h.retention.setRetention(time.Hour, true))
		h.reportRecentVideo(6e9, time.Hour) // 30 GB, of which the camera's reservation explains 3.6 GB
		request := &controlclient.NodeStateRequest{Node: "record-0", State: cluster.NodeDecommissioning}
		require.Nil(t, h.members.setNodeState(request))
		request.Node = "record-1"
		require.ErrorContains(t, h.members.setNodeState(request), "disk_space")
		request.IsForced = true
		require.Nil(t, h.members.setNodeState(request))
	})
}

func TestRecordNodesAreRemovedOnlyOnceTheirEventsAreCopied(t *testing.T) {
	runHarness(t, 0, 0, 0, func(t *testing.T, h *harness) {
		startNodes := func(names ...string) {
			for _, name := range names {
				heartbeat := h.startNode(name, cluster.RoleRecord)
				heartbeat.Registration.FormatVersion, heartbeat.Report.Evacuated = cluster.FormatVersion, true
				heartbeat.Report.Record = &cluster.RecordReport{Events: &cluster.EventStoreReport{IsUsable: true}}
			}
			h.advanceTime(stablePeriod)
		}
		finishCopy := func() {
			for _, heartbeat := range h.running {
				if report := heartbeat.Report.Record; report != nil {
					report.Events.CopiedVersion = controlclient.DecodeEventGroup(h.store.documents[eventGroupID]).Version
				}
			}
			h.advanceTime(stablePeriod)
		}
		requireState := func(expected cluster.NodeState, names ...string) {
			t.Helper()
			for _, name := range names {
				require.Equal(t, expected, h.store.nodes[name].State, name)
			}
		}
		startNodes("old-0", "old-1")
		finishCopy()
		startNodes("new-0", "new-1")
		h.changeNodeState("old-0", cluster.NodeDecommissioning)
		h.changeNodeState("old-1", cluster.NodeDecommissioning)
		h.advanceTime(time.Minute)
		requireState(cluster.NodeDecommissioning, "old-0", "old-1")
		require.ElementsMatch(t, []string{"new-0", "new-1"}, h.members.getDecommissionProgress(h.store.nodes["old-0"]).WaitingFor)
		finishCopy()
		requireState(cluster.NodeRemoved, "old-0", "old-1")
	})
}

func TestGatewayIsRemovedOnlyOnceItsEventsAreStoredOrGivenUp(t *testing.T) {
	requireWaiting := func(h *harness) {
		h.advanceTime(time.Minute)
		require.Equal(h.t, cluster.NodeDecommissioning, h.store.nodes["gateway-0"].State)
	}
	for name, finish := range map[string]func(*harness, *cluster.NodeReport){
		"stored": func(h *harness, report *cluster.NodeReport) {
			report.Gateway.HasUnstoredEvents = false
			requireWaiting(h) // The gateway has not learned of its decommission.
			report.Evacuated = true
		},
		"given up": func(h *harness, _ *cluster.NodeReport) {
			delete(h.running, "gateway-0")
			requireWaiting(h)
			h.changeNodeState("gateway-0", cluster.NodeDecommissioning)
		},
		"given up under a new leader": func(h *harness, _ *cluster.NodeReport) {
			delete(h.running, "gateway-0")
			h.electLeader(h.store.clone())
			requireWaiting(h)
			h.changeNodeState("gateway-0", cluster.NodeDecommissioning)
		},
		"stopped without unstored events": func(h *harness, report *cluster.NodeReport) {
			report.Gateway.HasUnstoredEvents = false
			h.advanceTime(time.Second)
			delete(h.running, "gateway-0")
		},
		"earlier release": func(h *harness, report *cluster.NodeReport) {
			heartbeat := h.running["gateway-0"]
			delete(h.running, "gateway-0")
			h.electLeader(h.store.clone())
			h.advanceTime(3 * time.Second)
			require.Equal(h.t, cluster.NodeDecommissioning, h.store.nodes["gateway-0"].State, "the new leader has no report")
			h.running["gateway-0"], report.Gateway = heartbeat, nil
		},
	} {
		runHarness(t, 0, 2, 0, func(t *testing.T, h *harness) {
			report := &h.startNode("gateway-0", cluster.RoleGateway).Report
			report.Gateway = &cluster.GatewayReport{HasUnstoredEvents: true}
			h.advanceTime(time.Second)
			h.changeNodeState("gateway-0", cluster.NodeDecommissioning)
			requireWaiting(h)
			finish(h, report)
			h.advanceTime(10 * time.Second)
			require.Equal(t, cluster.NodeRemoved, h.store.nodes["gateway-0"].State, name)
		})
	}
}

func TestNewLeaderNoticesThatARemovedCaptureNodeStops(t *testing.T) {
	runHarness(t, 3, 2, 4, func(t *testing.T, h *harness) {
		h.changeNodeState("capture-0", cluster.NodeDecommissioning)
		h.advanceTime(time.Minute)
		h.electLeader(h.store.clone())
		h.advanceTime(time.Minute)
		require.Contains(t, h.listWarningCodes(), "removed_node_running")
		require.Zero(t, h.store.load.GetCameraCount("capture-0"))
		delete(h.running, "capture-0")
		h.advanceTime(time.Minute)
		require.NotContains(t, h.listWarningCodes(), "removed_node_running")
		require.NotZero(t, h.store.nodes["capture-0"].DownSince)
	})
}

func TestGatewayThatFailedWithTheLeaderNeedsOneDecommission(t *testing.T) {
	runHarness(t, 0, 2, 0, func(t *testing.T, h *harness) {
		h.startNode("gateway-0", cluster.RoleGateway)
		h.advanceTime(time.Second)
		delete(h.running, "gateway-0")
		h.electLeader(h.store.clone())
		h.changeNodeState("gateway-0", cluster.NodeDecommissioning)
		h.advanceTime(10 * time.Second)
		require.Equal(t, cluster.NodeRemoved, h.store.nodes["gateway-0"].State)
	})
}

func TestPartnersFollowTheChangesOfNodesets(t *testing.T) {
	runHarness(t, 0, 0, 0, func(t *testing.T, h *harness) {
		storeNodesets := func(id string, nodesets ...[]string) {
			camera := cluster.Camera{ID: id}
			for _, nodeset := range nodesets {
				camera.Epochs = append(camera.Epochs, cluster.Epoch{Nodeset: nodeset})
			}
			h.store.storeCamera(camera)
		}
		requirePartners := func(expected []string) {
			partners, isKnown := h.store.listPartners("dead")
			require.True(t, isKnown)
			require.Equal(t, expected, partners)
		}
		storeNodesets("0", []string{"dead", "a", "b"}, []string{"c", "a"})
		storeNodesets("1", []string{"a", "dead"})
		requirePartners([]string{"a", "b"})
		storeNodesets("0", []string{"dead", "d"})
		requirePartners([]string{"a", "d"})
		h.store.deleteCamera("1")
		requirePartners([]string{"d"})

		for _, id := range []string{"2", "3"} {
			storeNodesets(id, slices.Repeat([][]string{{"dead", "e"}}, maxIndexedEpochs)...)
		}
		h.store.partners = partnerIndex{}
		_, isKnown := h.store.listPartners("dead")
		require.False(t, isKnown)
		storeNodesets("2", []string{"dead", "f"})
		storeNodesets("3", []string{"dead", "g"})
		h.members.completeDecommissions()
		requirePartners([]string{"d", "f", "g"})
	})
}
