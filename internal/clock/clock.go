package clock

import (
	"sync/atomic"
	"time"
)

// Clock is one node's estimate of the cluster clock. It advances with the monotonic clock, so a
// step of the machine's wall clock does not move it.
type Clock struct {
	origin     time.Time
	offset     atomic.Int64
	errorBound atomic.Int64
}

// New returns a clock that starts at the machine's wall time.
func New() *Clock { return &Clock{origin: time.Now()} }

// Now returns the current cluster time.
func (c *Clock) Now() Time {
	return Time(c.origin.UnixNano() + int64(time.Since(c.origin)) + c.offset.Load())
}

// ErrorBound returns the largest possible difference between Now and the cluster clock.
func (c *Clock) ErrorBound() time.Duration { return time.Duration(c.errorBound.Load()) }

// Adjust moves the clock by a measured correction and records the measurement's error bound.
func (c *Clock) Adjust(correction, errorBound time.Duration) {
	c.offset.Add(int64(correction))
	c.errorBound.Store(int64(errorBound))
}
