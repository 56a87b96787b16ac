package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

func TestSaturatedNodeThatDoesNotLagYetReceivesNoCameras(t *testing.T) {
	runHarness(t, 4, 2, 200, func(t *testing.T, h *harness) {
		h.running["capture-0"].Report.Capture = &cluster.CaptureReport{
			CameraCount: 50, StreamingCount: 50, IsUplinkSaturated: true, AcknowledgedMbps: 100,
		}
		for range minLaggingReportCount {
			h.monitor.recordHeartbeat(h.running["capture-0"])
		}
		h.runMaintenance()
		require.Equal(t, 17, h.load.GetOwnedCount("capture-0"))
	})
}
