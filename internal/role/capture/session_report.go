package capture

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// listSessionReports returns CaptureReport.Sessions.
func (s *supervisor) listSessionReports(pipelines []*pipeline, now clock.Time) (sessions []cluster.SessionReport) {
	for _, p := range pipelines {
		session := p.getSessionReport(now)
		if p.assignment.isOwner() && p.observer.gaps.getState().Cause == cluster.CauseAuthenticationFailed {
			session.ReceiveDelay = 0 // The camera answers, and a trial's logins could lock its account.
		}
		if stream := p.reception.getState().stream; session.ReceiveDelay > cluster.MaxTimelyDelay && p.assignment.isOwner() &&
			stream != nil && stream.IsQueuedAtDevice() {
			session.ReceiveDelay = 0 // A trial would only lengthen the queue.
		}
		if p.assignment.isStandby() || p.assignment.isCandidate() || max(session.ReceiveDelay, session.StorageWait) > cluster.MaxTimelyDelay {
			sessions = append(sessions, session)
		}
	}
	for id, b := range s.backlogs {
		if wait := b.getImportWait(now); wait > cluster.MaxTimelyDelay && s.getPipeline(id) == nil {
			sessions = append(sessions, cluster.SessionReport{Camera: id, StorageWait: wait})
		}
	}
	return sessions
}

func (p *pipeline) getSessionReport(now clock.Time) cluster.SessionReport {
	received := p.reception.getState()
	progress := received.getProgress()
	session := cluster.SessionReport{
		Camera: p.id, ReceiveDelay: p.reception.getReceiveDelay(now), StorageWait: p.local.getRecordNodeWait(now),
		IsConnected: progress.IsConnected,
	}
	session.IsRefused = received.isRefused && !session.IsConnected
	session.IsRefusedByCamera = p.reception.lacksSession()
	session.IsSilent = p.observer.gaps.getState().Cause == cluster.CauseCameraStalled ||
		session.IsConnected && !progress.HasFrames()
	if p.ranks.isMainStreamYielded(session) {
		session.ReceiveDelay = 0 // Control would replace this standby with one that starts the schedule again.
	}
	session.IsBackpressured = !p.backlog.hasCredit() || now.Sub(received.lastBackpressure) < stallThreshold
	if writer := p.local.getState().writer; writer != nil && session.StorageWait > cluster.MaxTimelyDelay {
		session.WaitsForUplink = writer.GetStatus().WaitsForUplink
	}
	if !p.assignment.isAssigned() {
		session.StorageWait = max(session.StorageWait, p.backlog.getImportWait(now))
	}
	if !p.encoder.isSetupPending(p.id) {
		session.FirstKeyframe = received.streamingSince
	}
	return session
}

// getImportWait returns for how long the importer has had frames to write, or zero.
func (b *backlog) getImportWait(now clock.Time) time.Duration {
	if since := b.importingSince.load(); since != 0 {
		return now.Sub(since)
	}
	return 0
}
