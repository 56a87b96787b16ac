package analysis

import (
	"maps"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/tracking"
)

// The lanes of one camera exchange reports with the owner's and with former owners'. Four rules give each object one ID:
//
//  1. No lane raises an alert for an object that matches a known alert, which is one that any lane has published.
//     If that alert is not stored within maxPeerLag, the lane publishes it again under the same ID.
//  2. One lane is the publisher, and raises alerts at once. A lane claims that role when its node becomes the owner,
//     and keeps the claim until it hears a later claimant that analyzes. It starts when each peer has answered without
//     an earlier claim, or has been silent for maxPeerLag. After a pause of its process it starts anew. The successor
//     of a node that control took for dead does not wait for it, so that node's claim ends when its view has the move.
//  3. Every other lane holds its alerts. It drops one when a publisher has analyzed confirmationMargin past it.
//  4. It raises one when the publisher has fallen maxPeerLag behind it. Until then it learns a silent
//     publisher's alerts from the event group.
//
// Doubt therefore ends in a second alert, never in none. Waits count running time: one refreshInterval for each timer
// tick, however late. A process that was paused or lacks CPU does not take its own delay for its peer's.
//
// The methods of Lane in this file run under the dispatcher's mutex.

const (
	// confirmationMargin is how much later than this lane another can confirm the same entry.
	confirmationMargin = 2 * cluster.MaxOnsetDifference
	// maxPeerLag is above the frame age of a camera at the lowest sampling rate.
	maxPeerLag = floorDueAfter + 2*detector.SlotDuration
	// suspicionDelay is the silence of its peers after which a lane samples even under overload.
	suspicionDelay = 2 * detector.SlotDuration
)

// alertReport is a lane's state, in a poll or in the answer to one. The zero value stands for no lane.
type alertReport struct {
	IsPublisher bool `cbor:"1,keyasint,omitempty"`
	// HasClaim is true for the publisher too. Term is the time of the move that began the claim.
	HasClaim bool       `cbor:"2,keyasint,omitempty"`
	Term     clock.Time `cbor:"3,keyasint,omitempty"`
	// Progress is the capture time up to which the lane has analyzed.
	Progress clock.Time `cbor:"4,keyasint,omitempty"`
	// Published is the latest run of frames of which the lane has published every alert.
	Published clock.Interval  `cbor:"5,keyasint,omitzero"`
	TimeError time.Duration   `cbor:"6,keyasint,omitempty"` // at Published.End
	Alerts    []reportedAlert `cbor:"7,keyasint,omitempty"`
	// ActivePeers may still publish. After moves in quick succession, the new owner's view does not name them all.
	ActivePeers []string `cbor:"8,keyasint,omitempty"`
	// IsResuming is true from a pause of the publisher until it starts again.
	IsResuming bool `cbor:"9,keyasint,omitempty"`
}

// reportedAlert is a known alert.
type reportedAlert struct {
	Event    cluster.Event `cbor:"1,keyasint"`
	Stay     tracking.Stay `cbor:"2,keyasint"`
	IsStored bool          `cbor:"3,keyasint,omitempty"`
}

// retainedReport is the last report of a closed lane, which its successor may not have read yet.
type retainedReport struct {
	alertReport
	expiresAt time.Time
}

// peerState describes another node that is, or may still be, the camera's publisher.
type peerState struct {
	report  alertReport   // the latest, without its alerts
	silence time.Duration // running time since that report
	// hasAnswered is true if the peer has answered a poll with this lane's current claim.
	hasAnswered bool
}

// alertState is a lane's part in the protocol.
type alertState struct {
	isOwner, hasClaim, isPublisher, isPeerLate bool
	isResuming                                 bool // see alertReport
	term                                       clock.Time
	openedAt                                   clock.Time
	published                                  clock.Interval // see alertReport
	peers                                      map[string]*peerState
	held, known                                []*alert

	interruptedAt clock.Time // the last frame before the current run of frames, or zero
	hasReadStays  bool
	copiedReport  []byte                   // the known alerts as the event group has them
	openStays     map[string]tracking.Stay // of expired alerts, by ID
}

