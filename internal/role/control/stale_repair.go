package control

import (
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// markStaleRepairReports gives a pending byte to each record node whose last comparison of inventories began before
// another node may have lost copies. Its backlog is then unknown, and an operator must not stop the next machine.
func markStaleRepairReports(status *controlclient.Status) {
	var latestLoss clock.Time
	for index := range status.Nodes {
		if node := &status.Nodes[index]; node.Alive && node.Report.Record != nil {
			latestLoss = max(latestLoss, node.Report.Record.Repair.LossAnnouncedAt)
		}
	}
	for index := range status.Nodes {
		// RoundStartedAt is zero before the first round.
		if node := &status.Nodes[index]; node.Alive && node.Report.Record != nil {
			if report := *node.Report.Record; report.Repair.RoundStartedAt != 0 && report.Repair.RoundStartedAt < latestLoss {
				report.Repair.PendingBytes, node.Report.Record = max(report.Repair.PendingBytes, 1), &report
			}
		}
	}
}
