package rtsp

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

const minClockCorrection = 2 * time.Millisecond

// clockTracker notices steps and slews of the cluster clock, which would otherwise look like a change in
// the camera's delay.
type clockTracker struct {
	clock *clock.Clock
	// One instant on both clocks, as of the latest reported correction.
	localReference   time.Time
	clusterReference clock.Time
}

// readClocks returns the time on both clocks, and any correction that it has not reported yet.
func (t *clockTracker) readClocks() (local time.Time, cluster clock.Time, correction time.Duration) {
	for {
		local, cluster = time.Now(), t.clock.Now()
		if t.clusterReference != 0 {
			correction = cluster.Sub(t.clusterReference) - local.Sub(t.localReference)
			if correction.Abs() < minClockCorrection {
				return local, cluster, 0
			}
		}
		if time.Since(local) < minClockCorrection/4 { // Otherwise the goroutine was preempted between the readings.
			t.localReference, t.clusterReference = local, cluster
			return local, cluster, correction
		}
	}
}
