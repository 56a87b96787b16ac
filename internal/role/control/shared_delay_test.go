package control

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

func TestLateHeartbeatsOfMostCaptureNodesExtendTheTimeoutOfOtherRoles(t *testing.T) {
	for lateCount, isDown := range map[int]bool{0: true, 1: true, 5: false} {
		runHarness(t, 5, 3, 0, func(t *testing.T, h *harness) {
			h.startNode("detect-0", cluster.RoleDetect)
			h.advanceTime(time.Second)
			delete(h.running, "detect-0")
			running := maps.Clone(h.running)
			for _, name := range []string{"capture-0", "capture-1", "capture-2", "capture-3", "capture-4"}[:lateCount] {
				delete(h.running, name)
			}
			h.advanceTime(900 * time.Millisecond)
			h.running = running
			h.advanceTime(2 * time.Second)
			require.Equal(t, isDown, h.store.nodes["detect-0"].DownSince != 0, "%d late nodes", lateCount)
			h.advanceTime(3 * time.Second)
			require.NotZero(t, h.store.nodes["detect-0"].DownSince)
		})
	}
}
