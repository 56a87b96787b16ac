package analysis

import (
	"cmp"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/mosaic"
	"github.com/faircam/faircam/internal/detector/tracking"
)

// In a burst of old frames the newest one wins the mailbox, as always. The samples that it supersedes count as skipped,
// but can show a whole intrusion. They form a backlog, which gets the detectors' spare capacity. A second tracker
// follows them together with the analyzed ones, in capture order, and alerts on the objects for which the lane has not.
// Once it has caught up, it becomes the lane's tracker.
//
// The methods in this file run under the dispatcher's mutex.

const (
	// A sample belongs to a burst if the next one arrives within maxBurstInterval.
	maxBurstInterval = detector.SlotDuration / 2
	// maxBacklogSize, in bytes, and maxBacklogCount bound the frames of all backlogs of a pool. 97 pictures of 640x360 fit.
	maxBacklogSize, maxBacklogCount = 32 << 20, 1024
	// maxBacklogAge is how long a sample waits for spare capacity.
	maxBacklogAge = 30 * time.Second
	// maxBacklogErrorCount lets another detector try a sample that one has failed on.
	maxBacklogErrorCount = 2
)

type backlogSample struct {
	frame      analysisFrame // has data only if the sample needs a detector, or has had a result of its own
	queuedAt   time.Time
	errorCount int
	hasResult  bool
	detections []detector.Detection
	examined   *mosaic.Mosaic // in which detections are, or nil for the whole frame
	// alertBoxes has the objects in this frame for which the lane has an alert, by its ID.
	alertBoxes map[string]detector.Box
}

func (s *backlogSample) needsDetector() bool { return !s.hasResult && s.frame.data != nil }

// backlogObject is a stay that the backlog's tracker follows.
type backlogObject struct {
	track        *tracking.Track
	alert        *alert // nil until the entry is confirmed
	hasLaneAlert bool
}

type backlog struct {
	lane      *Lane
	startTime clock.Time
	tracker   *tracking.Tracker
	samples   []*backlogSample // in capture order
	objects   []*backlogObject
	// alertObjects has the object for which each of the lane's alerts stands, by its ID. None stands for two.
	alertObjects map[string]*backlogObject
	// lastFrame and lastDetections stand for the samples that have no data and no result.
	lastFrame      analysisFrame
	lastDetections []detector.Detection
}

// deferSample retains a superseded frame.
func (l *Lane) deferSample(frame analysisFrame, now time.Time) {
	if l.backlog == nil {
		l.backlog = &backlog{
			lane: l, startTime: frame.time, tracker: l.tracker.Clone(), alertObjects: map[string]*backlogObject{},
			lastDetections: l.planner.GetDetections(),
		}
		originals := l.tracker.ListEnteredTracks()
		for index, track := range l.backlog.tracker.ListEnteredTracks() {
			object := &backlogObject{track: track}
			l.backlog.objects = append(l.backlog.objects, object)
			for _, next := range slices.Concat(l.alerts.held, l.alerts.known) {
				if next.track == originals[index] {
					l.backlog.alertObjects[next.event.ID], object.hasLaneAlert = object, true
				}
			}
		}
		l.pool.backlogs = append(l.pool.backlogs, l.backlog)
	}
	if frame.isUnchanged {
		frame.data = nil
	} else {
		frame.data.Retain()
	}
	l.backlog.insertSample(&backlogSample{frame: frame, queuedAt: now})
	l.pool.limitBacklogs()
}

// addAnalyzedSample gives the backlog a result that the lane's own tracker has just taken.
func (l *Lane) addAnalyzedSample(frame analysisFrame, detections []detector.Detection) {
	frame.data = nil
	sample := &backlogSample{
		frame: frame, queuedAt: time.Now(), hasResult: true, detections: detections, alertBoxes: map[string]detector.Box{},
	}
	for _, next := range slices.Concat(l.alerts.held, l.alerts.known) {
		if next.track != nil && next.track.LastSeen == frame.time {
			sample.alertBoxes[next.event.ID] = next.track.Detection.Box
		}
	}
	l.backlog.insertSample(sample)
	l.backlog.trackSamples(sample.queuedAt)
}