// isSilent reports whether another node is expected to publish the camera's alerts.
func (s *alertState) isSilent() bool { return !s.isOwner && !s.isPublisher && !s.isPeerLate }

func (s *alertState) isAwaitingHandover() bool { return s.hasClaim && !s.isPublisher }

// arePeersSilent reports whether there are peers, and none has been heard for duration.
func (s *alertState) arePeersSilent(duration time.Duration) bool {
	for _, peer := range s.peers {
		if peer.silence < duration {
			return false
		}
	}
	return len(s.peers) > 0
}

func (l *Lane) addPeer(name string) {
	if name != "" && name != l.dispatcher.config.NodeName && l.alerts.peers[name] == nil {
		l.alerts.peers[name] = &peerState{}
	}
}

// applyMove follows l.camera.Owner, which is empty once the camera has left this node's view.
func (l *Lane) applyMove() {
	d, state, move := l.dispatcher, &l.alerts, l.camera.LastMove
	state.isOwner = l.camera.Owner == d.config.NodeName
	if state.isOwner {
		state.term = move.Time
	}
	l.addKnownAlerts(d.closedReports[l.camera.ID].Alerts)
	l.addPeer(l.camera.Owner)
	if l.camera.Owner != "" {
		l.addPeer(move.From)
	}
	for _, epoch := range l.camera.Epochs {
		if epoch.Seal == nil && !epoch.Import {
			l.addPeer(epoch.Owner)
		}
	}
	for name, peer := range state.peers {
		peer.hasAnswered = false
		if l.isDead(name) && state.isOwner {
			peer.silence = max(peer.silence, maxPeerLag)
		}
	}
	l.decideAlerts()
}

// isDead reports whether control takes the capture node name for dead.
func (l *Lane) isDead(name string) bool {
	node, found := l.dispatcher.control.GetNode(name)
	move := l.camera.LastMove
	return !found || node.DownSince != 0 || name == move.From && move.Reason == cluster.MoveOwnerDead
}

// wasFailedOver reports whether the camera's latest move took this node for dead.
func (l *Lane) wasFailedOver() bool {
	move := l.camera.LastMove
	return move.From == l.dispatcher.config.NodeName && move.Reason == cluster.MoveOwnerDead
}

func (l *Lane) makeAlertReport() alertReport {
	l.pruneKnownAlerts()
	state := &l.alerts
	report := alertReport{
		IsPublisher: state.isPublisher, HasClaim: state.hasClaim, Term: state.term, IsResuming: state.isResuming,
		Progress: l.newestAnalyzed, Published: state.published, TimeError: l.timeErrors.getTimeError(state.published.End),
	}
	for name, peer := range state.peers {
		if (!peer.hasAnswered || peer.report.HasClaim) && peer.silence < maxPeerLag {
			report.ActivePeers = append(report.ActivePeers, name)
		}
	}
	for _, known := range state.known {
		report.Alerts = append(report.Alerts, reportedAlert{Event: known.event, Stay: known.stay, IsStored: known.isStored})
	}
	return report
}

func (l *Lane) addKnownAlerts(alerts []reportedAlert) {
	state := &l.alerts
	for _, reported := range alerts {
		index := slices.IndexFunc(state.known, func(known *alert) bool { return known.event.ID == reported.Event.ID })
		if index >= 0 {
			state.known[index].stay.Extend(reported.Stay)
			state.known[index].isStored = state.known[index].isStored || reported.IsStored
		} else if reported.Event.Alert != nil && !l.isExpired(reported.Stay) {
			state.known = append(state.known, &alert{event: reported.Event, stay: reported.Stay, isStored: reported.IsStored})
		} else {
			state.recordOpenStay(reported.Event.ID, reported.Stay)
		}
	}
}

