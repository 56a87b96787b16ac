package analysis

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/blindness"
)

const (
	// maxHealthyFrameAge is the frame age above which a lane is unhealthy.
	maxHealthyFrameAge = 3 * time.Second
	// receiveTimeout is the time without frames after which a lane has no demand.
	receiveTimeout = 1500 * time.Millisecond
	// A connection is reported as slow once it has been suspended or silent for slowReportDelay.
	slowReportDelay = time.Second
)

type metrics struct {
	latency     prometheus.Histogram
	skipped     *prometheus.CounterVec
	alerts      prometheus.Counter
	suspensions prometheus.Counter
	unchanged   prometheus.Counter
}

func newMetrics(registry prometheus.Registerer) metrics {
	factory := promauto.With(registry)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return metrics{
		latency: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "faircam_analysis_frame_seconds", Help: "Time from dispatch to result of each analyzed frame."}),
		skipped: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "faircam_analysis_frames_skipped_total", Help: "Frames skipped, by reason."}, []string{"reason"}),
		alerts: newCounter("faircam_alerts_total", "Alerts raised by this node."),
		suspensions: newCounter("faircam_analysis_detector_timeouts_total",
			"Times that a detect node held a frame past its timeout."),
		unchanged: newCounter("faircam_analysis_frames_unchanged_total",
			"Frames analyzed without the model, because their zones had not changed."),
	}
}

// rateWindow measures a counter's rate over its last few updates.
type rateWindow struct {
	total   uint64
	counts  [4]uint64
	elapsed [4]time.Duration
	index   int
}

func (w *rateWindow) update(total uint64, elapsed time.Duration) {
	if w.total > 0 { // the first frame arrives partway through a period
		w.index = (w.index + 1) % len(w.counts)
		w.counts[w.index], w.elapsed[w.index] = total-w.total, elapsed
	}
	w.total = total
}

func (w *rateWindow) getRate() float64 {
	count, elapsed := uint64(0), time.Nanosecond
	for index := range w.counts {
		count, elapsed = count+w.counts[index], elapsed+w.elapsed[index]
	}
	return float64(count) / elapsed.Seconds()
}

func (d *Dispatcher) updateSamplingRates(elapsed time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for lane := range d.lanes {
		lane.rate.update(lane.analyzedCount, elapsed)
		lane.shedRate.update(1+lane.skipCounts[skipOverload]+lane.skipCounts[detector.SkipDecoderOverloaded], elapsed)
	}
}

// GetStatus returns the lane's state.
func (l *Lane) GetStatus() cluster.LaneStatus {
	var decoderError error
	var stages []cluster.StageStatus
	if stream := l.stream.Load(); stream != nil {
		var stats fairqueue.Stats
		stats, decoderError = stream.GetStatus()
		stages = []cluster.StageStatus{
			{Stage: "decode", QueueDepth: stats.QueuedItems, InFlight: stats.InFlight, Wait: stats.Wait},
		}
	}
	l.dispatcher.mutex.Lock()
	defer l.dispatcher.mutex.Unlock()
	stage := cluster.StageStatus{Stage: "detect", Skips: maps.Clone(l.skipCounts)}
	delete(stage.Skips, detector.NotSampled)
	if l.due {
		stage.QueueDepth = 1
	}
	if l.backlog != nil {
		stage.QueueDepth += l.backlog.countFrames()
	}
	if l.inFlight != nil {
		stage.InFlight = 1
	}
	if l.pool != nil {
		stage.Wait = l.pool.scheduler.Stats(l.camera.ID).Wait
	}
	status := cluster.LaneStatus{
		Message: l.describeProblem(decoderError), SamplingFPS: l.rate.getRate(), NewestAnalyzed: l.newestAnalyzed,
		FramesReceived: l.receivedCount.Load(), FramesNotSampled: l.skipCounts[detector.NotSampled],
		FramesAnalyzed: l.analyzedCount,
		Stages:         append(stages, stage), BlindCause: l.getBlindCause(), DisarmedUntil: l.camera.DisarmedUntil,
		DeclaredRevision: l.camera.DeclaredRevision,
	}
	status.Healthy = status.Message == ""
	for _, count := range stage.Skips {
		status.FramesSkipped += count
	}
	return status
}

// getSilence returns the time since the last substream frame.
func (l *Lane) getSilence() time.Duration {
	return time.Duration(readMonotonicTime() - l.receivedAt.Load())
}

// isAwaitingKeyframe reports whether frames arrive, and the last one was discarded.
func (l *Lane) isAwaitingKeyframe() bool {
	discardedAt := l.discardedAt.Load()
	return discardedAt > l.receivedAt.Load() && time.Duration(readMonotonicTime()-discardedAt) < receiveTimeout
}

// SetSteered takes whether frames are withheld, because the camera does not show its zones. While they are, call it for each.
func (l *Lane) SetSteered(isSteered bool) {
	l.dispatcher.mutex.Lock()
	defer l.dispatcher.mutex.Unlock()
	if l.blindCause = ""; isSteered {
		l.blindCause = cluster.BlindSteered
	}
	l.receivedAt.Store(readMonotonicTime())
}

