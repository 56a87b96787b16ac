package capture

import (
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

// minPause is the shortest pause of this process that could overflow a camera's buffer.
const minPause = time.Second

// pauseDetector notices that this process did not run, so that the resulting gaps are not blamed on
// the cameras.
type pauseDetector struct {
	lastTick atomic.Int64
	// Pauses less than stallThreshold apart count as one.
	lastPauseStart, lastPauseEnd atomic.Int64
}

func (d *pauseDetector) recordTick(now clock.Time) {
	if d.isTickOverdue(now) {
		d.lastPauseStart.Store(int64(d.getLastPauseStart(now)))
		d.lastPauseEnd.Store(int64(now))
	}
	d.lastTick.Store(int64(now))
}

// hasPausedSince also works for a goroutine that wakes up before the first tick after the pause.
func (d *pauseDetector) hasPausedSince(since, now clock.Time) bool {
	return d.isTickOverdue(now) || clock.Time(d.lastPauseEnd.Load()) > since
}

// explainsLoss reports whether a pause can have caused the loss of the frames after videoEnd. One that
// began when the camera had already stalled cannot.
func (d *pauseDetector) explainsLoss(videoEnd, now clock.Time) bool {
	return d.hasPausedSince(videoEnd, now) && d.getLastPauseStart(now).Sub(videoEnd) < stallThreshold
}

func (d *pauseDetector) getLastPauseStart(now clock.Time) clock.Time {
	lastTick := clock.Time(d.lastTick.Load())
	if d.isTickOverdue(now) && lastTick.Sub(clock.Time(d.lastPauseEnd.Load())) >= stallThreshold {
		return lastTick
	}
	return clock.Time(d.lastPauseStart.Load())
}

func (d *pauseDetector) isTickOverdue(now clock.Time) bool {
	lastTick := clock.Time(d.lastTick.Load())
	return lastTick != 0 && now.Sub(lastTick) > minPause
}
