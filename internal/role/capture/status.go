package capture

import (
	"context"
	"fmt"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/role/capture/mediaclock"
	"github.com/faircam/faircam/internal/role/capture/rtsp"
)

const (
	silenceThreshold = time.Second
	// stallThreshold is the time without a frame after which a connected camera is shown as stalled.
	stallThreshold = 3 * time.Second
	// storageWaitThreshold is the wait of a finished segment at which its camera counts as spooling.
	storageWaitThreshold = 2 * time.Second
	// nodeStallThreshold is the wait without an acknowledgement for any camera at which all count as stalled.
	nodeStallThreshold = 750 * time.Millisecond
)

// rateMeter turns a counter into its rate over a sliding window of at least one second.
type rateMeter struct{ samples []rateSample }

type rateSample struct {
	total uint64
	time  clock.Time
}

func (m *rateMeter) updateRate(total uint64, now clock.Time) float64 {
	m.samples = append(m.samples, rateSample{total, now})
	for len(m.samples) > 1 && now.Sub(m.samples[1].time).Abs() >= time.Second {
		m.samples = m.samples[1:]
	}
	return float64(total-m.samples[0].total) / max(now.Sub(m.samples[0].time), time.Second).Seconds()
}

func (s *supervisor) getReport() cluster.NodeReport {
	report := *s.report.Load()
	report.Stopping = s.isStopping.Load()
	return report
}

func (s *supervisor) updateReport(pipelines []*pipeline, now clock.Time) {
	links := s.sender.GetStatus()
	report := &cluster.CaptureReport{
		StartedAt:              s.env.Clock.GetStartTime(),
		IngestBytesPerSecond:   s.ingestRate.updateRate(s.counters.ingestBytes.Load(), now),
		SpoolBytes:             s.spool.usedBytes.Load(),
		Sessions:               s.listSessionReports(pipelines, now),
		SlowRecordNodes:        links.SlowNodes,
		UnreachableRecordNodes: links.UnreachableNodes,
	}
	var longestWait time.Duration
	var lastAcknowledgement clock.Time
	for _, owned := range pipelines {
		if !owned.isOwner() {
			if owned.canReplaceStandby(now) && len(report.ReadyStandbyCameras) < cluster.MaxReadyStandbyCameras {
				report.ReadyStandbyCameras = append(report.ReadyStandbyCameras, owned.id)
			}
			continue
		}
		report.CameraCount++
		wait := owned.getRecordNodeWait(now)
		longestWait, lastAcknowledgement = max(longestWait, wait), max(lastAcknowledgement, owned.lastAcknowledgement.load())
		if wait > storageWaitThreshold && now.Sub(owned.lastAcknowledgement.load()) > storageWaitThreshold {
			report.UnacknowledgedCount++
		}
		if !owned.isSilent(now) {
			report.StreamingCount++
			report.MaxRecordingLag = max(report.MaxRecordingLag, owned.getStorageWait(now),
				time.Duration(owned.recordingLag.Load()))
		}
	}
	if min(longestWait, now.Sub(lastAcknowledgement)) > nodeStallThreshold {
		report.UnacknowledgedCount = report.CameraCount
	}
	nodeReport := &cluster.NodeReport{Capture: report, Analysis: s.dispatcher.GetReport()}
	s.addEvacuationProgress(nodeReport)
	s.report.Store(nodeReport)
}

func (s *supervisor) getCameraStatus(_ context.Context, request captureapi.StatusRequest) ([]cluster.CameraStatus,
	error) {
	if request.OnlyUnstored {
		return s.listUnstoredVideo(request.Cameras), nil
	}
	var selected []*pipeline
	if len(request.Cameras) == 0 {
		selected = s.listPipelines()
	}
	for _, id := range request.Cameras {
		selected = append(selected, s.getPipeline(id))
	}
	now := s.env.Clock.Now()
	statuses := make([]cluster.CameraStatus, 0, len(selected))
	for _, running := range selected {
		if running != nil && (running.isResponsible() || request.IncludeStandbys) {
			statuses = append(statuses, running.getStatus(now, request.IncludeStages))
		}
	}
	return statuses, nil
}