func (l *Lane) getBlindCause() cluster.BlindCause {
	if l.getSilence() > blindness.Delay {
		return cluster.BlindNoSubstream
	}
	return l.blindCause
}

// hasDemand reports whether the lane counts toward the fair shares of the detect nodes.
func (l *Lane) hasDemand(now time.Time) bool {
	return now.Sub(l.emittedAt) < receiveTimeout && !l.alerts.isSilent()
}

func (l *Lane) getFrameAge() time.Duration {
	clock := l.dispatcher.config.Clock
	return clock.Now().Sub(l.newestAnalyzed) + clock.ErrorBound()
}

// describeProblem returns "" for a healthy lane.
func (l *Lane) describeProblem(decoderError error) string {
	switch {
	case l.closed:
		return "analysis is stopped"
	case l.isAwaitingKeyframe():
		return "substream frames are skipped until the next keyframe; check the camera's network, and shorten the " +
			"substream's keyframe interval"
	case l.getBlindCause() != "":
		return l.getBlindCause().GetMessage()
	case decoderError != nil:
		return decoderError.Error()
	case l.newestAnalyzed != 0 && l.getFrameAge() < maxHealthyFrameAge:
		return ""
	case l.getSilence() > receiveTimeout || l.receivedCount.Load() == 0:
		return cluster.BlindNoSubstream.GetMessage()
	case l.pool == nil:
		return fmt.Sprintf("no picture of the last %s has been decoded; check the capture node's CPU load and the "+
			"substream's keyframe interval", maxHealthyFrameAge)
	case l.detectorError != "":
		return l.detectorError
	case len(l.pool.connections) == 0:
		return "no detect node is registered; start one"
	case !slices.ContainsFunc(l.pool.connections, (*connection).isUsable):
		return "no detect node is usable: " + l.pool.connections[0].credit.Refusal
	default:
		return fmt.Sprintf("no frame of the last %s has been analyzed; check the detect nodes and the camera's network",
			maxHealthyFrameAge)
	}
}

// GetReport returns the heartbeat's analysis section.
func (d *Dispatcher) GetReport() *cluster.AnalysisReport {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now, report := time.Now(), &cluster.AnalysisReport{
		LaneCounts: map[cluster.Priority]int{}, BlindCameras: map[string]cluster.BlindCause{},
	}
	for lane := range d.lanes {
		if lane.alerts.isOwner && !slices.Contains(lane.shedRate.counts[:], 0) {
			report.ShedLaneCount++
		}
		if lane.alerts.isOwner && lane.camera.Spec.Detector == cluster.DetectorMotion {
			report.MotionLaneCount++
		}
		if lane.alerts.isOwner && lane.detectorError != "" && lane.getSilence() < receiveTimeout && lane.getFrameAge() >= maxHealthyFrameAge {
			if report.FailedLaneCount++; report.FailedCamera == "" || lane.camera.ID < report.FailedCamera {
				report.FailedCamera, report.DetectorError = lane.camera.ID, lane.detectorError
			}
		}
		if lane.hasDemand(now) {
			report.LaneCounts[lane.camera.Spec.Priority]++
		}
		if lane.newestAnalyzed != 0 && lane.getSilence() < receiveTimeout && !lane.alerts.isSilent() {
			report.MaxFrameAge = max(report.MaxFrameAge, lane.getFrameAge())
		}
		if cause := lane.getBlindCause(); cause != "" && lane.alerts.isOwner {
			report.BlindCameras[lane.camera.ID] = cause
		}
	}
	usable, slow := map[string]bool{}, map[string]bool{}
	for _, pool := range d.pools {
		for _, connection := range pool.connections {
			if connection.getOldestAge(now) > slowReportDelay ||
				connection.suspended && now.Sub(connection.suspendedAt) > slowReportDelay {
				slow[connection.name] = true
			} else if connection.isUsable() {
				usable[connection.name] = true
			}
		}
	}
	report.UsableDetectCount, report.SlowDetectNodes = len(usable), slices.Sorted(maps.Keys(slow))
	if len(d.pools) == 0 { // nothing has been dialed, and zero would keep control from assigning cameras
		report.UsableDetectCount = d.detectNodeCount
	}
	return report
}

// progress is the JSON of a cluster.EventAnalysis.
type progress struct {
	Node                 string           `json:"node"`
	Time                 time.Time        `json:"time"`
	NewestAnalyzedMillis map[string]int64 `json:"newest_analyzed_ms"` // capture time by camera
}

func (d *Dispatcher) publishProgress() {
	if !d.publisher.HasSubscriber(cluster.EventAnalysis) {
		return
	}
	d.mutex.Lock()
	now, newest := d.config.Clock.Now(), make(map[string]int64, len(d.lanes))
	for lane := range d.lanes {
		if lane.newestAnalyzed != 0 && !lane.alerts.isSilent() {
			newest[lane.camera.ID] = max(newest[lane.camera.ID], lane.newestAnalyzed.Std().UnixMilli())
		}
	}
	d.mutex.Unlock()
	if data, err := json.Marshal(progress{d.config.NodeName, now.Std(), newest}); err == nil {
		d.publisher.Publish(cluster.Event{
			Type: cluster.EventAnalysis, Time: now, Data: data, Cameras: slices.Collect(maps.Keys(newest)),
		})
	}
}