// hasLaterClaim reports whether the node name, which sent report, has owned the camera after this one.
func (l *Lane) hasLaterClaim(name string, report alertReport) bool {
	return report.HasClaim && (report.Term > l.alerts.term || name == l.camera.Owner && report.Term == l.alerts.term)
}

// applyPoll takes the report in a poll by the node name.
func (l *Lane) applyPoll(name string, report alertReport) {
	if report.HasClaim {
		l.addPeer(name)
	}
	l.applyReport(name, report)
	// A resumed publisher raises nothing until it has this lane's answer. It finds the objects without their onsets, so
	// this lane's alerts for them belong in that answer.
	if state := &l.alerts; report.IsResuming && len(state.peers) == 1 && state.peers[name] != nil {
		for _, held := range state.held {
			l.raiseAlert(held)
		}
		state.held = nil
	}
}

// applyAnswer takes the report with which the node name has answered this lane's report sent.
func (l *Lane) applyAnswer(name string, sent, report alertReport) {
	if peer := l.alerts.peers[name]; peer != nil {
		peer.hasAnswered = sent.HasClaim == l.alerts.hasClaim && sent.Term == l.alerts.term
	}
	for _, other := range report.ActivePeers {
		if _, found := l.dispatcher.control.GetNode(other); found && l.alerts.isAwaitingHandover() {
			l.addPeer(other)
		}
	}
	l.applyReport(name, report)
}

func (l *Lane) applyReport(name string, report alertReport) {
	l.addKnownAlerts(report.Alerts)
	if peer := l.alerts.peers[name]; peer != nil {
		report.Alerts = nil
		peer.report, peer.silence = report, 0
	}
	l.decideAlerts()
}

// advanceRunningTime runs at each timer tick. After a pause of this process, which fails its polls, the waits restart.
func (l *Lane) advanceRunningTime(wasPaused bool) {
	advance := func(wait *time.Duration) {
		if wasPaused {
			*wait = 0
		}
		*wait += refreshInterval
	}
	state, progress := &l.alerts, l.alerts.openedAt
	for _, peer := range state.peers {
		advance(&peer.silence)
		progress = max(progress, peer.report.Published.End)
	}
	for _, next := range slices.Concat(state.held, state.known) {
		advance(&next.waited)
	}
	state.isPeerLate = state.arePeersSilent(suspicionDelay) ||
		len(state.peers) > 0 && l.dispatcher.config.Clock.Now().Sub(progress) > maxPeerLag
	l.decideAlerts()
}

// decideAlerts applies the rules after any change of the lane's state.
func (l *Lane) decideAlerts() {
	state := &l.alerts
	if state.isPublisher && l.dispatcher.wasPausedFor(cluster.MaxOnsetDifference) {
		l.suspendPublishing()
	}
	l.matchKnownAlerts()
	l.updateClaim()
	if !state.isPublisher {
		l.decideHeldAlerts()
		state.isPublisher = l.canStartPublishing()
	}
	state.isResuming = state.isResuming && state.isAwaitingHandover()
	if state.isPublisher {
		state.published = l.tracker.GetObservedInterval()
	}
	if state.isPublisher || len(state.held) > maxAlertCount {
		for _, held := range state.held {
			l.raiseAlert(held)
		}
		state.held = nil
	}
	for _, known := range state.known {
		if !known.isSent && !known.isStored && known.waited >= maxPeerLag {
			l.sendAlert(known)
		}
	}
	l.pruneKnownAlerts()
	maps.DeleteFunc(state.peers, func(name string, peer *peerState) bool {
		isFinished := peer.hasAnswered && !peer.report.HasClaim || peer.silence > alertRetention
		return isFinished && name != l.camera.Owner && !state.isAwaitingHandover()
	})
}

