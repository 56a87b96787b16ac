package capture

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/videolog/segment"
)

// A camera's rate contract is a token bucket over capture time.
const (
	contractRateFactor   = 2 // sustained rate, as a multiple of the declared bitrate
	contractBurstSeconds = 8 // bucket size, in seconds of the declared bitrate
	minBurstBytes        = 1 << 20
	// reservedRateFactor is the multiple of the declared bitrate for which disk space is reserved. It allows for the
	// frame headers.
	reservedRateFactor = 1.02
	// overRatePeriod is how long after an excess a camera counts as over its rate.
	overRatePeriod    = 5 * time.Second
	rateAveragePeriod = 5 * time.Second
)

// rateContract measures a camera's bitrate against the declared one.
type rateContract struct {
	// isSpaceExhausted is the last HeartbeatReply.IsDiskSpaceExhausted.
	isSpaceExhausted atomic.Bool

	mutex          sync.Mutex
	bytesPerSecond float64
	lastEnd        clock.Time
	lastExcess     clock.Time
	measuredMbps   float64
	// sustained is refilled at contractRateFactor, and reserved at reservedRateFactor.
	sustained, reserved rateBucket
}

// rateBucket is a token bucket over capture time.
type rateBucket struct {
	debtBytes float64
	// excessBytes is the size of the last segment if that exceeded the bucket, and is not part of debtBytes.
	excessBytes float64
	// dropUntil is the capture time at which the debt is repaid, while frames are dropped. Otherwise it is zero.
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
		c.sustained.dropUntil, c.reserved.dropUntil = min(c.sustained.dropUntil, c.lastEnd), min(c.reserved.dropUntil, c.lastEnd)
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

	declaredBytes := max(header.End.Sub(c.lastEnd), 0).Seconds() * c.bytesPerSecond
	size, burstBytes := float64(header.Size), computeBurstBytes(c.bytesPerSecond)
	c.reserved.chargeBytes(size, declaredBytes*reservedRateFactor, burstBytes)
	c.sustained.chargeBytes(size, declaredBytes*contractRateFactor, burstBytes)
	if c.lastEnd = header.End; c.sustained.excessBytes > 0 {
		c.lastExcess = header.End
	}
	return c.sustained.excessBytes == 0
}

// chargeBytes accepts a segment that does not raise the debt, because one keyframe can exceed burstBytes.
func (b *rateBucket) chargeBytes(size, refillBytes, burstBytes float64) {
	if b.debtBytes, b.excessBytes = max(b.debtBytes-refillBytes, 0), 0; b.debtBytes > burstBytes && size > refillBytes {
		b.excessBytes = size
	} else {
		b.debtBytes += size
	}
}

// shouldDropFrame enforces the contract while isSpaceShort, and the reserved rate while isSpaceExhausted.
func (c *rateContract) shouldDropFrame(frame media.Frame, isSpaceShort bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sustained.updateDropUntil(frame, c.lastEnd, c.bytesPerSecond*contractRateFactor, isSpaceShort)
	c.reserved.updateDropUntil(frame, c.lastEnd, c.bytesPerSecond*reservedRateFactor, c.isSpaceExhausted.Load())
	return c.sustained.dropUntil != 0 || c.reserved.dropUntil != 0
}

// updateDropUntil starts to drop frames after a segment that exceeded the bucket, and stops at the first keyframe after
// the debt is repaid.
func (b *rateBucket) updateDropUntil(frame media.Frame, lastEnd clock.Time, bytesPerSecond float64, isEnforced bool) {
	if isEnforced && b.excessBytes > 0 && b.dropUntil == 0 {
		b.dropUntil = lastEnd.Add(time.Duration((b.debtBytes + b.excessBytes) / bytesPerSecond * float64(time.Second)))
	} else if b.dropUntil != 0 && frame.Keyframe && (!isEnforced || frame.Time >= b.dropUntil || frame.Time < lastEnd) {
		if b.dropUntil, b.excessBytes = 0, 0; isEnforced { // Otherwise each pause of the enforcement would allow a burst.
			b.debtBytes = 0
		}
	}
}

func (c *rateContract) getState() (measuredMbps float64, isOverRate bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.measuredMbps, c.lastExcess != 0 && c.lastEnd.Sub(c.lastExcess) < overRatePeriod
}
