package simulator

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// A congested connection passes through phases of log-uniform duration. A phase is a stall, is
// throttled to a multiple of the stream's bitrate, or is unrestricted.
const (
	minCongestionPhase = 200 * time.Millisecond
	maxCongestionPhase = 8 * time.Second
	stallProbability   = 0.3
	// throttleProbability is the share of all phases that are throttled.
	throttleProbability = 0.4
	minThrottleFactor   = 0.1
	maxThrottleFactor   = 1.5
)

// congestion is the state of FaultCongest on one connection.
type congestion struct {
	fault    *scheduledFault // nil while none is active
	random   *rand.Rand
	phaseEnd clock.Time
	// rateFactor times the stream's bitrate is the throughput until phaseEnd.
	rateFactor float64
}

func (c *congestion) updatePhase(now clock.Time) {
	if now < c.phaseEnd {
		return
	}
	scale := math.Pow(float64(maxCongestionPhase/minCongestionPhase), c.random.Float64())
	c.phaseEnd = min(now.Add(time.Duration(scale*float64(minCongestionPhase))), c.fault.end)
	switch draw := c.random.Float64(); {
	case draw < stallProbability:
		c.rateFactor = 0
	case draw < stallProbability+throttleProbability:
		c.rateFactor = minThrottleFactor + c.random.Float64()*(maxThrottleFactor-minThrottleFactor)
	default:
		c.rateFactor = math.Inf(1)
	}
}

// writeBytes writes data to the client, with the delays of an active FaultCongest or FaultSharedUplink.
func (c *connection) writeBytes(data []byte) error {
	if fault := c.congestion.fault; fault != nil && fault.uplink != nil {
		return c.writeThroughUplink(fault, data)
	}
	for fault := c.congestion.fault; fault != nil && len(data) > 0; {
		now := c.simulator.Now()
		c.congestion.updatePhase(now)
		if now >= fault.end || math.IsInf(c.congestion.rateFactor, 1) {
			break
		}
		size, sendTime := 0, c.congestion.phaseEnd
		if bytesPerSecond := c.congestion.rateFactor * c.stream.getBytesPerSecond(); bytesPerSecond > 0 {
			size = min(len(data), 1+int(bytesPerSecond*trickleInterval.Seconds()))
			sendTime = now.Add(time.Duration(float64(size) / bytesPerSecond * float64(time.Second)))
		}
		if _, err := c.waitUntil(sendTime, nil); err != nil {
			return err
		}
		if err := c.writeSocket(data[:size]); err != nil {
			return err
		}
		data = data[size:]
	}
	return c.writeSocket(data)
}
