package rtsp

import (
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

const (
	// The silence timeout is three frame intervals within these limits.
	minSilenceTimeout = 2 * time.Second
	maxSilenceTimeout = 30 * time.Second
	// firstPacketTimeout applies to a new session, since some cameras wait for their next keyframe.
	firstPacketTimeout = 4 * time.Second
	// validFrameTimeout is added to the silence timeout for packets that form no new, valid frame.
	validFrameTimeout = 8 * time.Second
	// keyframeTimeout exceeds the longest supported GOP of 60 s.
	keyframeTimeout = 130 * time.Second
	// maxCountedWait is the most that one wait adds to a timer. A longer one means that we were paused.
	maxCountedWait = 2 * idleCheckInterval
)

// ComputeSilenceTimeout returns the time without a packet after which a camera counts as stalled.
func ComputeSilenceTimeout(frameInterval time.Duration) time.Duration {
	return min(max(3*frameInterval, minSilenceTimeout), maxSilenceTimeout)
}

// progressTimer measures for how long a counter has not changed.
type progressTimer struct {
	count   int
	elapsed time.Duration
}

func (t *progressTimer) updateElapsed(count int, waited time.Duration) time.Duration {
	if count != t.count {
		t.count, t.elapsed = count, 0
	} else {
		t.elapsed += waited
	}
	return t.elapsed
}

// watchdog ends a session that makes no progress in video; RTCP and responses do not count. Its timers
// advance only while the session waits for the camera, so neither a blocked handler nor a pause of this
// process can trigger it.
type watchdog struct {
	packets, validFrames, deliveredFrames progressTimer
}

// checkProgress is called after each wait, once the data received during it has been processed.
func (w *watchdog) checkProgress(waited time.Duration, packetCount int, frames *pipeline, discarding bool) error {
	waited = min(waited, maxCountedWait)
	silence := w.packets.updateElapsed(packetCount, waited)
	withoutValidFrame := w.validFrames.updateElapsed(frames.validCount, waited)
	if w.deliveredFrames.updateElapsed(frames.deliveredCount, waited) > keyframeTimeout {
		return newError(cluster.CauseCorruptStream,
			"camera sent no keyframe with parameter sets for %v: set its keyframe interval to 60 s or less, or "+
				"declare intra_refresh if it has no keyframes", keyframeTimeout)
	}
	if withoutValidFrame < minSilenceTimeout {
		return nil
	}
	timeout := ComputeSilenceTimeout(frames.timing.GetFrameInterval())
	if packetCount == 0 {
		timeout = firstPacketTimeout
	}
	switch {
	case silence >= timeout:
		return newError(cluster.CauseCameraStalled, "%w for %v", errSilent, timeout)
	case withoutValidFrame < timeout+validFrameTimeout:
		return nil
	case discarding:
		return newError(cluster.CauseCorruptStream, "camera sent only malformed or oversized frames for %v",
			timeout+validFrameTimeout)
	default:
		return newError(cluster.CauseCameraStalled, "camera completed no new frame for %v", timeout+validFrameTimeout)
	}
}
