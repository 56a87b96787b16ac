package checker

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/concurrency"
)

const (
	retryDelay  = 500 * time.Millisecond
	auditPeriod = 5 * time.Second
	// auditAdvance is the usual duration of a segment.
	auditAdvance = time.Second
	// A recheck reads again the segments acknowledged in the recheckSpan before it, which a fault is
	// most likely to lose, and one older segment. Cameras start theirs within recheckSpread.
	recheckSpan   = 2 * time.Second
	recheckSpread = 3 * time.Second
)

// trackedSegment is a segment with the checks that it still needs.
type trackedSegment struct {
	Segment
	size      int64
	checksum  uint32
	announced bool          // a segment event named it
	storedAt  time.Duration // for Segment.StoredAt, since reads use Segment without the mutex
	needsRead bool
	needsList bool
	// isInBatch means that the observer's readBatcher reads it, and the watcher does not.
	isInBatch bool
	// listAttemptCount counts the audits before expiry that should have listed the segment.
	listAttemptCount int
	readError        error // of the last attempt before expiry
}

// cameraWatcher verifies the recording of one camera.
type cameraWatcher struct {
	observer *Observer
	camera   Camera
	analysis *analysisTracker
	// phase, in [0, 1), spreads the cameras' periodic requests over time.
	phase  float64
	wakeup chan struct{}
	// gatewayIndex is that of the gateway that gets the requests while it works.
	gatewayIndex int

	mutex        sync.Mutex
	segments     []*trackedSegment // in order of Start
	segmentsByID map[string]*trackedSegment
	pending      map[*trackedSegment]struct{} // those that need a read or a listing
	gaps         []Gap
	silences     []Interval
	nextAudit    time.Duration
	// auditedUntil is the time of the last audit that got a complete answer.
	auditedUntil    time.Duration
	auditError      error
	violations      []Violation
	violationCounts map[Kind]int
}

func newCameraWatcher(observer *Observer, camera Camera, phase float64) *cameraWatcher {
	return &cameraWatcher{
		observer: observer, camera: camera, analysis: newAnalysisTracker(observer.config.Duration),
		phase: phase, wakeup: make(chan struct{}, 1), nextAudit: time.Duration(phase * float64(observer.getAuditPeriod())),
		segmentsByID: map[string]*trackedSegment{}, pending: map[*trackedSegment]struct{}{},
		violationCounts: map[Kind]int{},
	}
}

// verifyRecording reads and lists the camera's segments until those of the whole run are verified.
func (w *cameraWatcher) verifyRecording(ctx context.Context) {
	config := &w.observer.config
	recheckTimes, recheckDelay := config.RecheckTimes, time.Duration(w.phase*float64(recheckSpread))
	timer := time.NewTimer(0)
	defer timer.Stop()
	ctx, cancel := context.WithDeadline(ctx, config.Start.Add(config.Duration+MaxSettleTime))
	defer cancel()
	for needsReadBack := config.ReadsBackAtEnd; ctx.Err() == nil; {
		if w.finishIteration() {
			if !needsReadBack {
				return
			}
			needsReadBack = false
			w.scheduleReadBack()
			timer.Reset(0)
		}
		select {
		case <-ctx.Done():
			continue
		case <-w.wakeup:
		case <-timer.C:
		}
		for len(recheckTimes) > 0 && recheckTimes[0]+recheckDelay <= w.observer.getElapsed() {
			w.scheduleRecheck(recheckTimes[0])
			recheckTimes = recheckTimes[1:]
		}
		w.auditIndexIfDue(ctx)
		next := w.readPendingSegments(ctx)
		if len(recheckTimes) > 0 {
			next = min(next, recheckTimes[0]+recheckDelay)
		}
		timer.Reset(next - w.observer.getElapsed())
	}
	w.finishIteration()
}

// readPendingSegments reads every segment that needs it, and returns the time of the next iteration.
func (w *cameraWatcher) readPendingSegments(ctx context.Context) (next time.Duration) {
	config := &w.observer.config
	isExpired := func(tracked *trackedSegment) bool { // finishIteration gives up on it
		return w.observer.getElapsed() > min(tracked.End+config.Retention, config.Duration+MaxSettleTime)
	}
	for unread := w.listUnreadSegments(); len(unread) > 0 && ctx.Err() == nil; {
		if isExpired(unread[0]) {
			unread = unread[1:]
			continue
		}
		var taken []*trackedSegment
		taken, unread = takeRange(unread)
		for _, tracked := range w.readRange(ctx, taken) {
			if !isExpired(tracked) {
				w.readSegment(ctx, tracked)
				w.auditIndexIfDue(ctx)
			}
		}
		w.auditIndexIfDue(ctx)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for tracked := range w.pending {
		if tracked.needsRead {
			return min(w.nextAudit, w.observer.getElapsed()+retryDelay)
		}
	}
	return w.nextAudit
}

// scheduleReadBack marks every segment that is not about to expire for another read and another listing.
func (w *cameraWatcher) scheduleReadBack() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.nextAudit = w.observer.getElapsed()
	for _, tracked := range w.segments {
		if tracked.Start+w.observer.config.Retention-expiryTolerance-auditPeriod > w.nextAudit {
			tracked.needsRead, tracked.needsList, w.pending[tracked] = true, true, struct{}{}
		}
	}
}