// closeBacklog adds the alerts that the backlog has found to the held ones, and discards its remaining samples.
func (l *Lane) closeBacklog() {
	b := l.backlog
	if b == nil {
		return
	}
	for _, object := range b.objects {
		b.finishObject(object)
	}
	for _, sample := range b.samples {
		sample.frame.data.Release()
	}
	b.lastFrame.data.Release()
	b.samples, l.backlog = nil, nil
	l.pool.backlogs = slices.DeleteFunc(l.pool.backlogs, func(other *backlog) bool { return other == b })
}

// insertSample replaces a sample of the same frame: the late result of an abandoned request follows its deferral.
func (b *backlog) insertSample(sample *backlogSample) {
	index, isFound := slices.BinarySearchFunc(b.samples, sample.frame.time, func(other *backlogSample, target clock.Time) int {
		return cmp.Compare(other.frame.time, target)
	})
	if isFound {
		b.removeSample(index)
	}
	b.samples = slices.Insert(b.samples, index, sample)
}

func (b *backlog) receiveResult(sample *backlogSample, examined *mosaic.Mosaic, result detector.FrameResult, now time.Time) {
	index := slices.Index(b.samples, sample)
	if index < 0 {
		return
	}
	if result.Error == "" {
		sample.hasResult, sample.detections, sample.examined = true, result.Detections, examined
	} else if sample.errorCount++; sample.errorCount == maxBacklogErrorCount {
		b.removeSample(index)
	}
	b.trackSamples(now)
	b.lane.decideAlerts()
}

// trackSamples stops at the first sample that awaits a result, or that the result of a frame in flight can precede.
func (b *backlog) trackSamples(now time.Time) {
	for ; len(b.samples) > 0; b.samples = b.samples[1:] {
		switch sample := b.samples[0]; {
		case !sample.needsDetector() && sample.frame.time <= b.lane.newestAnalyzed:
			b.trackSample(sample)
		case now.Sub(sample.queuedAt) > maxBacklogAge:
			sample.frame.data.Release()
			b.lastDetections = nil
		default:
			return
		}
	}
	b.replaceLaneTracker()
	b.lane.closeBacklog()
}

// replaceLaneTracker continues the lane with the tracker that has seen every sample, so that a dwell time spans the burst.
func (b *backlog) replaceLaneTracker() {
	l := b.lane
	if b.tracker.GetObservedInterval().End != l.tracker.GetObservedInterval().End {
		return
	}
	for _, next := range slices.Concat(l.alerts.held, l.alerts.known) {
		if object := b.alertObjects[next.event.ID]; object != nil {
			next.track = object.track
		} else if next.track != nil { // Its object is matched anew.
			next.track, next.trackedUntil = nil, 0
		}
	}
	for _, object := range b.objects {
		if object.alert != nil {
			object.alert.track = object.track
		}
	}
	l.tracker = b.tracker
}

func (b *backlog) trackSample(sample *backlogSample) {
	l := b.lane
	if sample.frame.data != nil {
		b.lastFrame.data.Release()
		b.lastFrame = sample.frame
	}
	if sample.examined != nil {
		b.lastDetections, _ = sample.examined.MergeDetections(sample.detections, b.lastDetections)
	} else if sample.hasResult {
		b.lastDetections = sample.detections
	}
	entered := b.tracker.ObserveFrame(sample.frame.time, l.locateObjects(sample.frame, b.lastDetections))
	b.objects = slices.DeleteFunc(b.objects, func(object *backlogObject) bool {
		if object.track = b.tracker.FindContinuation(object.track); object.track == nil {
			b.finishObject(object)
		} else if object.alert != nil {
			object.alert.stay.Extend(b.tracker.GetStay(object.track))
		}
		return object.track == nil
	})
	for _, track := range b.tracker.ListEnteredTracks() {
		index := slices.IndexFunc(b.objects, func(object *backlogObject) bool { return object.track == track })
		if index < 0 {
			index, b.objects = len(b.objects), append(b.objects, &backlogObject{track: track})
		}
		object := b.objects[index]
		if slices.Contains(entered, track) && object.alert == nil {
			object.alert = &alert{event: l.makeAlertEvent(track), stay: l.makeAlert(b.tracker, track).stay}
			if b.lastFrame.data != nil {
				object.alert.frame = b.lastFrame.retain()
			}
		}
		for id, box := range sample.alertBoxes {
			if b.alertObjects[id] == nil && track.LastSeen == sample.frame.time && track.Detection.Box == box {
				b.alertObjects[id], object.hasLaneAlert = object, true
			}
		}
	}
}

