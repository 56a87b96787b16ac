package capture

import (
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/segment"
)

// A camera's rate contract is a token bucket over capture time.
const (
	contractRateFactor   = 2 // sustained rate, as a multiple of the declared bitrate
	contractBurstSeconds = 8 // bucket size, in seconds of the declared bitrate
	minBurstBytes        = 1 << 20
	// overRatePeriod is how long after an excess a camera counts as over its rate.
	overRatePeriod    = 5 * time.Second
	rateAveragePeriod = 5 * time.Second
)

// rateContract measures a camera's bitrate against the declared one.
type rateContract struct {
	mutex          sync.Mutex
	bytesPerSecond float64
	debtBytes      float64
	lastEnd        clock.Time
	lastExcess     clock.Time
	measuredMbps   float64
	// excessBytes is the size of the last segment if that was above the contract, and is not part of debtBytes.
	excessBytes float64
	// dropUntil is the capture time at which the debt is repaid, while shouldDropFrame drops frames. Otherwise it is zero.
	dropUntil clock.Time
}

// computeBurstBytes returns the burst allowance, which is also the camera's memory credit.
func computeBurstBytes(bytesPerSecond float64) float64 {
	return max(bytesPerSecond*contractBurstSeconds, minBurstBytes)
}

func (c *rateContract) setRate(bytesPerSecond float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.bytesPerSecond < bytesPerSecond {
		c.dropUntil = min(c.dropUntil, c.lastEnd)
	}
	c.bytesPerSecond = bytesPerSecond
}

// chargeSegment reports whether the segment is within the contract.
func (c *rateContract) chargeSegment(header segment.Header) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	seconds := header.End.Sub(header.Start).Seconds()
	weight := min(seconds/rateAveragePeriod.Seconds(), 1)
	c.measuredMbps += weight * (float64(header.Size)*8/1e6/seconds - c.measuredMbps)

	refillBytes := max(header.End.Sub(c.lastEnd), 0).Seconds() * c.bytesPerSecond * contractRateFactor
	c.debtBytes = max(c.debtBytes-refillBytes, 0)
	c.lastEnd, c.excessBytes = header.End, 0
	// A segment that does not raise the debt is accepted, because one keyframe can exceed the burst.
	if c.debtBytes > computeBurstBytes(c.bytesPerSecond) && float64(header.Size) > refillBytes {
		c.lastExcess, c.excessBytes = header.End, float64(header.Size)
		return false
	}
	c.debtBytes += float64(header.Size)
	return true
}

// shouldDropFrame enforces the contract while isSpaceShort. After a segment above it, frames are dropped until the
// debt is repaid, and then up to a keyframe.
func (c *rateContract) shouldDropFrame(frame media.Frame, isSpaceShort bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isSpaceShort && c.excessBytes > 0 && c.dropUntil == 0 {
		seconds := (c.debtBytes + c.excessBytes) / (c.bytesPerSecond * contractRateFactor)
		c.dropUntil = c.lastEnd.Add(time.Duration(seconds * float64(time.Second)))
	} else if c.dropUntil != 0 && frame.Keyframe && (!isSpaceShort || frame.Time >= c.dropUntil || frame.Time < c.lastEnd) {
		c.dropUntil, c.debtBytes, c.excessBytes = 0, 0, 0
	}
	return c.dropUntil != 0
}

func (c *rateContract) getState() (measuredMbps float64, isOverRate bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.measuredMbps, c.lastExcess != 0 && c.lastEnd.Sub(c.lastExcess) < overRatePeriod
}
