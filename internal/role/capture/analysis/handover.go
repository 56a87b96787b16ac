package analysis

import (
	"cmp"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/tracking"
)

// A camera's owner publishes each alert at once. A lane on any other node tracks the same objects, holds
// their alerts and polls the owner. It drops those that the owner's report covers, and publishes the rest if
// the owner is late or unreachable. A new owner likewise holds its alerts until its predecessor has stopped
// publishing. Every doubt therefore ends in a second alert, which cluster.MatchAlerts links, and never in none.
//
// The methods of Lane in this file run under the dispatcher's mutex.

const (
	// watermarkMargin is how much later than this lane another can confirm the same entry.
	watermarkMargin = 2 * cluster.MaxOnsetDifference
	// maxPeerFrameAge is above the frame age of a camera at the lowest sampling rate.
	maxPeerFrameAge = floorDueAfter + 2*detector.SlotDuration
	// handoverTimeout bounds the wait for a predecessor that does not learn of the move.
	handoverTimeout = 5 * time.Second
)

// alertReport is a lane's answer to a poll.
type alertReport struct {
	IsPublishing bool `cbor:"1,keyasint,omitempty"`
	// Progress is the capture time up to which the lane has analyzed.
	Progress clock.Time `cbor:"2,keyasint,omitempty"`
	// Watermark is the capture time up to which every alert of the camera is stored.
	Watermark clock.Time      `cbor:"3,keyasint,omitempty"`
	Alerts    []reportedAlert `cbor:"4,keyasint,omitempty"`
}

// reportedAlert is a recent alert with the latest sighting of its object.
type reportedAlert struct {
	Event    cluster.Event `cbor:"1,keyasint"`
	IsStored bool          `cbor:"2,keyasint,omitempty"`
	LastSeen clock.Time    `cbor:"3,keyasint"`
	LastBox  detector.Box  `cbor:"4,keyasint"`
	// IsInZone is true if the object had neither left the zones nor vanished at the report's Progress.
	IsInZone bool `cbor:"5,keyasint,omitempty"`
}

// alertState is a lane's part in the protocol.
type alertState struct {
	isOwner, isPublishing bool
	peer                  string // the node that is polled, or ""
	isPeerLate            bool
	openedAt              clock.Time
	ownerSince            time.Time
	watermark             clock.Time  // as of the last report, this lane's or its peer's
	peerReport            alertReport // the latest, from a poll or a replica
	held, published       []*alert
}

// retainedReport is the last report of a closed lane or of another node's, which its successor may not have read yet.
type retainedReport struct {
	alertReport
	expiresAt time.Time
}

// isSilent reports whether another node is expected to publish the camera's alerts.
func (s *alertState) isSilent() bool { return !s.isOwner && !s.isPublishing && !s.isPeerLate }

// applyOwner follows l.camera.Owner. A lane that has lost the camera continues to publish until its
// successor analyzes.
func (l *Lane) applyOwner() {
	state, name := &l.alerts, l.dispatcher.config.NodeName
	switch wasOwner := state.isOwner; {
	case l.camera.Owner != name:
		state.isOwner, state.peer = false, l.camera.Owner
		if state.peer == "" { // The camera has left this node's view.
			l.stopPublishing()
		}
	case !wasOwner:
		predecessor, _ := l.camera.FindPredecessor(name)
		state.isOwner, state.peer, state.ownerSince = true, cmp.Or(state.peer, predecessor), time.Now()
		move := l.camera.LastMove
		if state.peer == "" || state.isPublishing || move.From == state.peer && move.Reason == cluster.MoveOwnerDead {
			l.startPublishing()
		}
	}
}

func (l *Lane) startPublishing() {
	l.alerts.isPublishing = true
	if l.alerts.isOwner {
		l.alerts.peer = ""
	}
	l.publishHeldAlerts()
}

func (l *Lane) stopPublishing() {
	l.makeAlertReport() // for the final watermark
	l.alerts.isPublishing, l.alerts.isPeerLate = false, false
}

func (l *Lane) closeAlerts() {
	l.dropHeldAlerts(func(*alert) bool { return true })
	l.stopPublishing()
	l.dispatcher.closedReports[l.camera.ID] = retainedReport{l.makeAlertReport(), time.Now().Add(handoverTimeout)}
}

func (l *Lane) makeAlertReport() alertReport {
	l.forgetPublishedAlerts()
	report := alertReport{IsPublishing: l.alerts.isPublishing, Progress: l.newestAnalyzed}
	watermark := l.newestAnalyzed
	for _, published := range l.alerts.published {
		isStored := published.isStored(l.dispatcher.publisher.GetStoredPosition())
		if !isStored {
			watermark = min(watermark, published.event.Time-1)
		}
		track := published.track
		report.Alerts = append(report.Alerts, reportedAlert{
			Event: published.event, IsStored: isStored, LastSeen: track.LastSeen, LastBox: track.Detection.Box,
			IsInZone: track.IsInZone(l.newestAnalyzed),
		})
	}
	if report.IsPublishing {
		l.alerts.watermark = watermark
	}
	report.Watermark = l.alerts.watermark
	return report
}

// applyPeerReport takes the result of a poll that began at polledAt. report is the zero value if the peer has
// no lane for the camera, or is not reachable.
func (l *Lane) applyPeerReport(report alertReport, isReachable bool, polledAt time.Time) {
	state := &l.alerts
	if !state.isPublishing {
		state.watermark = max(state.watermark, report.Watermark)
	}
	l.dropHeldAlerts(func(held *alert) bool {
		index := slices.IndexFunc(report.Alerts, func(other reportedAlert) bool {
			return (other.IsStored || !report.IsPublishing) && held.isSameObject(&other)
		})
		if index >= 0 { // This lane's own successor needs it too.
			state.published = append(state.published,
				&alert{event: report.Alerts[index].Event, track: held.track, isFromPeer: true})
		}
		return index >= 0 || held.event.Time <= report.Watermark.Add(-watermarkMargin)
	})
	l.forgetPublishedAlerts()
	state.retainPeerReport(report)
	// An owner that cannot store its alerts still delivers them, so a standby only keeps holding its own. A
	// predecessor that cannot store them has lost the camera for that reason.
	progress := report.Progress
	if state.isOwner {
		progress = report.Watermark
	}
	state.isPeerLate = l.dispatcher.config.Clock.Now().Sub(max(progress, state.openedAt)) > maxPeerFrameAge
	// After an outage of the camera or of the detect nodes both lanes are late, and resume within one slot.
	hasMissedAlert := state.isPeerLate && len(state.held) > 0 &&
		polledAt.Sub(state.held[0].heldAt) >= detector.SlotDuration
	switch {
	case !isReachable || hasMissedAlert:
		l.startPublishing()
	case state.isOwner && (!report.IsPublishing || time.Since(state.ownerSince) > handoverTimeout):
		l.startPublishing()
	case !state.isOwner && !state.isPeerLate && report.Progress != 0:
		l.stopPublishing()
	}
}

// isSameObject compares onsets. An object that was already present when this lane started has no comparable
// onset, so its latest position counts instead.
func (a *alert) isSameObject(other *reportedAlert) bool {
	return cluster.MatchOnsets(&a.event, &other.Event) ||
		a.isEarly && a.track.LastSeen.Sub(other.LastSeen).Abs() <= cluster.MaxOnsetDifference &&
			a.track.Detection.Box.ComputeOverlap(other.LastBox) >= tracking.MinSameObjectOverlap
}
