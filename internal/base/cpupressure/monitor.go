// Package cpupressure measures how long this process waits for a CPU, and decides how much optional work it may do.
package cpupressure

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/base/parallelism"
	"github.com/faircam/faircam/internal/base/tick"
)

const (
	probeInterval = 50 * time.Millisecond
	// smoothingCount probes, about a second, make up the mean.
	smoothingCount = 20
	// maxSample keeps one pause of the process from counting as a long shortage.
	maxSample = probeInterval
	// idleSample is the wait on an idle machine.
	idleSample = 500 * time.Microsecond
)

// Monitor measures the time from a timer's expiry until its goroutine has passed the run queue. That includes the Go
// scheduler's and the kernel's queues, a cgroup's quota and the time that a hypervisor steals, of which no counter of
// the kernel has all. The zero value is ready, and it is safe for concurrent use.
type Monitor struct{ meanWait atomic.Int64 }

// Run measures until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	for ctx.Err() == nil {
		m.addSample(measureWait(parallelism.HasSpareProcessors(), func(delay time.Duration) {
			time.Sleep(delay)
			runtime.Gosched() // A goroutine that a timer has woken skips the run queue.
		}))
	}
}

// measureWait discounts what a lightly loaded process on one thread waits for itself: the timer slack, the other work of
// the tick, and a disk call that holds the thread. There the probe also runs at a tick, and so needs no wakeup.
func measureWait(hasSpareProcessors bool, sleep func(time.Duration)) time.Duration {
	start, delay := time.Now(), probeInterval
	if hasSpareProcessors {
		delay = tick.GetDelay(probeInterval)
	}
	sleep(delay)
	wait := time.Since(start) - delay
	if hasSpareProcessors && wait < parallelism.MaxRoundDuration {
		return min(wait, idleSample)
	}
	return wait
}

func (m *Monitor) addSample(wait time.Duration) {
	m.meanWait.Add(int64(min(wait, maxSample)-m.GetMeanWait()) / smoothingCount)
}

// GetMeanWait returns the recent mean wait for a CPU. It is below a millisecond on an idle machine.
func (m *Monitor) GetMeanWait() time.Duration { return time.Duration(m.meanWait.Load()) }
