package simulator

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// latenessTracker measures how late sessions wake from their timers. A session that is blocked on
// its client's socket has no timer, so a slow client does not count as lateness.
type latenessTracker struct {
	limit   time.Duration
	maximum atomic.Int64 // nanoseconds

	mutex sync.Mutex
	worst clock.Interval // the longest delay above limit since takeInterval
}

func (t *latenessTracker) recordWakeup(dueTime, now clock.Time) {
	lateness := now.Sub(dueTime)
	for maximum := t.maximum.Load(); int64(lateness) > maximum; maximum = t.maximum.Load() {
		t.maximum.CompareAndSwap(maximum, int64(lateness))
	}
	if lateness <= t.limit {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if lateness > t.worst.End.Sub(t.worst.Start) {
		t.worst = clock.Interval{Start: dueTime, End: now}
	}
}

// takeInterval returns the longest delay above the limit since the last call, or the zero interval.
func (t *latenessTracker) takeInterval() (interval clock.Interval) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	interval, t.worst = t.worst, clock.Interval{}
	return interval
}
