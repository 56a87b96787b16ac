package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// runWithReservedSpace has six record nodes of 10 GB, of whose limit of 47.5 GB twelve cameras reserve 45.1 GB.
func runWithReservedSpace(t *testing.T, test func(*testing.T, *harness)) {
	runHarness(t, 1, 6, 12, func(t *testing.T, h *harness) {
		require.Nil(t, h.retention.setRetention(time.Hour, true))
		h.running["capture-0"].Report.Capture.IngestBytesPerSecond = float64(h.store.load.Total.MainBytesPerSecond)
		test(t, h)
	})
}

// reportRecentVideo makes each record node report usedBytes from the last duration.
func (h *harness) reportRecentVideo(usedBytes int64, duration time.Duration) {
	report := cluster.RecordReport{AvailableBytes: 10e9 - usedBytes, CapacityBytes: 10e9}
	for index := range time.Duration(100) {
		report.Usage = append(report.Usage,
			cluster.UsageBucket{End: h.clock.Now().Add(-duration * index / 100), Bytes: usedBytes / 100})
	}
	h.setRecordCapacity(cluster.Capacity{DiskBytes: 10e9}, report)
	h.advanceTime(time.Second)
}

func TestVideoAboveTheDeclaredRatesUsesUpTheSpareDiskSpace(t *testing.T) {
	runWithReservedSpace(t, func(t *testing.T, h *harness) {
		isShort := func() bool { return h.monitor.recordHeartbeat(h.running["capture-0"]).IsDiskSpaceShort }
		h.reportRecentVideo(7.2e9, time.Hour)
		require.False(t, isShort(), "the declared rates")
		h.reportRecentVideo(2.2e9, 10*time.Minute)
		require.True(t, isShort(), "an excess of 6 GB is still stored when the reserved space is full")
		require.NotContains(t, h.listWarningCodes(), "overcommitted")
		h.reportRecentVideo(3e9, 10*time.Minute)
		require.NotContains(t, h.listWarningCodes(), "overcommitted", "third copies may use the machine in reserve")
		h.reportRecentVideo(4.5e9, 10*time.Minute)
		require.Contains(t, h.listWarningCodes(), "overcommitted")
	})
}

func TestRepairLeavesTheSpaceThatRecordingWillNeed(t *testing.T) {
	for downCount, expectedSpareBytes := range map[int]float64{1: 3.4e9, 2: 0} {
		runWithReservedSpace(t, func(t *testing.T, h *harness) {
			h.reportRecentVideo(7.2e9, time.Hour)
			for index := range downCount {
				delete(h.running, fmt.Sprint("record-", index))
			}
			h.advanceTime(10 * time.Second)
			var spareBytes int64
			for _, target := range h.space.listRepairTargets() {
				spareBytes += target.AvailableBytes - target.ReservedBytes
			}
			require.InDelta(t, expectedSpareBytes, spareBytes, 0.5e9)
		})
	}
}

func TestEveryNodesetHasAWriteQuorumWithSpace(t *testing.T) {
	runHarness(t, 2, 11, 57, func(t *testing.T, h *harness) {
		h.registerRecordNodes(8, func(_ int, node *cluster.Node) { node.Capacity.IsFull = true })
		h.advanceTime(2 * time.Minute)
		expectedCommitCount := h.commitCount
		h.advanceTime(time.Minute)
		require.Equal(t, expectedCommitCount, h.commitCount, "the nodesets have converged")
		for _, camera := range h.store.cameras {
			epoch, _ := camera.GetLatestEpoch()
			require.True(t, epoch.HasWriteQuorum(slices.DeleteFunc(slices.Clone(epoch.Nodeset), func(name string) bool {
				return h.store.nodes[name].Capacity.IsFull
			})), "%v", epoch.Nodeset)
		}
	})
}

func TestCopiesOfADecommissioningNodeDoNotCountAgainstTheByteBudget(t *testing.T) {
	runHarness(t, 1, 4, 1, func(t *testing.T, h *harness) {
		h.changeNodeState("record-0", cluster.NodeDecommissioning)
		h.reportRecentVideo(6e9, time.Second)
		h.advanceTime(time.Minute)
		require.Zero(t, h.store.header.Settings.ExpiryTime, "the three staying nodes have 18 of 19 GB")
	})
}

func (h *harness) assignThreeRacks() {
	h.registerRecordNodes(6, func(index int, node *cluster.Node) {
		node.Domain, node.Capacity.DiskBytes = fmt.Sprint("rack-", index/2), 10e9
	})
}

