package cluster

import (
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

const (
	// maxBitrateHistory bounds Camera.BitrateHistory. Older periods are merged into one with their highest rate.
	maxBitrateHistory = 8
	// A camera is within its bitrate up to rateTolerance times that, plus framingBytesPerSecond for the headers of frames.
	rateTolerance         = 1.03
	framingBytesPerSecond = 2 << 10
	// BudgetPeriodCount is the number of periods in a retention. One period is also the burst allowance.
	BudgetPeriodCount = 32
	// The burst allowance is at least minBurstAllowance, or an eighth of a retention that is too short for that.
	minBurstAllowance = 8 * time.Second
)

// FormerBitrate is a camera's CameraSpec.BitrateMbps before a change.
type FormerBitrate struct {
	Mbps  float64    `cbor:"1,keyasint"`
	Until clock.Time `cbor:"2,keyasint"`
}

// ExtendBitrateHistory returns BitrateHistory as it is after Spec.BitrateMbps changes at the time now.
func (c *Camera) ExtendBitrateHistory(now clock.Time) []FormerBitrate {
	history := append(slices.Clone(c.BitrateHistory), FormerBitrate{c.Spec.BitrateMbps, now})
	if len(history) > maxBitrateHistory {
		history[1].Mbps, history = max(history[0].Mbps, history[1].Mbps), history[1:]
	}
	return history
}

// GetHighestBitrate returns the highest CameraSpec.BitrateMbps since start.
func (c *Camera) GetHighestBitrate(start clock.Time) float64 {
	mbps := c.Spec.BitrateMbps
	for _, former := range c.BitrateHistory {
		if former.Until > start {
			mbps = max(mbps, former.Mbps)
		}
	}
	return mbps
}

// AddRateTolerance returns the stored bytes per second up to which a camera is within a declared rate.
func AddRateTolerance(bytesPerSecond float64) float64 {
	return bytesPerSecond*rateTolerance + framingBytesPerSecond
}

// ComputeBurstAllowance returns by how much video at its declared rate a camera may be ahead of that rate.
func ComputeBurstAllowance(retention time.Duration) time.Duration {
	return max(retention/BudgetPeriodCount, min(minBurstAllowance, retention/8))
}
