package protocol

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// minIdleDuration is how long a writer must have had nothing to write before it leaves time to imports, unless its
// input is offline. A writer that later has video for that time loses none, but needs another takeover.
const minIdleDuration = 10 * time.Second

// raiseImportFloor promises to append nothing more before requested, if that has passed and the writer is idle. It
// returns the floor, or zero if the log has reached it. The promise need not be durable, because the next writer seals
// every earlier import and starts after it.
func (w *Writer) raiseImportFloor(requested clock.Time) clock.Time {
	if requested > w.importFloor && requested <= w.sender.runtime.GetClusterTime() && w.isIdle() {
		w.importFloor = requested
	}
	if w.importFloor <= w.acknowledgedEnd {
		return 0
	}
	return w.importFloor
}

// isIdle reports whether the writer expects no more video from the past. It need not be right, since Append enforces the
// floor.
func (w *Writer) isIdle() bool {
	return len(w.window) == 0 && (w.sender.runtime.GetUptime()-w.idleSince >= minIdleDuration ||
		w.options.IsInputOffline != nil && w.options.IsInputOffline())
}