func TestDiskSpaceSufficesWhileARackStaysDown(t *testing.T) {
	runHarness(t, 1, 6, 0, func(t *testing.T, h *harness) {
		require.Nil(t, h.retention.setRetention(time.Hour, true))
		h.assignThreeRacks()
		for index := range 20 {
			h.admission.putCameras(&controlclient.PutCamerasRequest{Puts: []controlclient.CameraPut{
				{ID: fmt.Sprint(index), Spec: cluster.CameraSpec{BitrateMbps: 4}},
			}})
		}
		require.Len(t, h.store.cameras, 10, "each reserves 3.8 GB of the 38 GB of two racks")
		delete(h.running, "record-0")
		delete(h.running, "record-1")
		h.advanceTime(10 * time.Second)
		require.NotContains(t, h.listWarningCodes(), "overcommitted")
	})
}

func TestClusterThatReservesOnlyAMachineIsWarnedAndCanStillHold(t *testing.T) {
	runWithReservedSpace(t, func(t *testing.T, h *harness) {
		h.assignThreeRacks()
		require.Contains(t, h.listWarningCodes(), "overcommitted")
		require.Nil(t, h.holds.putHold(&controlclient.HoldRequest{Camera: "0", Hold: cluster.Hold{
			ID: "hold", Interval: clock.Interval{Start: h.clock.Now(), End: h.clock.Now().Add(36 * time.Minute)}, // in three copies
		}}))
	})
}

func TestCameraIsAdmittedAgainOnlyIfItsFutureHoldsFit(t *testing.T) {
	runWithReservedSpace(t, func(t *testing.T, h *harness) {
		h.reportRecentVideo(0, 0)
		require.Nil(t, h.admission.removeCamera("0"))
		hold := &controlclient.HoldRequest{Camera: "0", Hold: cluster.Hold{
			ID: "day", Interval: clock.Interval{Start: h.clock.Now(), End: h.clock.Now().Add(24 * time.Hour)},
		}}
		require.Nil(t, h.holds.putHold(hold))
		put := controlclient.CameraPut{ID: "0", Spec: cluster.CameraSpec{BitrateMbps: 4}}
		require.ErrorContains(t, h.admission.putCameras(&controlclient.PutCamerasRequest{Puts: []controlclient.CameraPut{put}})[0].Err,
			"disk_space")
		require.Nil(t, h.holds.releaseHold(hold))
		h.putCamera(put.ID, put.Spec)
	})
}

func TestRecordNodesEvictExcessOnlyIfTheDisksWillFill(t *testing.T) {
	runWithReservedSpace(t, func(t *testing.T, h *harness) {
		isShort := func() bool { return h.monitor.recordHeartbeat(h.running["record-0"]).IsDiskSpaceShort }
		h.reportRecentVideo(2.2e9, 10*time.Minute)
		require.False(t, isShort(), "the excess fits on the machine in reserve")
		h.reportRecentVideo(7.2e9, 30*time.Minute)
		require.True(t, isShort())
	})
}

func TestHoldsAtTheirAllowanceLeaveSpaceToRepairOneMachine(t *testing.T) {
	runWithReservedSpace(t, func(t *testing.T, h *harness) {
		h.reportRecentVideo(7.2e9, time.Hour)
		require.Nil(t, h.holds.putHold(&controlclient.HoldRequest{Camera: "0", Hold: cluster.Hold{
			ID: "hold", Interval: clock.Interval{Start: h.clock.Now(), End: h.clock.Now().Add(36 * time.Minute)}, // in three copies
		}}))
		delete(h.running, "record-0")
		h.advanceTime(10 * time.Second)
		for _, target := range h.space.listRepairTargets() {
			require.Greater(t, target.AvailableBytes-target.ReservedBytes, target.CapacityBytes/100)
		}
	})
}

func TestAdmissionCountsDisksThatJoinedAfterTheLastProjection(t *testing.T) {
	runWithReservedSpace(t, func(t *testing.T, h *harness) {
		h.reportRecentVideo(1e9, 10*time.Minute)
		nodes := h.store.nodes
		h.store.nodes, h.store.layout = nil, nil
		h.space.updateDiskSpace()
		h.store.nodes, h.store.layout = nodes, nil
		limit := findDiskSpaceLimit(h.space.getLimits())
		require.LessOrEqual(t, limit.GetUsage(h.store.load.Total), limit.Amount)
	})
}
