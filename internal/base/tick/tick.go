// Package tick gives the periodic work of a process common deadlines. Waking an idle process costs about as much as
// encrypting a second of video, and work that is due at one tick shares one wakeup (journal/shared-tick.md).
//
// The ticks are instants, not events: callers use ordinary timers, so a tick at which nothing is due wakes nothing.
package tick

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/base/concurrency"
)

// Interval is the time between two ticks, and so the most that a tick adds to an alert's latency. Its small multiples
// are no multiples of a common frame interval, so some frames are always read just after they arrive. That keeps the
// least-delay estimate of a camera's clock unbiased.
const Interval = 24250 * time.Microsecond

var phase atomic.Int64

// RandomizePhase shifts the ticks of this process, so that machines do not send in lockstep. Without it they are
// multiples of Interval in Unix time, which is reproducible on a virtual clock.
func RandomizePhase() { phase.Store(rand.Int64N(int64(time.Hour))) }

// RoundUp returns the time until the first tick that is more than delay from now.
func RoundUp(delay time.Duration) time.Duration {
	return delay + Interval - (getPhasedTime()+delay)%Interval
}

// GetDelay returns the time until the next run of a task with the given period, which is rounded down to whole ticks
// and is at least one. All tasks with one period run at the same ticks.
func GetDelay(period time.Duration) time.Duration {
	period = max(period.Truncate(Interval), Interval)
	return period - getPhasedTime()%period
}

// Sleep waits for GetDelay(period) or until ctx ends, and reports whether ctx is still active.
func Sleep(ctx context.Context, period time.Duration) bool {
	return concurrency.Sleep(ctx, GetDelay(period))
}

func getPhasedTime() time.Duration { return time.Duration(time.Now().UnixNano() + phase.Load()) }