func (s *supervisor) listNextKeyframes(_ context.Context, id string) ([]cluster.NextKeyframe, error) {
	s.mutex.Lock()
	held := s.backlogs[id]
	s.mutex.Unlock()
	if held == nil {
		return nil, nil
	}
	return held.listNextKeyframes(0), nil
}

// isSilent is false under backpressure, where the silence is this node's own.
func (p *pipeline) isSilent(now clock.Time) bool {
	return now.Sub(p.lastArrival.load()) > silenceThreshold && p.backlog.hasCredit()
}

// getStorageWait returns how long the oldest finished segment has waited for this node's writer.
func (p *pipeline) getStorageWait(now clock.Time) time.Duration {
	if oldest := p.backlog.findSegment(0, hasState(statePending, stateWriting)); oldest != nil {
		return now.Sub(oldest.finishedAt)
	}
	return 0
}

// getRecordNodeWait is getStorageWait since the takeover began. Before it, a node waits for another node's writer,
// and control would mistake it for one that cannot store video.
func (p *pipeline) getRecordNodeWait(now clock.Time) time.Duration {
	if start := p.takeoverStart.load(); start != 0 {
		return min(p.getStorageWait(now), max(now.Sub(start), 0))
	}
	return 0
}

// describeOpenGap also reports a session that receives bytes but no new frame, which its
// watchdog ends only later.
func (p *pipeline) describeOpenGap(now clock.Time) gapState {
	gap, videoEnd := p.gaps.getState(), p.segmenter.getReceivedUntil()
	silence := now.Sub(max(p.lastArrival.load(), p.lastBackpressure.load()))
	writer := p.writer.Load()
	isStalled := silence >= p.getStallTimeout() || writer != nil && p.isLogStalled(now) &&
		writer.GetStatus().UnacknowledgedCount == 0
	if gap.Cause != "" || videoEnd == 0 || !isStalled || !p.backlog.hasCredit() ||
		p.pauses.hasPausedSince(now.Add(-stallThreshold), now) {
		return gap
	}
	message := "the camera sends no new, complete frame"
	if p.getProgress().IsHoldingFrames() {
		message = "the camera paused or discarded frames: its video is held until a keyframe shows which"
	}
	return gapState{Gap: cluster.Gap{Cause: cluster.CauseCameraStalled, Message: message}, since: videoEnd}
}

// getStallTimeout extends stallThreshold for a camera with a low frame rate.
func (p *pipeline) getStallTimeout() time.Duration {
	return max(stallThreshold, rtsp.ComputeSilenceTimeout(time.Duration(p.frameInterval.Load())))
}

// isLogStalled reports whether the session had nothing to append to the log for getStallTimeout. Its
// frames are older than a predecessor's, or a stall has only just ended.
func (p *pipeline) isLogStalled(now clock.Time) bool {
	logEnd := p.acknowledgedUntil.load()
	return p.streamingSince.load() < logEnd.Add(overdueMargin) &&
		now.Sub(max(logEnd, p.lastAcknowledgement.load())) >= p.getStallTimeout() && p.getStorageWait(now) == 0
}

