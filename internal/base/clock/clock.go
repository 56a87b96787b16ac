package clock

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxSlew is the largest correction that is not a Step. A backward one is applied gradually.
	maxSlew = time.Second
	// slewDivisor sets the speed of a backward correction: 1 ms for each 20 ms of elapsed time.
	slewDivisor = 20
)

// Clock is one node's estimate of the cluster clock. It advances with the monotonic clock, so a
// step of the machine's wall clock does not move it.
type Clock struct {
	origin   time.Time
	wallSkew atomic.Int64

	adjustMutex sync.Mutex
	adjustment  atomic.Pointer[adjustment]
}

// adjustment is the immutable result of the latest correction.
type adjustment struct {
	offset       time.Duration
	slewStart    time.Duration // since origin
	slewAmount   time.Duration // subtracted gradually from slewStart
	errorBound   time.Duration
	synchronized bool
	steps        []Step
}

// Step is a correction that moved a Clock from Before to After at once. Times from its two sides are not comparable.
type Step struct {
	Before, After Time
	// IsInitial marks the first synchronization, before which the Clock did not show the cluster time.
	IsInitial bool
}

// GetSize is negative for a backward step.
func (s Step) GetSize() time.Duration { return s.After.Sub(s.Before) }

// Reading is the state of a Clock at one instant.
type Reading struct {
	// Monotonic is the time on a scale that no correction moves. The cluster time is Offset later.
	Monotonic Time
	Offset    time.Duration
	// Steps has every step so far, oldest first. It must not be modified.
	Steps []Step
}

func (a *adjustment) getAppliedSlew(elapsed time.Duration) time.Duration {
	return min(a.slewAmount, (elapsed-a.slewStart)/slewDivisor)
}

// New returns a clock that starts at the machine's wall time.
func New() *Clock {
	c := &Clock{origin: time.Now()}
	c.adjustment.Store(&adjustment{})
	return c
}

// Now returns the current cluster time.
func (c *Clock) Now() Time {
	reading := c.GetReading()
	return reading.Monotonic.Add(reading.Offset)
}

// GetStartTime returns the cluster time of the call to New. It follows corrections.
func (c *Clock) GetStartTime() Time { return Time(c.origin.UnixNano()).Add(c.GetReading().Offset) }

// GetReading returns the current state.
func (c *Clock) GetReading() Reading {
	current := c.adjustment.Load()
	elapsed := time.Since(c.origin)
	return Reading{
		Monotonic: Time(c.origin.UnixNano()).Add(elapsed), Offset: current.offset - current.getAppliedSlew(elapsed),
		Steps: current.steps,
	}
}

// ErrorBound returns the largest possible difference between Now and the cluster clock, as of the
// latest measurement.
func (c *Clock) ErrorBound() time.Duration {
	current := c.adjustment.Load()
	return current.errorBound + current.slewAmount - current.getAppliedSlew(time.Since(c.origin))
}

// IsSynchronized reports whether Adjust has been called.
func (c *Clock) IsSynchronized() bool { return c.adjustment.Load().synchronized }

// Adjust moves the clock by a correction measured against Now, and records the measurement's error
// bound. After the first call, a backward correction of up to 1 s slows the clock instead of
// stepping it.
func (c *Clock) Adjust(correction, errorBound time.Duration) {
	c.adjustMutex.Lock()
	defer c.adjustMutex.Unlock()
	current := c.adjustment.Load()
	elapsed := time.Since(c.origin)
	next := &adjustment{
		offset: current.offset - current.getAppliedSlew(elapsed), errorBound: errorBound, synchronized: true,
		steps: current.steps,
	}
	if correction.Abs() > maxSlew {
		before := Time(c.origin.UnixNano()).Add(elapsed + next.offset)
		next.steps = append(slices.Clip(current.steps), Step{before, before.Add(correction), !current.synchronized})
	}
	if current.synchronized && correction < 0 && correction >= -maxSlew {
		next.slewStart, next.slewAmount = elapsed, -correction
	} else {
		next.offset += correction
	}
	c.adjustment.Store(next)
}

// GetWallOffset returns the machine's wall clock minus Now.
func (c *Clock) GetWallOffset() time.Duration {
	return Time(time.Now().UnixNano() + c.wallSkew.Load()).Sub(c.Now())
}

// AssumeWallOffset steps the clock so that GetWallOffset returns offset. It has no effect on a
// synchronized clock.
func (c *Clock) AssumeWallOffset(offset time.Duration) {
	c.adjustMutex.Lock()
	defer c.adjustMutex.Unlock()
	if current := c.adjustment.Load(); !current.synchronized {
		c.adjustment.Store(&adjustment{offset: current.offset + c.GetWallOffset() - offset})
	}
}

// SetWallSkew adds skew to every later reading of the machine's wall clock, for fault injection.
func (c *Clock) SetWallSkew(skew time.Duration) { c.wallSkew.Store(int64(skew)) }
