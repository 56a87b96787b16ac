// Package cpupressure measures how long this process waits for a CPU, and decides how much optional work it may do.
package cpupressure

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"
)

const (
	probeInterval = 50 * time.Millisecond
	// smoothingCount probes, about a second, make up the mean.
	smoothingCount = 20
	// maxSample keeps one pause of the process from counting as a long shortage.
	maxSample = probeInterval
)

// Monitor measures the time from a timer's expiry until its goroutine has passed the run queue. That includes the Go
// scheduler's and the kernel's queues, a cgroup's quota and the time that a hypervisor steals, of which no counter of
// the kernel has all. The zero value is ready, and it is safe for concurrent use.
type Monitor struct{ meanWait atomic.Int64 }

// Run measures until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	for ctx.Err() == nil {
		start := time.Now()
		time.Sleep(probeInterval)
		runtime.Gosched() // A goroutine that a timer has woken skips the run queue.
		m.addSample(time.Since(start) - probeInterval)
	}
}

func (m *Monitor) addSample(wait time.Duration) {
	m.meanWait.Add(int64(min(wait, maxSample)-m.GetMeanWait()) / smoothingCount)
}

// GetMeanWait returns the recent mean wait for a CPU. It is below a millisecond on an idle machine.
func (m *Monitor) GetMeanWait() time.Duration { return time.Duration(m.meanWait.Load()) }
