package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/control/placement"
)

func (h *harness) sumReservedBytes() (reservedBytes int64) {
	for _, target := range h.space.listRepairTargets() {
		reservedBytes += target.ReservedBytes
	}
	return reservedBytes
}

func TestDipOfTheReceivedRateReleasesNoReservedSpace(t *testing.T) {
	runWithReservedSpace(t, func(t *testing.T, h *harness) {
		h.reportRecentVideo(0, 0)
		expectedBytes := h.sumReservedBytes()
		h.running["capture-0"].Report.Capture.IngestBytesPerSecond /= 2
		h.advanceTime(10 * time.Second)
		require.Equal(t, expectedBytes, h.sumReservedBytes())
		h.advanceTime(time.Minute)
		require.Less(t, h.sumReservedBytes(), expectedBytes*6/10, "cameras that stay below their declared rates")
	})
}

func TestLowBitrateCamerasAtTheLimitFitWhileARackStaysDown(t *testing.T) {
	runHarness(t, 2, 6, 0, func(t *testing.T, h *harness) {
		require.Nil(t, h.retention.setRetention(time.Hour, true))
		h.assignThreeRacks()
		for index := range 100 {
			h.admission.putCameras(&controlclient.PutCamerasRequest{Puts: []controlclient.CameraPut{
				{ID: fmt.Sprint(index), Spec: cluster.CameraSpec{BitrateMbps: 0.5}},
			}})
		}
		require.NotEmpty(t, h.store.cameras)
		h.advanceTime(time.Hour + 5*time.Minute)
		var maxAge time.Duration
		for range 150 {
			h.advanceTime(time.Second)
			maxAge = max(maxAge, h.clock.Now().Sub(h.store.header.Settings.ExpiryTime))
		}
		require.Less(t, maxAge, 2*time.Hour)
		// A commit of one segment has half a block of padding on average.
		storedRate := h.store.load.Total.MainBytesPerSecond + h.store.load.Total.CameraCount*vfs.BlockSize/2
		require.LessOrEqual(t, 2*float64(storedRate)*maxAge.Seconds(), 40e9, "the disks of two racks")
	})
}

func (h *harness) sumSpareBytes(domain string) (spareBytes int64) {
	for _, target := range h.space.listRepairTargets() {
		if target.Domain == domain {
			spareBytes += target.AvailableBytes - target.ReservedBytes
		}
	}
	return spareBytes
}

func TestRepairLeavesEachOfTwoRacksTheSpaceForOneCopy(t *testing.T) {
	runHarness(t, 1, 6, 10, func(t *testing.T, h *harness) {
		require.Nil(t, h.retention.setRetention(time.Hour, true))
		h.running["capture-0"].Report.Capture.IngestBytesPerSecond = float64(h.store.load.Total.MainBytesPerSecond)
		h.registerRecordNodes(6, func(index int, node *cluster.Node) {
			node.Domain, node.Capacity.DiskBytes = fmt.Sprint("rack-", index/2), []int64{10e9, 10e9, 30e9}[index/2]
		})
		for index := range 6 {
			heartbeat := h.running[fmt.Sprint("record-", index)]
			diskBytes := heartbeat.Registration.Capacity.DiskBytes
			heartbeat.Report.Record = &cluster.RecordReport{AvailableBytes: diskBytes, CapacityBytes: diskBytes}
		}
		delete(h.running, "record-0")
		delete(h.running, "record-1")
		h.advanceTime(10 * time.Second)
		require.LessOrEqual(t, float64(h.sumSpareBytes("rack-1")), 20e9-18e9, "one copy of ten cameras takes 18 GB")
		require.Positive(t, h.sumSpareBytes("rack-1"))
		require.Greater(t, float64(h.sumSpareBytes("rack-2")), 18e9)
	})
}

func TestRepairLeavesTheSpaceOfPreallocatedVolumes(t *testing.T) {
	runWithReservedSpace(t, func(t *testing.T, h *harness) {
		h.reportRecentVideo(7.2e9, time.Hour)
		expectedBytes := h.sumReservedBytes() + 6*0.5e9
		for _, report := range h.space.listRecordReports() {
			*report = cluster.RecordReport{AvailableBytes: 3.3e9, CapacityBytes: 11e9, Usage: report.Usage}
		}
		h.space.updateDiskSpace()
		require.InEpsilon(t, expectedBytes, h.sumReservedBytes(), 0.01)
	})
}

