package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFailureTimeoutIsLongerOnlyUnderOverload(t *testing.T) {
	for name, test := range map[string]struct{ delay, delayDuration, recoveryDuration, expectedTimeout time.Duration }{
		"overload":        {80 * time.Millisecond, 10 * time.Second, 0, massFailureTimeout},
		"ended overload":  {80 * time.Millisecond, 10 * time.Second, 15 * time.Second, time.Second},
		"short stall":     {400 * time.Millisecond, 3 * tickInterval, tickInterval, time.Second},
		"held heartbeats": {3 * time.Second, time.Second, tickInterval, time.Second},
	} {
		runHarness(t, 4, 2, 120, func(t *testing.T, h *harness) {
			h.heartbeatDelay = test.delay
			h.advanceTime(test.delayDuration)
			if test.recoveryDuration > 0 {
				h.heartbeatDelay = 0
				h.advanceTime(test.recoveryDuration)
			}
			delete(h.running, "capture-0")
			h.advanceTime(test.expectedTimeout - tickInterval)
			require.Equal(t, 30, h.load.GetOwnedCount("capture-0"), name)
			h.advanceTime(tickInterval)
			require.Zero(t, h.load.GetOwnedCount("capture-0"), name)
		})
	}
}
