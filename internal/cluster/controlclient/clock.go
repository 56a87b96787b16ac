package controlclient

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// maxClockDrift covers the leader's 500 ppm steering and 100 ppm between two oscillators.
const maxClockDrift = 600e-6

// clockFilter adjusts a clock from heartbeat round trips. It ignores a delayed sample while an earlier
// one, aged by maxClockDrift, is more precise.
type clockFilter struct {
	errorBound time.Duration
	acceptedAt time.Time
}

// addSample takes the leader's time minus the local cluster time at sentAt.
func (f *clockFilter) addSample(local *clock.Clock, difference time.Duration, sentAt, receivedAt time.Time) {
	errorBound := receivedAt.Sub(sentAt) / 2
	correction := difference - errorBound
	agedBound := f.errorBound + time.Duration(float64(receivedAt.Sub(f.acceptedAt))*maxClockDrift)
	if errorBound <= agedBound || correction.Abs() > errorBound+agedBound {
		f.errorBound, f.acceptedAt = errorBound, receivedAt
		local.Adjust(correction, errorBound)
	}
}
