package capture

import (
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/videolog/segment"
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
}

// computeBurstBytes returns the burst allowance, which is also the camera's memory credit.
func computeBurstBytes(bytesPerSecond float64) float64 {
	return max(bytesPerSecond*contractBurstSeconds, minBurstBytes)
}

func (c *rateContract) setRate(bytesPerSecond float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.bytesPerSecond = bytesPerSecond
}

// chargeSegment reports whether the segment is within the contract.
func (c *rateContract) chargeSegment(header segment.Header) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	seconds := header.End.Sub(header.Start).Seconds()
	weight := min(seconds/rateAveragePeriod.Seconds(), 1)
	c.measuredMbps += weight * (float64(header.Size)*8/1e6/seconds - c.measuredMbps)

	c.debtBytes = max(c.debtBytes-max(header.End.Sub(c.lastEnd), 0).Seconds()*c.bytesPerSecond*contractRateFactor, 0)
	c.lastEnd = header.End
	if c.debtBytes > computeBurstBytes(c.bytesPerSecond) {
		c.lastExcess = header.End
		return false
	}
	c.debtBytes += float64(header.Size)
	return true
}

func (c *rateContract) getState() (measuredMbps float64, isOverRate bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.measuredMbps, c.lastExcess != 0 && c.lastEnd.Sub(c.lastExcess) < overRatePeriod
}
