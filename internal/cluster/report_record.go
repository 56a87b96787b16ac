package cluster

import (
	"time"

	"github.com/faircam/faircam/internal/clock"
)

// RecordReport is a record node's storage state.
type RecordReport struct {
	UsedBytes     int64
	CapacityBytes int64
	OldestVideo   clock.Time
	SyncLatency   time.Duration
	Alarms        []string
}
