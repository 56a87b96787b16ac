// Package parallelism keeps a lightly loaded process on one thread, and gives a burst every core.
//
// With an idle processor, Go wakes another thread whenever a goroutine becomes runnable. A pipeline of short steps then
// moves between cores and spends more on wakeups than on its work. Goroutines have no affinity, so the only control is
// GOMAXPROCS (journal/single-thread.md).
package parallelism

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/base/measure"
	"github.com/faircam/faircam/internal/base/tick"
)

const (
	// checkPeriod plus MaxRoundDuration bounds how long a burst runs on one thread.
	checkPeriod = 2 * tick.Interval
	// MaxRoundDuration is the time within which one thread must finish all work that is runnable at a tick.
	MaxRoundDuration = 20 * time.Millisecond
	// A process returns to one thread after a whole usageWindow with less than maxSerialCores of CPU time.
	usageWindow    = time.Second
	maxSerialCores = 0.5
)

// WaitForRound lets the other runnable work go first, so that the caller can batch its results. On one thread that
// needs no timer, and so no second wakeup.
func WaitForRound() {
	if runtime.GOMAXPROCS(0) == 1 {
		runtime.Gosched()
	} else {
		time.Sleep(500 * time.Microsecond)
	}
}

// FinishRound yields once, and with spare processors until no other work is runnable, including what that work starts.
func FinishRound() {
	deadline := time.Now().Add(MaxRoundDuration)
	yieldUntilIdle(func() bool { return time.Now().Before(deadline) })
}

// yieldingCount is the number of goroutines in yieldUntilIdle, which do not wait for each other.
var yieldingCount atomic.Int64

func yieldUntilIdle(mayContinue func() bool) {
	yieldingCount.Add(1)
	defer yieldingCount.Add(-1)
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	for runtime.Gosched(); HasSpareProcessors() && mayContinue(); runtime.Gosched() {
		if metrics.Read(runnable); int64(runnable[0].Value.Uint64()) < yieldingCount.Load() {
			return
		}
	}
}

var hasSpareProcessors atomic.Bool

// HasSpareProcessors reports whether a Governor keeps the process on one thread although it may use more.
func HasSpareProcessors() bool { return hasSpareProcessors.Load() }

// Governor sets GOMAXPROCS to 1 or to its limit. A process has at most one.
type Governor struct {
	mutex       sync.Mutex
	limit       int
	isSerial    bool
	windowStart time.Time
	windowCPU   time.Duration // the process's CPU time at windowStart
}

// NewGovernor returns a governor whose limit is the current GOMAXPROCS.
func NewGovernor() *Governor { return &Governor{limit: runtime.GOMAXPROCS(0)} }

// GetLimit returns the number of processors that a burst may use.
func (g *Governor) GetLimit() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.limit
}

// AddProcessors raises the limit by count.
func (g *Governor) AddProcessors(count int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.limit += count
	g.setSerial(g.isSerial)
}

// Run follows the load until ctx ends, and then restores the limit.
func (g *Governor) Run(ctx context.Context) {
	g.useAllProcessors()
	defer g.useAllProcessors()
	for tick.Sleep(ctx, checkPeriod) {
		if isSerial := g.evaluateUsage(); !isSerial {
			continue
		}
		// A timer's goroutine runs ahead of the run queue. Elapsed time also reveals a thread that the kernel starves.
		overload := time.AfterFunc(MaxRoundDuration, g.useAllProcessors)
		yieldUntilIdle(func() bool { return true })
		overload.Stop()
	}
}

func (g *Governor) useAllProcessors() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.setSerial(false)
	g.windowStart, g.windowCPU = time.Now(), measure.GetOwnCPUTime()
}

// evaluateUsage chooses the mode at the end of each window, and returns the current one.
func (g *Governor) evaluateUsage() (isSerial bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if elapsed := time.Since(g.windowStart); elapsed >= usageWindow {
		cpuTime := measure.GetOwnCPUTime()
		g.setSerial(float64(cpuTime-g.windowCPU) < maxSerialCores*float64(elapsed))
		g.windowStart, g.windowCPU = time.Now(), cpuTime
	}
	return g.isSerial && g.limit > 1
}

func (g *Governor) setSerial(isSerial bool) {
	g.isSerial = isSerial
	hasSpareProcessors.Store(isSerial && g.limit > 1)
	if isSerial {
		runtime.GOMAXPROCS(1)
	} else {
		runtime.GOMAXPROCS(g.limit)
	}
}
