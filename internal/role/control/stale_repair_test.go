package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

func TestRepairIsPendingUntilEveryNodeHasComparedSinceARestart(t *testing.T) {
	runHarness(t, 1, 3, 1, func(t *testing.T, h *harness) {
		sumPendingBytes := func(name string, repair cluster.RepairReport) (pendingBytes int64) {
			h.running[name].Report.Record = &cluster.RecordReport{Repair: repair}
			h.advanceTime(time.Second)
			for _, node := range h.reporter.buildStatus().Nodes {
				if node.Report.Record != nil {
					pendingBytes += node.Report.Record.Repair.PendingBytes
				}
			}
			return pendingBytes
		}
		require.Zero(t, sumPendingBytes("record-2", cluster.RepairReport{}), "an earlier release")
		require.Zero(t, sumPendingBytes("record-1", cluster.RepairReport{RoundStartedAt: h.clock.Now()}))
		restartTime := h.clock.Now()
		require.Positive(t, sumPendingBytes("record-0", cluster.RepairReport{LossAnnouncedAt: restartTime, RoundStartedAt: restartTime}))
		require.Zero(t, sumPendingBytes("record-1", cluster.RepairReport{RoundStartedAt: h.clock.Now()}))
	})
}