func (w *cameraWatcher) auditIndexIfDue(ctx context.Context) {
	w.mutex.Lock()
	isDue := w.observer.getElapsed() >= w.nextAudit
	w.mutex.Unlock()
	if !isDue {
		return
	}
	// The next audit is timed from the grant of the slot, so that a long wait leaves time for reads.
	w.observer.auditSlots <- struct{}{}
	defer func() { <-w.observer.auditSlots }()
	if from, due := w.startAudit(); due {
		w.auditIndex(ctx, from)
	}
}

// finishIteration gives up on the segments that have expired and reports whether the watcher is done.
func (w *cameraWatcher) finishIteration() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	config, now := &w.observer.config, w.observer.getElapsed()
	timedOut := now >= config.Duration+MaxSettleTime
	for tracked := range w.pending {
		switch {
		case !tracked.needsRead && !tracked.needsList:
		case !timedOut && now < tracked.End+config.Retention:
			continue
		case tracked.readError == nil && tracked.FrameCount > 0 &&
			tracked.AcknowledgedAt > tracked.Start+config.Retention-expiryTolerance-auditPeriod:
			// It was verified once. For a healthy camera, so late an acknowledgement is a violation of its own.
			w.observer.updateCounters(func(c *Counters) { c.LateSegmentCount++ })
		case tracked.needsRead && tracked.readError == nil && tracked.FrameCount > 0 && !timedOut:
			// It was verified once, and expired while its second read waited behind first reads.
			w.observer.updateCounters(func(c *Counters) { c.LateSegmentCount++ })
		case tracked.needsRead && tracked.readError == nil && tracked.announced && tracked.AcknowledgedAt >= tracked.End+config.Retention:
			// No read was possible, as for the frame that a long freeze interrupts. A healthy camera gets a lag violation.
			w.observer.updateCounters(func(c *Counters) { c.LateSegmentCount++ })
		case tracked.needsRead && tracked.readError == nil, !tracked.needsRead && tracked.listAttemptCount == 0:
			w.observer.updateCounters(func(c *Counters) { c.UnreadSegmentCount++ })
		case tracked.needsRead:
			w.addViolation(SegmentLost, tracked.Start, "acknowledged segment %s could not be read: %v", tracked.ID,
				tracked.readError)
		default:
			w.addViolation(SegmentLost, tracked.Start, "acknowledged segment %s was not listed; last error: %v", tracked.ID,
				w.auditError)
		}
		delete(w.pending, tracked)
	}
	return timedOut || len(w.pending) == 0 && min(w.auditedUntil, w.getRecordedUntil()) >= config.Duration
}

// addAcknowledgement handles a segment event and reports whether it was the segment's first.
func (w *cameraWatcher) addAcknowledgement(item api.Segment, receivedAt time.Duration) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	recordedUntil, isNew := w.getRecordedUntil(), w.segmentsByID[item.ID] == nil
	tracked := w.trackSegment(item, receivedAt)
	if tracked.announced {
		return false
	}
	tracked.announced = true
	if item.AcknowledgedAt != nil {
		tracked.storedAt = w.observer.convertClusterTime(*item.AcknowledgedAt)
	}
	if countDistinct(item.Machines) < 2 {
		w.addViolation(SingleCopy, tracked.Start, "segment %s was acknowledged on machines %v, expected two distinct ones",
			item.ID, item.Machines)
	}
	followsGap := tracked.needsList && tracked.Start > recordedUntil // or segments without an event
	// An audit that is almost due starts now, to test that a segment is listed as soon as it is acknowledged.
	if followsGap || w.nextAudit-receivedAt < auditAdvance {
		w.nextAudit = min(w.nextAudit, receivedAt)
	}
	if isNew && tracked.needsRead {
		tracked.isInBatch = true
		w.observer.batcher.addRead(firstRead{w, tracked})
	}
	if w.nextAudit <= receivedAt {
		concurrency.SendSignal(w.wakeup)
	}
	return true
}

