package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

// relieveFirstNode makes capture-0 store half of its 50 cameras' bitrate, and returns how many it keeps.
func (h *harness) relieveFirstNode() int {
	h.running["capture-0"].Report.Capture = &cluster.CaptureReport{
		CameraCount: 50, StreamingCount: 50, LaggingCount: 30, AcknowledgedMbps: 100,
	}
	h.advanceTime(minLaggingReportCount * tickInterval)
	keptCount := h.load.GetOwnedCount("capture-0")
	h.running["capture-0"].Report.Capture = &cluster.CaptureReport{CameraCount: keptCount, StreamingCount: keptCount}
	return keptCount
}

func TestDrainAndFailoverDoNotRefillARelievedNode(t *testing.T) {
	for _, isFailover := range []bool{false, true} {
		runHarness(t, 6, 2, 300, func(t *testing.T, h *harness) {
			require.Equal(t, 17, h.relieveFirstNode())
			if isFailover {
				delete(h.running, "capture-1")
			} else {
				h.changeNodeState("capture-1", cluster.NodeDraining)
			}
			h.advanceTime(3 * time.Second)
			require.Zero(t, h.load.GetOwnedCount("capture-1"))
			require.Equal(t, 17, h.load.GetOwnedCount("capture-0"), "isFailover %t", isFailover)
		})
	}
}

func TestRelievedNodeIsRefilledWhenNoOtherRemains(t *testing.T) {
	runHarness(t, 2, 2, 100, func(t *testing.T, h *harness) {
		require.Equal(t, 17, h.relieveFirstNode())
		delete(h.running, "capture-1")
		h.advanceTime(3 * time.Second)
		require.Equal(t, 100, h.load.GetOwnedCount("capture-0"))
	})
}

func TestLaggingNodeIsRelievedDuringAnOutageOfManyCameras(t *testing.T) {
	runHarness(t, 3, 2, 150, func(t *testing.T, h *harness) {
		for _, name := range []string{"capture-1", "capture-2"} {
			h.running[name].Report.Capture = &cluster.CaptureReport{CameraCount: 50, StreamingCount: 30}
		}
		h.advanceTime(time.Second)
		require.Equal(t, 17, h.relieveFirstNode())
	})
}
