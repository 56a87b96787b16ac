package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

func TestLaggingNodeShedsWhatItsThroughputCannotCarry(t *testing.T) {
	for expectedCount, laggingNodes := range map[int][]string{17: {"capture-0"}, 50: {"capture-0", "capture-1"}} {
		runHarness(t, 4, 2, 200, func(t *testing.T, h *harness) {
			for _, name := range laggingNodes {
				h.running[name].Report.Capture = &cluster.CaptureReport{
					CameraCount: 50, StreamingCount: 50, LaggingCount: 30, AcknowledgedMbps: 100,
				}
			}
			h.advanceTime(tickInterval)
			require.Equal(t, 50, h.load.GetOwnedCount("capture-0"), "one report")
			h.advanceTime(tickInterval)
			require.Equal(t, expectedCount, h.load.GetOwnedCount("capture-0"))
			h.advanceTime(time.Second)
			require.Equal(t, expectedCount, h.load.GetOwnedCount("capture-0"), "the same throughput while the backlog drains")
		})
	}
}