// addAnalysisReport rejects a capture time in the future, which would hide the frame age.
func (w *cameraWatcher) addAnalysisReport(node string, newest, receivedAt time.Duration) {
	if newest <= receivedAt+frameAgePeriod {
		w.analysis.addReport(node, newest, receivedAt)
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.addViolation(WrongTimestamp, receivedAt, "%s reports an analyzed frame %v in the future", node, newest-receivedAt)
}

// trackSegment returns the state of item, which it adds when it is new. The mutex must be held.
func (w *cameraWatcher) trackSegment(item api.Segment, learnedAt time.Duration) *trackedSegment {
	interval := Interval{w.observer.convertClusterTime(item.Start), w.observer.convertClusterTime(item.End)}
	if known := w.segmentsByID[item.ID]; known != nil {
		if known.Interval != interval || known.size != item.Size || known.checksum != item.CRC32C {
			w.addViolation(SegmentChanged, known.Start,
				"segment %s was %s with %d bytes and CRC32C %08x, and is now %s with %d bytes and CRC32C %08x",
				item.ID, formatInterval(known.Interval), known.size, known.checksum, formatInterval(interval), item.Size,
				item.CRC32C)
		}
		return known
	}
	tracked := &trackedSegment{
		Segment: Segment{
			ID: item.ID, Interval: interval, AcknowledgedAt: learnedAt,
			TimeError: time.Duration(item.TimeErrorMillis) * time.Millisecond,
		},
		size: item.Size, checksum: item.CRC32C,
	}
	index := len(w.segments)
	for index > 0 && w.segments[index-1].Start > interval.Start {
		index--
	}
	w.segmentsByID[item.ID] = tracked
	// The segments that follow the one that covers the end of the run are not part of it.
	if index == 0 || w.segments[index-1].End < w.observer.config.Duration+maxTimestampError {
		tracked.needsRead, tracked.needsList = true, true
		w.segments = slices.Insert(w.segments, index, tracked)
		w.pending[tracked] = struct{}{}
	}
	return tracked
}

// scheduleRecheck marks the segments that are far from expiry for another listing, and some of them
// for another read.
func (w *cameraWatcher) scheduleRecheck(at time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	oldestStart := w.observer.getElapsed() - min(w.observer.config.Retention/2, time.Minute)
	var oldest *trackedSegment
	for _, tracked := range slices.Backward(w.segments) {
		if tracked.Start < oldestStart {
			break
		}
		tracked.needsList = true
		tracked.needsRead = tracked.needsRead || Interval{at - recheckSpan, at}.Contains(tracked.AcknowledgedAt)
		w.pending[tracked], oldest = struct{}{}, tracked
	}
	if oldest != nil {
		oldest.needsRead = true
	}
}

func (w *cameraWatcher) listUnreadSegments() []*trackedSegment {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var unread []*trackedSegment
	for tracked := range w.pending {
		if tracked.needsRead && !tracked.isInBatch {
			unread = append(unread, tracked)
		}
	}
	slices.SortFunc(unread, func(a, b *trackedSegment) int { return int(a.Start - b.Start) })
	return unread
}

// getRecordedUntil returns the end of the newest known segment. The mutex must be held.
func (w *cameraWatcher) getRecordedUntil() time.Duration {
	if len(w.segments) == 0 {
		return 0
	}
	return w.segments[len(w.segments)-1].End
}

// addViolation requires the mutex.
func (w *cameraWatcher) addViolation(kind Kind, at time.Duration, format string, arguments ...any) {
	w.violationCounts[kind]++
	if w.violationCounts[kind] <= maxViolationsPerKind {
		w.violations = append(w.violations, NewViolation(kind, w.camera.ID, at, format, arguments...))
	}
}

// buildObservation must be called after all of the observer's goroutines have ended.
func (w *cameraWatcher) buildObservation() CameraObservation {
	w.analysis.fillSamples(w.analysis.sampleCount)
	segments := make([]Segment, len(w.segments))
	for index, tracked := range w.segments {
		segments[index] = tracked.Segment
		segments[index].StoredAt = tracked.storedAt
	}
	return CameraObservation{
		ID: w.camera.ID, ShardIndex: w.observer.config.ShardIndex, Segments: segments, Gaps: w.gaps,
		UnindexedSilences: w.silences,
		FrameAgesMS:       w.analysis.agesMS, AnalyzedCounts: w.analysis.analyzedCounts,
		ReportingPeriods: w.analysis.periods,
	}
}
