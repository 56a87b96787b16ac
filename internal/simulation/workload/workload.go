// Package workload is the calibrated CPU work that stands in for encoding and detection in
// simulations. The work is a fixed number of iterations over the input, so CPU contention slows it
// as it would slow real work.
package workload

import (
	"sync"
	"sync/atomic"
	"time"
)

// sink keeps the compiler from removing the work.
var sink atomic.Uint64

// Runner performs calibrated work. It is safe for concurrent use.
type Runner struct {
	scale                    float64
	iterationsPerMicrosecond float64
	total                    atomic.Int64
}

// NewRunner returns a runner that multiplies every cost by scale; zero disables the work. When
// iterationsPerMicrosecond is zero, it calibrates now.
func NewRunner(scale, iterationsPerMicrosecond float64) *Runner {
	if scale > 0 && iterationsPerMicrosecond == 0 {
		iterationsPerMicrosecond = Calibrate()
	}
	return &Runner{scale: scale, iterationsPerMicrosecond: iterationsPerMicrosecond}
}

// ScaleCost returns the CPU time that Run spends for a reference cost.
func (r *Runner) ScaleCost(cost time.Duration) time.Duration {
	return time.Duration(float64(cost) * r.scale)
}

// Run performs the scaled reference cost over data, which may be empty.
func (r *Runner) Run(data []byte, cost time.Duration) {
	cost = r.ScaleCost(cost)
	if cost > 0 {
		iterate(data, int(float64(cost)/float64(time.Microsecond)*r.iterationsPerMicrosecond))
		r.total.Add(int64(cost))
	}
}

// Total returns the nominal CPU time of all work so far.
func (r *Runner) Total() time.Duration { return time.Duration(r.total.Load()) }

// Calibrate returns this machine's iterations per microsecond, measured once per process. It keeps
// the fastest of many short trials, so other load does not bias it.
var Calibrate = sync.OnceValue(func() float64 {
	const iterationCount, trialCount = 200_000, 50
	data := make([]byte, 4096)
	fastest := time.Hour
	for range trialCount {
		start := time.Now()
		iterate(data, iterationCount)
		fastest = min(fastest, time.Since(start))
	}
	return iterationCount / (float64(fastest) / float64(time.Microsecond))
})

// iterate runs a chain of dependent multiplications, whose speed depends on neither the cache nor
// the length of data.
//
//go:noinline
func iterate(data []byte, iterationCount int) {
	if len(data) == 0 {
		data = []byte{0}
	}
	state, index := uint64(1), 0
	for range iterationCount {
		state = (state ^ uint64(data[index])) * 0x9e3779b97f4a7c15
		state = (state ^ state>>29) * 0xbf58476d1ce4e5b9
		index++
		if index == len(data) {
			index = 0
		}
	}
	sink.Store(state)
}
