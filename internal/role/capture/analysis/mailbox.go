package analysis

import (
	"slices"
	"time"

	"github.com/faircam/faircam/internal/detector"
)

// silentBackoff is how long silent lanes stop sampling after a detector was saturated.
const silentBackoff = 10 * time.Second

// The methods in this file run under the dispatcher's mutex.

func (l *Lane) fillMailbox(frame analysisFrame, now time.Time) {
	if l.pool == nil || frame.isPicture != isDecoded(l.camera.Spec.Detector) {
		frame.data.Release()
		l.countSkips(skipReconfigured, 1)
		return
	}
	if previous := l.sampler.previousFrame; previous != 0 && frame.time.Sub(previous) >= minOutage {
		l.resumedAt = now
	}
	var decision samplingDecision
	if frame.isPicture {
		decision = l.sampler.chargePicture(frame, l.getSamplingRate(now), l.getPictureCost(frame))
	} else {
		decision = l.sampler.classifyFrame(frame.time, l.getSamplingRate(now))
	}
	if l.isYielding(now) {
		decision = betweenSamples
	}
	// Only a newer guaranteed sample replaces a waiting one, unless the backlog will take that at once.
	isBurst := now.Sub(l.sampledAt) < maxBurstInterval
	if l.due && l.mailbox.isGuaranteed && !frame.isGuaranteed && (!isBurst || now.Sub(l.pool.saturatedAt) < saturationHoldTime) {
		frame.data.Release()
		l.countSkips(skipOverload, 1)
		return
	}
	reason := [...]string{betweenSamples: detector.NotSampled, aboveShare: skipOverload, sampled: skipSuperseded}[decision]
	if decision == sampled {
		if l.due && isBurst && !l.hasTracked(l.mailbox) {
			l.deferSample(l.mailbox, now)
		}
		l.sampledAt = now
	}
	if l.due {
		l.discardMailbox(reason) // the new frame takes over the waiting sample, and the two swap roles
	} else {
		l.discardMailbox(l.mailboxReason)
	}
	l.mailbox, l.mailboxReason = frame, reason
	if !frame.isUnchanged { // A quiet camera's refresh is no demand for a share.
		l.emittedAt = now
	}
	l.due = l.due || decision == sampled
	if l.due {
		l.scheduleMailbox(now)
		l.pool.scheduleDispatch()
	}
}

func (l *Lane) discardMailbox(reason string) {
	if l.mailbox.data != nil {
		l.mailbox.data.Release()
		l.mailbox = analysisFrame{}
		l.countSkips(reason, 1)
	}
}

func (l *Lane) countSkips(reason string, frameCount int) {
	l.skipCounts[reason] += uint64(frameCount)
	if reason != detector.NotSampled {
		l.dispatcher.metrics.skipped.WithLabelValues(reason).Add(float64(frameCount))
	}
}

// scheduleMailbox queues a due sample. A camera has one frame in flight, so it holds one credit.
func (l *Lane) scheduleMailbox(now time.Time) {
	if !l.due || l.inFlight != nil {
		return
	}
	l.queued = l.queued || l.pool.scheduler.TryPush(l.camera.ID, l, l.pool.getCost(l.mailbox))
	if l.mailbox.isGuaranteed || now.Sub(l.dispatchedAt) >= floorDueAfter {
		l.pool.scheduler.Expedite(l.camera.ID)
	}
}

func (l *Lane) finishRequest() {
	l.pool.scheduler.Done(l.inFlight.ticket, l.pool.getCost(l.inFlight.frame))
	l.inFlight = nil
}

// abandonRequest stops waiting for the frame in flight and makes the newest frame due at once. That
// is the same frame when no other has arrived.
func (l *Lane) abandonRequest(reason string, now time.Time) {
	if l.mailbox.data == nil {
		l.mailbox = l.inFlight.frame.retain()
	} else {
		l.countSkips(reason, 1)
	}
	l.finishRequest()
	l.due = true
	l.scheduleMailbox(now)
	l.pool.scheduler.Expedite(l.camera.ID)
}

// hasTracked is true for a resent frame whose abandoned request has had a late result. A tracker must see each capture
// time once, because it takes a stay that begins in its latest frame for a new one.
func (l *Lane) hasTracked(frame analysisFrame) bool {
	return frame.time == l.tracker.GetObservedInterval().End
}

// receiveResult also uses the late result of an abandoned request, unless a newer one has arrived.
func (l *Lane) receiveResult(from *connection, answered *request, result detector.FrameResult, now time.Time) {
	if result.Error != "" {
		if l.inFlight == answered {
			l.receiveError(from, result.Error, now)
		}
		return
	}
	if l.inFlight == answered {
		l.finishRequest()
		l.detectorError = ""
		l.analyzedCount++
		if answered.frame.isGuaranteed && now.Sub(answered.frame.emittedAt) > congestionDelay {
			l.pool.congestedAt = now
		}
		l.dispatcher.metrics.latency.Observe(now.Sub(answered.sentAt).Seconds())
		l.scheduleMailbox(now)
	}
	// This camera's frames are valid, so the other detectors' errors were their own.
	l.failedConnections = slices.DeleteFunc(l.failedConnections, func(failed *connection) bool {
		if failed.hasError && !failed.suspended {
			failed.suspend(skipDetectorError, now)
		}
		return failed.hasError || failed == from
	})
	if l.pool == from.pool && answered.header.ID > l.lastResultID && !l.hasTracked(answered.frame) {
		l.lastResultID = answered.header.ID
		if answered.frame.isPicture {
			result.Detections = l.planner.ApplyResult(answered.frame.time, answered.getMosaic(), result.Detections)
		}
		l.applyDetections(answered.frame, result.Detections)
	}
}

// receiveError resends the frame in flight until every usable connection has failed.
func (l *Lane) receiveError(from *connection, message string, now time.Time) {
	l.detectorError = message
	if !slices.Contains(l.failedConnections, from) {
		l.failedConnections, l.failedAt = append(l.failedConnections, from), now
		if slices.ContainsFunc(l.pool.connections, func(other *connection) bool {
			return other.isUsable() && !slices.Contains(l.failedConnections, other)
		}) {
			l.abandonRequest(skipDetectorError, now)
			return
		}
	}
	l.finishRequest()
	l.countSkips(skipDetectorError, 1)
	l.scheduleMailbox(now)
}
