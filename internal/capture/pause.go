package capture

import (
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/clock"
)

// minPause is the shortest pause of this process that could overflow a camera's buffer.
const minPause = time.Second

// pauseDetector notices that this process did not run, so that the resulting gaps are not blamed on
// the cameras.
type pauseDetector struct {
	lastTick, lastPauseEnd atomic.Int64
}

func (d *pauseDetector) recordTick(now clock.Time) {
	if d.isTickOverdue(now) {
		d.lastPauseEnd.Store(int64(now))
	}
	d.lastTick.Store(int64(now))
}

// hasPausedSince also works for a goroutine that wakes up before the first tick after the pause.
func (d *pauseDetector) hasPausedSince(since, now clock.Time) bool {
	return d.isTickOverdue(now) || clock.Time(d.lastPauseEnd.Load()) > since
}

func (d *pauseDetector) isTickOverdue(now clock.Time) bool {
	lastTick := clock.Time(d.lastTick.Load())
	return lastTick != 0 && now.Sub(lastTick) > minPause
}
