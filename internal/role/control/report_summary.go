package control

import (
	"log/slog"
	"time"

	"github.com/faircam/faircam/internal/role/control/planner"
)

// summarizeReport returns what the planner knew about a capture node, so that an operator can trace a move.
func summarizeReport(report planner.Report) slog.Value {
	attributes := []slog.Attr{slog.Int64("silence_ms", report.Silence.Milliseconds())}
	if capture := report.Capture; capture != nil {
		var receiveDelay, storageWait time.Duration
		for _, session := range capture.Sessions {
			if storageWait = max(storageWait, session.StorageWait); session.IsConnected {
				receiveDelay = max(receiveDelay, session.ReceiveDelay)
			}
		}
		attributes = append(attributes, slog.Int64("max_receive_delay_ms", receiveDelay.Milliseconds()),
			slog.Int64("max_storage_wait_ms", storageWait.Milliseconds()), slog.Int64("cpu_wait_ms", capture.CPUWait.Milliseconds()),
			slog.Int("stolen_percent", int(100*capture.StolenShare)), slog.Int("shed_percent", int(100*capture.ShedFraction)))
	}
	return slog.GroupValue(attributes...)
}
