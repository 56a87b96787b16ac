// Package clock provides the cluster's shared wall time.
package clock

import (
	"math"
	"time"
)

// Time is an instant on the cluster clock, in nanoseconds since the Unix epoch. Zero means unset.
type Time int64

// MaxTime is later than every real instant.
const MaxTime Time = math.MaxInt64

// FromStd converts a standard time. The zero time.Time becomes zero.
func FromStd(t time.Time) Time {
	if t.IsZero() {
		return 0
	}
	return Time(t.Sub(time.Unix(0, 0))) // Sub saturates where UnixNano would overflow.
}

// Std returns t as a standard time in UTC. Zero becomes the zero time.Time.
func (t Time) Std() time.Time {
	if t == 0 {
		return time.Time{}
	}
	return time.Unix(0, int64(t)).UTC()
}

// Add returns t+d.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns t-u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// String formats t as RFC 3339.
func (t Time) String() string { return t.Std().Format(time.RFC3339Nano) }

// Interval is the half-open range [Start, End).
type Interval struct {
	Start Time `cbor:"Start"`
	End   Time `cbor:"End"`
}

// Overlaps reports whether the intervals share an instant.
func (i Interval) Overlaps(other Interval) bool { return i.Start < other.End && other.Start < i.End }

// Contains reports whether t lies in the interval.
func (i Interval) Contains(t Time) bool { return i.Start <= t && t < i.End }
