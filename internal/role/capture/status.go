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
		LateShare:              s.peers.getLateShare(),
		SpoolBytes:             s.spool.usedBytes.Load(),
		Sessions:               s.listSessionReports(pipelines, now),
		SlowRecordNodes:        links.SlowNodes,
		UnreachableRecordNodes: links.UnreachableNodes,
		Devices:                s.devices.ExchangeContentions(s.control.GetDeviceContentions()),
	}
	var longestWait time.Duration
	var lastAcknowledgement clock.Time
	for _, owned := range pipelines {
		if !owned.assignment.isOwner() {
			continue
		}
		report.CameraCount++
		wait, log := owned.local.getRecordNodeWait(now), owned.local.getState()
		longestWait, lastAcknowledgement = max(longestWait, wait), max(lastAcknowledgement, log.lastAcknowledgement)
		if wait > storageWaitThreshold && now.Sub(log.lastAcknowledgement) > storageWaitThreshold {
			report.UnacknowledgedCount++
		}
		if !owned.reception.isSilent(now) {
			report.StreamingCount++
			report.MaxRecordingLag = max(report.MaxRecordingLag, owned.local.getStorageWait(now), log.recordingLag)
		}
	}
	if min(longestWait, now.Sub(lastAcknowledgement)) > nodeStallThreshold {
		report.UnacknowledgedCount = report.CameraCount
	}
	s.shedLoad(pipelines, report, now)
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
		if running != nil && (running.local.isResponsible() || request.IncludeStandbys) {
			statuses = append(statuses, running.getStatus(now, request.IncludeStages))
		}
	}
	return statuses, nil
}

func (s *supervisor) listNextKeyframes(_ context.Context, id string) ([]cluster.NextKeyframe, error) {
	s.mutex.Lock()
	b := s.backlogs[id]
	s.mutex.Unlock()
	if b == nil {
		return nil, nil
	}
	return b.listNextKeyframes(0), nil
}

func (p *pipeline) getStatus(now clock.Time, includeStages bool) cluster.CameraStatus {
	gap, wait := p.observer.describeOpenGap(now), p.local.getStorageWait(now)
	log, received := p.local.getState(), p.reception.getState()
	progress := received.getProgress()
	status := cluster.CameraStatus{
		Camera: p.id, State: cluster.CameraRecording, Cause: gap.Cause, Message: gap.Message, Since: gap.since,
		AcknowledgedUntil: log.acknowledgedUntil, ReceivedUntil: p.reception.segmenter.getReceivedUntil(),
		RecordingLag: max(wait, log.recordingLag), LastAcknowledgement: log.lastAcknowledgement,
		ContiguousSince: log.contiguousSince, TimeError: log.timeError, HasPendingCredentials: p.dialer.hasPendingCredentials(),
	}
	status.AssignedAt = p.assignment.startedAt
	status.IsGapConfirmed = gap.IsConfirmed || gap.Cause == "" && p.observer.isNodeHealthy(now)
	status.RecurringCause, status.RecurringSince = p.observer.gaps.getRecurringCause(now)
	status.IsGapTentative = gap.Cause != "" && p.observer.gaps.getState().Cause == "" &&
		!progress.HasDiscardedUntil(p.env.Clock.GetReading().Monotonic.Add(-stallThreshold))
	isSuperseded := status.ContiguousSince == clock.MaxTime && status.AcknowledgedUntil < p.follower.getState().watermark
	status.IsProvisional = status.AcknowledgedUntil != 0 && (status.AcknowledgedUntil == log.provisionalEnd || isSuperseded)
	status.DiscardedIntervals, status.IsRefusedByCamera = p.listDiscardedIntervals(), received.isRefusedByCamera()
	status.NextKeyframes = p.backlog.listNextKeyframes(status.AcknowledgedUntil)
	if log.writer != nil && wait > 0 {
		status.WaitsForUplink = log.writer.GetStatus().WaitsForUplink
	}
	status.Warnings = append(listClockWarnings(progress.ClockHealth), progress.Defects.ListWarnings()...)
	if progress.AssumesIntraRefresh {
		status.Warnings = append(status.Warnings, "the camera sends no keyframe, so its video is unverified: set "+
			"intra_refresh to true if it uses intra refresh, and otherwise to false")
	}
	if spec := &p.assignment.getCamera().Spec; spec.Priority == cluster.PriorityCritical && spec.MaxSessions > 0 &&
		spec.MaxSessions <= countOwnerSessions(spec) {
		status.Warnings = append(status.Warnings, fmt.Sprintf("max_sessions is %d, so its standby has no video", spec.MaxSessions))
	}
	status.Warnings = append(status.Warnings, p.card.listWarnings()...)
	var returnError error
	if status.IsAwayFromPreset, returnError = p.steering.GetStatus(); returnError != nil {
		status.Warnings = append(status.Warnings, fmt.Sprint("the camera could not be sent to its ptz_preset: ", returnError))
	}
	status.MeasuredMbps, _ = p.intake.contract.getState()
	switch since := received.streamingSince; {
	case gap.Cause != "":
		status.State, status.MeasuredMbps = cluster.CameraOffline, 0
	case wait > storageWaitThreshold:
		status.State = cluster.CameraSpooling
	case since == 0 || status.AcknowledgedUntil <= since:
		status.State = cluster.CameraConnecting
	}
	if sub := p.sub.reception.getState(); sub.lane != nil {
		status.Analysis = sub.lane.GetStatus()
		if sub.err != nil {
			status.Analysis.Healthy, status.Analysis.Message = false, fmt.Sprint("sub_url: ", sub.err)
			status.IsSubstreamRefused = rtsp.IsRefusal(p.sub.reception.getFailure())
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
	if writer := p.local.getState().writer; writer != nil {
		status := writer.GetStatus()
		writing.InFlight, writing.Wait = status.UnacknowledgedCount, status.Wait
	}
	return []cluster.StageStatus{
		describeQueue("setup", p.encoder.setupQueue.Stats(p.id)), describeQueue("encode", p.encoder.encodeQueue.Stats(p.id)),
		waiting, writing,
	}
}
