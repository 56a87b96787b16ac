package capture

import (
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// listSessionReports returns CaptureReport.Sessions.
func listSessionReports(pipelines []*pipeline, now clock.Time) (sessions []cluster.SessionReport) {
	for _, p := range pipelines {
		cause := p.gaps.getState().Cause
		session := cluster.SessionReport{
			Camera: p.id, ReceiveDelay: max(now.Sub(max(p.lastArrival.load(), p.startedAt))-2*tickInterval, 0),
			FirstKeyframe: p.streamingSince.load(), IsConnected: p.lastArrival.load() != 0 && cause == "",
			IsRefused: cause != "" && cause != cluster.CauseCameraUnreachable && cause != cluster.CauseCameraStalled,
		}
		if p.isResponsible() {
			session.StorageWait = p.getRecordNodeWait(now)
		}
		if p.isAssigned() && !p.isOwner() || max(session.ReceiveDelay, session.StorageWait) > cluster.MaxTimelyDelay {
			sessions = append(sessions, session)
		}
	}
	return sessions
}
