package controlclient

import (
	"os"
	"path/filepath"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster/node"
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

// ClockFault is the fault that skews a node's wall clock. Its parameters are ClockFaultParameters.
const ClockFault = "clock"

// ClockFaultParameters steps the wall clock to the true time plus Skew. Like a real skew, it persists
// across restarts of the node.
type ClockFaultParameters struct {
	Skew time.Duration `cbor:"Skew"`
}

// RegisterClockFault applies the persisted skew and makes ClockFault injectable. Connect calls it.
func RegisterClockFault(env *node.Env) {
	if !env.Config.EnableFaultInjection {
		return
	}
	path := filepath.Join(env.Config.DataDir, "injected-clock-skew")
	if text, err := os.ReadFile(path); err == nil {
		skew, _ := time.ParseDuration(string(text))
		env.Clock.SetWallSkew(skew)
		env.Clock.AssumeWallOffset(0)
	}
	node.RegisterFault(env, ClockFault, func(parameters ClockFaultParameters) error {
		env.Clock.SetWallSkew(parameters.Skew)
		return os.WriteFile(path, []byte(parameters.Skew.String()), 0o600)
	})
}
