package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

func TestCamerasThatAPartialPartitionBlocksMoveAtOnce(t *testing.T) {
	runHarness(t, 3, 6, 300, func(t *testing.T, h *harness) {
		unreachable := []string{"record-0", "record-1", "record-2", "record-3"}
		countBlocked := func() (count int) {
			for _, camera := range h.cameras {
				if camera.Owner == "capture-0" && isBlocked(camera, unreachable) {
					count++
				}
			}
			return count
		}
		blockedCount := countBlocked()
		require.Greater(t, blockedCount, 100/sheddingDivisor)
		h.running["capture-0"].Report.Capture = &cluster.CaptureReport{
			CameraCount: 100, StreamingCount: 100, UnacknowledgedCount: blockedCount, UnreachableRecordNodes: unreachable,
		}
		h.advanceTime(maintenanceInterval)
		assert.Zero(t, countBlocked())
		assert.Equal(t, 100-blockedCount, h.load.GetOwnedCount("capture-0"))
	})
}

func TestNodeThatCannotSealIsNotRefilled(t *testing.T) {
	runHarness(t, 2, 4, 30, func(t *testing.T, h *harness) {
		report := h.startNode("empty", cluster.RoleCapture).Report.Capture
		report.UnreachableRecordNodes = []string{"record-0", "record-1"}
		h.advanceTime(time.Minute)
		require.Zero(t, h.load.GetOwnedCount("empty"))
		report.UnreachableRecordNodes = []string{"record-0"}
		h.advanceTime(time.Minute)
		assert.Equal(t, 10, h.load.GetOwnedCount("empty"))
	})
}