func (b *backlog) finishObject(object *backlogObject) {
	switch {
	case object.alert == nil:
	case object.hasLaneAlert:
		object.alert.releaseFrame()
	default:
		b.lane.alerts.held = append(b.lane.alerts.held, object.alert)
	}
}

func (b *backlog) countFrames() (frameCount int) {
	for _, sample := range b.samples {
		if sample.needsDetector() {
			frameCount++
		}
	}
	return frameCount
}

func (b *backlog) computeSize() (size int) {
	for _, sample := range b.samples {
		if sample.needsDetector() {
			size += max(len(sample.frame.data.Bytes), maxBacklogSize/maxBacklogCount)
		}
	}
	return size
}

// removeDensestSample removes the frame whose absence leaves the shortest interval without a sample.
func (b *backlog) removeDensestSample() {
	bestIndex, minInterval, previousTime := -1, time.Duration(0), b.tracker.GetObservedInterval().End
	for index, sample := range b.samples {
		nextTime := sample.frame.time.Add(detector.SlotDuration)
		if index+1 < len(b.samples) {
			nextTime = b.samples[index+1].frame.time
		}
		if interval := nextTime.Sub(previousTime); sample.needsDetector() && (bestIndex < 0 || interval < minInterval) {
			bestIndex, minInterval = index, interval
		}
		previousTime = sample.frame.time
	}
	b.removeSample(bestIndex)
}

func (b *backlog) removeSample(index int) {
	b.samples[index].frame.data.Release()
	b.samples = slices.Delete(b.samples, index, index+1)
}

// limitBacklogs lowers the sampling rate of the largest backlog until all fit maxBacklogSize.
func (p *pool) limitBacklogs() {
	for {
		var largest *backlog
		totalSize, maxSize := 0, 0
		for _, next := range p.backlogs {
			size := next.computeSize()
			if totalSize += size; size > maxSize {
				largest, maxSize = next, size
			}
		}
		if totalSize <= maxBacklogSize {
			return
		}
		largest.removeDensestSample()
	}
}

// dispatchBacklog keeps one sample in flight for the whole pool, from each backlog in turn, while no current frame waits
// and no detector is saturated.
func (p *pool) dispatchBacklog(now time.Time) {
	if len(p.backlogs) == 0 || now.Sub(p.saturatedAt) < saturationHoldTime {
		return
	}
	var failed []*connection
	for _, c := range p.connections {
		if c.isUsable() && slices.ContainsFunc(c.outstanding, func(sent *request) bool { return sent.backlog != nil }) {
			return
		}
		if c.hasError {
			failed = append(failed, c)
		}
	}
	target := p.chooseConnection(now, failed)
	for index, next := range p.backlogs {
		if sampleIndex := slices.IndexFunc(next.samples, (*backlogSample).needsDetector); sampleIndex >= 0 && target != nil {
			sample := next.samples[sampleIndex]
			target.sendRequest(&request{
				header: p.makeHeader(next.lane, sample.frame), frame: sample.frame.retain(), sentAt: now, backlog: next, sample: sample,
			})
			p.backlogs = append(slices.Delete(p.backlogs, index, index+1), next)
			return
		}
	}
}
