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
		if p.isOwner() && p.gaps.getState().Cause == cluster.CauseAuthenticationFailed {
			session.ReceiveDelay = 0 // The camera answers, and a trial's logins could lock its account.
		}
		if p.isStandby() || p.isCandidate() || max(session.ReceiveDelay, session.StorageWait) > cluster.MaxTimelyDelay {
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
	session := cluster.SessionReport{
		Camera: p.id, ReceiveDelay: p.getReceiveDelay(now), StorageWait: p.getRecordNodeWait(now),
		IsConnected: p.getProgress().IsConnected,
	}
	session.IsRefused = p.isRefused.Load() && !session.IsConnected
	camera := p.camera.Load()
	session.MayBeAtSessionLimit = p.lacksMainSession() &&
		(camera.Standby != "" || camera.Spec.SubURL != "" && p.getSubstreamFailure() == nil)
	session.IsSilent = p.gaps.getState().Cause == cluster.CauseCameraStalled ||
		session.IsConnected && !p.getProgress().HasFrames()
	if p.isMainStreamYielded(session) {
		session.ReceiveDelay = 0 // Control would replace this standby with one that starts the schedule again.
	}
	session.IsBackpressured = !p.backlog.hasCredit() || now.Sub(p.lastBackpressure.load()) < stallThreshold
	if !p.isAssigned() {
		session.StorageWait = max(session.StorageWait, p.backlog.getImportWait(now))
	}
	if !p.isSetupPending() {
		session.FirstKeyframe = p.streamingSince.load()
	}
	return session
}

// isSetupPending reports whether the session's setup still waits for an encoder slot.
func (p *pipeline) isSetupPending() bool {
	p.encoder.mutex.Lock()
	defer p.encoder.mutex.Unlock()
	return p.encoder.pendingSetups[p.id] != nil
}

// getReceiveDelay returns SessionReport.ReceiveDelay.
func (p *pipeline) getReceiveDelay(now clock.Time) time.Duration {
	if delay, found := p.getProgress().GetReceiveDelay(p.env.Clock.GetReading().Monotonic); found {
		return delay
	}
	return now.Sub(max(p.startedAt, p.lastArrival.load()))
}

// getImportWait returns for how long the importer has had frames to write, or zero.
func (b *backlog) getImportWait(now clock.Time) time.Duration {
	if since := b.importingSince.load(); since != 0 {
		return now.Sub(since)
	}
	return 0
}