// suspendPublishing makes a publisher start again by rule 2, because its followers can have raised alerts by rule 4.
func (l *Lane) suspendPublishing() {
	l.alerts.isPublisher, l.alerts.isResuming, l.alerts.hasReadStays = false, true, false
	for _, name := range []string{l.camera.Standby, l.camera.Candidate} {
		if node, found := l.dispatcher.control.GetNode(name); found && node.DownSince == 0 {
			l.addPeer(name)
		}
	}
	for _, peer := range l.alerts.peers {
		peer.hasAnswered = false
	}
}

// updateClaim also ends the claim of a former owner that knows no successor, because it could not hear of one.
func (l *Lane) updateClaim() {
	state := &l.alerts
	hasClaim := state.isOwner || state.hasClaim && len(state.peers) > 0 && !l.wasFailedOver()
	for name, peer := range state.peers {
		isAnalyzing := peer.report.Progress != 0 && l.newestAnalyzed.Sub(peer.report.Progress) <= maxPeerLag
		if peer.silence < maxPeerLag && l.hasLaterClaim(name, peer.report) && (isAnalyzing || peer.report.IsPublisher) {
			hasClaim = false
		}
	}
	for _, peer := range state.peers {
		peer.hasAnswered = peer.hasAnswered && hasClaim == state.hasClaim
	}
	state.hasClaim, state.isPublisher = hasClaim, hasClaim && state.isPublisher
}

// canStartPublishing disregards a later claimant, which waits for this lane in turn.
func (l *Lane) canStartPublishing() bool {
	for name, peer := range l.alerts.peers {
		if peer.silence < maxPeerLag && (!peer.hasAnswered || peer.report.HasClaim && !l.hasLaterClaim(name, peer.report)) {
			return false
		}
	}
	return l.alerts.hasClaim
}

// decideHeldAlerts applies rules 3 and 4.
func (l *Lane) decideHeldAlerts() {
	state := &l.alerts
	state.held = slices.DeleteFunc(state.held, func(held *alert) bool {
		var peerLead time.Duration // how far a publisher that saw the entry has analyzed past the alert
		for _, peer := range state.peers {
			if published := peer.report.Published; published.Start <= held.stay.First.Time {
				lead := published.End.Sub(held.event.Time)
				if lead-peer.report.TimeError >= confirmationMargin {
					held.releaseFrame()
					return true
				}
				peerLead = max(peerLead, lead)
			}
			if peer.report.HasClaim && !peer.report.IsPublisher { // Its own held alert goes first.
				peerLead = max(peerLead, cluster.MaxOnsetDifference)
			}
		}
		isOverdue := len(state.peers) > 0 && held.waited-peerLead >= maxPeerLag
		if isOverdue {
			l.raiseAlert(held)
		}
		return isOverdue
	})
}

// closeAlerts publishes what would otherwise be lost: unstored alerts, and held ones whose objects had left before
// the publisher's first frame or, if a failover ended this lane's publishing, all held ones until it hears a publisher.
func (l *Lane) closeAlerts() {
	state := &l.alerts
	for _, known := range state.known {
		if !known.isSent && !known.isStored {
			l.sendAlert(known)
		}
	}
	peers := slices.Collect(maps.Values(state.peers))
	hasPublisher := slices.ContainsFunc(peers, func(peer *peerState) bool { return peer.report.IsPublisher })
	for _, held := range state.held {
		isUnseen := slices.ContainsFunc(peers, func(peer *peerState) bool {
			return peer.report.IsPublisher && !held.stay.IsOngoing && held.stay.Last.Time < peer.report.Published.Start
		})
		if isUnseen || l.wasFailedOver() && state.published.End != 0 && !hasPublisher {
			l.raiseAlert(held)
		}
		held.releaseFrame()
	}
	state.held, state.hasClaim, state.isPublisher = nil, false, false
	l.dispatcher.closedReports[l.camera.ID] = retainedReport{l.makeAlertReport(), time.Now().Add(alertRetention)}
}
