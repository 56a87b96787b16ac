package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStoppingNodeKeepsItsSuccessorUntilThatIsDead(t *testing.T) {
	runHarness(t, 2, 3, 4, func(t *testing.T, h *harness) {
		stopping := h.running["capture-0"]
		stopping.Report.Stopping = true
		h.electLeader(h.store.clone())
		delete(h.running, "capture-1")
		for range 1300 * time.Millisecond / tickInterval {
			require.True(t, h.monitor.recordHeartbeat(stopping).HasSuccessor)
			h.advanceTime(tickInterval)
		}
		h.advanceTime(5 * time.Second)
		require.False(t, h.monitor.recordHeartbeat(stopping).HasSuccessor)
	})
}
