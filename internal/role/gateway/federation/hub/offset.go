package hub

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

const (
	// maxClockSkew is the offset above which a cell has the problem cell_clock_skew.
	maxClockSkew = time.Second
	// offsetLifetime is how long narrow bounds outrank wider ones from a congested link. At 50 ppm, they drift by 1 ms.
	offsetLifetime = 20 * time.Second
)

// offsetBounds contains the cell's time minus the hub's. It assumes nothing about the delay of either direction.
type offsetBounds struct {
	low, high  time.Duration
	measuredAt time.Time // zero if the offset is unknown
}

// newOffsetBounds takes a reading of the cell's clock between two of the hub's.
func newOffsetBounds(sentAt, cellTime, receivedAt clock.Time) offsetBounds {
	return offsetBounds{low: cellTime.Sub(receivedAt), high: cellTime.Sub(sentAt), measuredAt: time.Now()}
}

// addMeasurement keeps the earlier bounds only while they are recent and lie within the measured ones.
func (b *offsetBounds) addMeasurement(measured offsetBounds) {
	if measured.measuredAt.Sub(b.measuredAt) > offsetLifetime || measured.low > b.low || measured.high < b.high {
		*b = measured
	}
}

// addArrival follows a forward step of the cell's clock, which would make stale alerts look fresh, until the next
// measurement. A message that arrives at receivedAt cannot have been sent later.
func (b *offsetBounds) addArrival(cellTime, receivedAt clock.Time) {
	if low := cellTime.Sub(receivedAt); low > b.high {
		b.low, b.high = low, low+b.high-b.low
	}
}

func (b offsetBounds) getEstimate() time.Duration { return b.low + (b.high-b.low)/2 }

// isSkewed is false for a slow link that leaves the offset uncertain.
func (b offsetBounds) isSkewed() bool { return b.low > maxClockSkew || b.high < -maxClockSkew }