func (p *pipeline) getStatus(now clock.Time, includeStages bool) cluster.CameraStatus {
	gap, wait := p.describeOpenGap(now), p.getStorageWait(now)
	status := cluster.CameraStatus{
		Camera: p.id, State: cluster.CameraRecording, Cause: gap.Cause, Message: gap.Message, Since: gap.since,
		AcknowledgedUntil: p.acknowledgedUntil.load(), ReceivedUntil: p.segmenter.getReceivedUntil(),
		RecordingLag: max(wait, time.Duration(p.recordingLag.Load())), LastAcknowledgement: p.lastAcknowledgement.load(),
	}
	status.IsGapTentative = gap.Cause != "" && p.gaps.getState().Cause == "" &&
		!p.getProgress().HasDiscardedUntil(p.env.Clock.GetReading().Monotonic.Add(-stallThreshold))
	status.ContiguousSince = p.contiguousSince.load() // after AcknowledgedUntil, which is stored last
	status.TimeError, status.HasPendingCredentials = time.Duration(p.timeError.Load()), p.hasPendingCredentials()
	progress := p.getProgress()
	isSuperseded := status.ContiguousSince == clock.MaxTime && status.AcknowledgedUntil < p.writerWatermark.load()
	status.IsProvisional = status.AcknowledgedUntil != 0 && (status.AcknowledgedUntil == p.provisionalEnd.load() || isSuperseded)
	status.UnheldIntervals, status.IsRefusedByCamera = p.listUnheldIntervals(), p.isRefusedByCamera()
	status.NextKeyframes = p.backlog.listNextKeyframes(status.AcknowledgedUntil)
	if writer := p.writer.Load(); writer != nil && wait > 0 {
		status.WaitsForUplink = writer.GetStatus().WaitsForUplink
	}
	status.Warnings = append(listClockWarnings(progress.ClockHealth), progress.Defects.ListWarnings()...)
	status.MeasuredMbps, _ = p.contract.getState()
	switch since := p.streamingSince.load(); {
	case gap.Cause != "":
		status.State, status.MeasuredMbps = cluster.CameraOffline, 0
	case wait > storageWaitThreshold:
		status.State = cluster.CameraSpooling
	case since == 0 || status.AcknowledgedUntil <= since:
		status.State = cluster.CameraConnecting
	}
	if lane := p.lane.Load(); lane != nil {
		status.Analysis = lane.GetStatus()
		if err := p.substreamError.Load(); err != nil {
			status.Analysis.Healthy, status.Analysis.Message = false, fmt.Sprint("sub_url: ", *err)
			status.IsSubstreamRefused = rtsp.IsRefusal(p.getSubstreamFailure())
		}
	}
	if includeStages {
		status.Stages = p.describeStages(now)
	} else {
		status.Analysis.Stages = nil
	}
	return status
}

func listClockWarnings(health mediaclock.Health) (warnings []string) {
	if health.ClockRate != 0 {
		warnings = append(warnings, fmt.Sprintf("the camera's RTP clock runs at %.3g times its declared rate, so capture "+
			"times follow the arrival times: update its firmware", health.ClockRate))
	}
	if health.StepCount > 0 {
		warnings = append(warnings, fmt.Sprintf("the camera's RTP timestamps have stepped %d times in this session: "+
			"check its time server", health.StepCount))
	}
	return warnings
}

func (p *pipeline) describeStages(now clock.Time) []cluster.StageStatus {
	describeQueue := func(name string, stats fairqueue.Stats) cluster.StageStatus {
		return cluster.StageStatus{Stage: name, QueueDepth: stats.QueuedItems, InFlight: stats.InFlight, Wait: stats.Wait}
	}
	waiting, writing := cluster.StageStatus{Stage: "backlog"}, cluster.StageStatus{Stage: "replication"}
	if oldest := p.backlog.findSegment(0, hasState(statePending)); oldest != nil {
		waiting.QueueDepth, waiting.Wait = p.backlog.countSegments(statePending), now.Sub(oldest.finishedAt)
	}
	if writer := p.writer.Load(); writer != nil {
		status := writer.GetStatus()
		writing.InFlight, writing.Wait = status.UnacknowledgedCount, status.Wait
	}
	return []cluster.StageStatus{
		describeQueue("setup", p.encoder.setupQueue.Stats(p.id)), describeQueue("encode", p.encoder.encodeQueue.Stats(p.id)),
		waiting, writing,
	}
}
