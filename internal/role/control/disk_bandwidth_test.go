package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

func (h *harness) setRecordCapacity(capacity cluster.Capacity, report cluster.RecordReport) {
	for _, heartbeat := range h.running {
		if registration := *heartbeat.Registration; registration.Role == cluster.RoleRecord {
			registration.Capacity = capacity
			heartbeat.Registration, heartbeat.Report.Record = &registration, &report
		}
	}
	h.advanceTime(time.Second)
}

// offerLargeCamera offers a camera of 10 MB/s.
func (h *harness) offerLargeCamera() *controlclient.Error {
	put := controlclient.CameraPut{ID: "large", Spec: cluster.CameraSpec{BitrateMbps: 80}}
	return h.admission.putCameras(&controlclient.PutCamerasRequest{Puts: []controlclient.CameraPut{put}})[0].Err
}

func (h *harness) countMeasurementRequests() (count int) {
	for _, heartbeat := range h.running {
		if h.monitor.recordHeartbeat(heartbeat).MeasureDisks {
			count++
		}
	}
	return count
}

func TestLackOfDiskBandwidthStartsOneMeasurementOnAllRecordNodes(t *testing.T) {
	runHarness(t, 2, 3, 0, func(t *testing.T, h *harness) {
		report := cluster.RecordReport{MeasuresBandwidth: true}
		h.setRecordCapacity(cluster.Capacity{DiskBytesPerSecond: 1e6}, report)
		require.Zero(t, h.countMeasurementRequests())
		require.ErrorContains(t, h.offerLargeCamera(), "try again in 65 s")
		require.Equal(t, 3, h.countMeasurementRequests())

		h.advanceTime(65 * time.Second)
		require.ErrorContains(t, h.offerLargeCamera(), "add record machines")
		require.Zero(t, h.countMeasurementRequests())

		h.advanceTime(minDiskMeasurementInterval)
		require.ErrorContains(t, h.offerLargeCamera(), "try again in 65 s")
		h.setRecordCapacity(cluster.Capacity{DiskBytesPerSecond: 1e8}, report)
		require.Nil(t, h.offerLargeCamera())
	})
}

func TestDisksAreNotMeasuredWhenTheResultCannotAdmitTheCamera(t *testing.T) {
	runHarness(t, 2, 3, 0, func(t *testing.T, h *harness) {
		for name, testCase := range map[string]struct {
			networkBytesPerSecond float64
			report                cluster.RecordReport
		}{
			"configured bandwidth": {0, cluster.RecordReport{}},
			"saturated disks":      {0, cluster.RecordReport{MeasuresBandwidth: true, IsSaturated: true}},
			"exhausted network":    {1e6, cluster.RecordReport{MeasuresBandwidth: true}},
		} {
			h.setRecordCapacity(cluster.Capacity{DiskBytesPerSecond: 1e6, NetworkBytesPerSecond: testCase.networkBytesPerSecond},
				testCase.report)
			require.ErrorContains(t, h.offerLargeCamera(), "add record machines", name)
			require.Zero(t, h.countMeasurementRequests(), name)
		}
	})
}