func TestSpaceThatExpiresBetweenProjectionsIsNotSpare(t *testing.T) {
	runWithReservedSpace(t, func(t *testing.T, h *harness) {
		h.reportRecentVideo(7.2e9, time.Hour)
		expectedBytes := h.sumSpareBytes(h.store.nodes["record-0"].GetFailureDomain())
		require.Positive(t, expectedBytes)
		h.space.listRecordReports()["record-0"].AvailableBytes += 0.3e9
		require.Equal(t, expectedBytes, h.sumSpareBytes(h.store.nodes["record-0"].GetFailureDomain()))
	})
}

func TestRepairLeavesEachNodeTheSpaceForItsShare(t *testing.T) {
	runWithReservedSpace(t, func(t *testing.T, h *harness) {
		h.reportRecentVideo(0, 0)
		h.running["record-0"].Report.Record = &cluster.RecordReport{
			AvailableBytes: 7e9, CapacityBytes: 10e9, Usage: []cluster.UsageBucket{{End: h.clock.Now(), Bytes: 3e9}},
		}
		h.advanceTime(2 * time.Second)
		require.Zero(t, h.sumSpareBytes(h.store.nodes["record-0"].GetFailureDomain()), "it records 7.2 GB before its 3 GB expire")
		require.Positive(t, h.sumSpareBytes(h.store.nodes["record-1"].GetFailureDomain()))
	})
}

func TestAdmissionCountsThePaddingOfShortSegments(t *testing.T) {
	runHarness(t, 1, 6, 0, func(t *testing.T, h *harness) {
		require.Nil(t, h.retention.setRetention(time.Hour, true))
		h.startNode("capture-0", cluster.RoleCapture).Registration.Capacity.SegmentDuration = 100 * time.Millisecond
		h.assignThreeRacks()
		for index := range 100 {
			h.admission.putCameras(&controlclient.PutCamerasRequest{Puts: []controlclient.CameraPut{
				{ID: fmt.Sprint(index), Spec: cluster.CameraSpec{BitrateMbps: 0.5}},
			}})
		}
		require.NotEmpty(t, h.store.cameras)
		storedRate := h.store.load.Total.MainBytesPerSecond + 10*h.store.load.Total.CameraCount*vfs.BlockSize/2
		require.LessOrEqual(t, 2*float64(storedRate)*time.Hour.Seconds(), 40e9, "the disks of two racks")
	})
}

// The nodes hold what the loss of a machine leaves once its video is repaired. If they had no spare space, repair would
// have stopped earlier.
func TestRepairOfOneMachineAtTheAdmissionLimitNeverRunsOutOfSpareSpace(t *testing.T) {
	const nodeCount, diskBytes, bucketCount = 12, 100e9, 32
	runHarness(t, 2, nodeCount, 0, func(t *testing.T, h *harness) {
		require.Nil(t, h.retention.setRetention(time.Hour, true))
		h.registerRecordNodes(nodeCount, func(_ int, node *cluster.Node) { node.Capacity.DiskBytes = diskBytes })
		for index := 0; h.putRetention(fmt.Sprint(index), 0, false) == nil; index++ {
			require.Less(t, index, 1000)
		}
		h.running["capture-0"].Report.Capture.IngestBytesPerSecond = float64(h.store.load.Total.MainBytesPerSecond)
		delete(h.running, "record-0")
		h.advanceTime(10 * time.Second)
		storedBytes := int64(findDiskSpaceLimit(h.space.getLimits()).GetUsage(h.store.load.Total)) / (nodeCount - 1)
		for index := 1; index < nodeCount; index++ {
			report := &cluster.RecordReport{AvailableBytes: diskBytes - storedBytes, CapacityBytes: diskBytes}
			// The buckets end half way between the projection's steps. The newest is half full.
			duration := placement.ComputeStoredDuration(time.Hour) / bucketCount
			for age := time.Duration(bucketCount - 1); age >= 0; age-- {
				end := h.clock.Now().Add(-age*duration - duration/2)
				report.Usage = append(report.Usage, cluster.UsageBucket{End: end, Bytes: storedBytes / bucketCount})
			}
			report.Usage = append(report.Usage, cluster.UsageBucket{End: h.clock.Now(), Bytes: storedBytes / bucketCount / 2})
			h.running[fmt.Sprint("record-", index)].Report.Record = report
		}
		h.advanceTime(2 * time.Second)
		for _, target := range h.space.listRepairTargets() {
			require.Greater(t, target.AvailableBytes-target.ReservedBytes, int64(diskBytes/100), "repair leaves 1%% by itself")
		}
	})
}
