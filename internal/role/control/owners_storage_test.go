package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

func TestOnlyAnOwnerThatMissesARunningRecordNodeIsIsolated(t *testing.T) {
	for _, isRecordNodeRunning := range []bool{true, false} {
		runHarness(t, 1, 2, 1, func(t *testing.T, h *harness) {
			if !isRecordNodeRunning {
				delete(h.running, "record-0")
			}
			wasIsolated := false
			for wait := tickInterval; wait < 10*time.Second; wait += tickInterval {
				h.running["capture-0"].Report.Capture = &cluster.CaptureReport{
					CameraCount: 1, StreamingCount: 1, UnreachableRecordNodes: []string{"record-0"},
					Sessions: []cluster.SessionReport{{Camera: "0", IsConnected: true, StorageWait: wait}},
				}
				h.advanceTime(tickInterval)
				wasIsolated = wasIsolated || slices.Contains(h.listWarningCodes(), "capture_isolated")
			}
			require.Equal(t, isRecordNodeRunning, wasIsolated)
		})
	}
}

func TestSoleOwnerIsIsolatedAtTheRecordNodesNextHeartbeat(t *testing.T) {
	runHarness(t, 1, 2, 1, func(t *testing.T, h *harness) {
		heartbeat := h.running["record-0"]
		delete(h.running, "record-0")
		for wait := tickInterval; wait <= time.Second+tickInterval; wait += tickInterval {
			require.NotContains(t, h.listWarningCodes(), "capture_isolated")
			if wait > time.Second {
				h.running["record-0"] = heartbeat
			}
			h.running["capture-0"].Report.Capture = &cluster.CaptureReport{
				CameraCount: 1, StreamingCount: 1, UnreachableRecordNodes: []string{"record-0"},
				Sessions: []cluster.SessionReport{{Camera: "0", IsConnected: true, StorageWait: wait}},
			}
			h.advanceTime(tickInterval)
		}
		require.Contains(t, h.listWarningCodes(), "capture_isolated")
	})
}

func TestQuickRestartOfARecordNodeDoesNotIsolateASoleOwner(t *testing.T) {
	runHarness(t, 1, 2, 1, func(t *testing.T, h *harness) {
		delete(h.running, "record-0")
		for wait := tickInterval; wait < 2*time.Second; wait += tickInterval {
			if wait >= time.Second && h.running["record-0"] == nil {
				h.startNode("record-0", cluster.RoleRecord)
			}
			h.running["capture-0"].Report.Capture = &cluster.CaptureReport{
				CameraCount: 1, StreamingCount: 1, UnreachableRecordNodes: []string{"record-0"},
				Sessions: []cluster.SessionReport{{Camera: "0", IsConnected: true, StorageWait: wait}},
			}
			h.advanceTime(tickInterval)
			require.NotContains(t, h.listWarningCodes(), "capture_isolated")
		}
	})
}
