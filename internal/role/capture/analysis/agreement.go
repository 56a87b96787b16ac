package analysis

import (
	"context"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
)

const (
	// defaultRecoveryTimeout bounds the lookup of an intrusion that was already present in the first
	// frame, or that began while the lane was muted. One silent record machine does not delay a lookup.
	defaultRecoveryTimeout = time.Second
	// defaultOverlapTimeout bounds the lookup of an intrusion whose onset this node saw, while another node
	// may analyze the camera too. That is assumed for overlapDuration after analysis starts.
	defaultOverlapTimeout = 60 * time.Millisecond
	overlapDuration       = 5 * time.Second
	// A frame older than lateFrameAge may come from the backlog of a paused node that has been replaced.
	lateFrameAge = time.Second
	// claimDelay is the time from a claim to the second lookup, and that lookup's timeout. A node whose
	// lookup has missed the claim logs its own alert or claim within this time.
	claimDelay = 200 * time.Millisecond
)

// intrusionLog is implemented by *eventlog.IntrusionLog.
type intrusionLog interface {
	Save(camera cluster.Camera, event cluster.Event)
	Load(ctx context.Context, camera cluster.Camera, since clock.Time) []cluster.Event
	Close()
}

// alertLookup describes the search for another node's alert of one intrusion.
type alertLookup struct {
	seen       clock.Interval // from this node's first detection to its last
	timeout    time.Duration  // zero when no other node can have alerted the intrusion
	needsClaim bool           // another node may publish an alert at the same time
}

// planLookup runs under the dispatcher's mutex.
func (l *Lane) planLookup(tracked *intrusion) alertLookup {
	wasMuted, isLate := tracked.unraised.event.Time < tracked.lastSeen, l.getFrameAge() > lateFrameAge
	lookup := alertLookup{
		seen: clock.Interval{Start: tracked.firstSeen, End: tracked.lastSeen}, needsClaim: wasMuted || l.isBackup.Load(),
	}
	switch observed := tracked.firstSeen.Sub(l.tracker.observedSince); {
	case !tracked.hasOnset || wasMuted || isLate:
		lookup.timeout = l.dispatcher.recoveryTimeout
	case lookup.needsClaim || observed < overlapDuration || l.camera.Standby != "" ||
		l.camera.Owner != l.dispatcher.env.Config.Name:
		lookup.timeout = l.dispatcher.overlapTimeout
	}
	return lookup
}

// agreeOnAlert returns the alert to publish for event, and whether another node has published it.
// Two simultaneous lookups would both find nothing. As in Fischer's mutual exclusion, a claim is either
// visible to the other node's lookup, or that node's result is visible to the lookup after claimDelay.
func (d *Dispatcher) agreeOnAlert(event cluster.Event, lookup alertLookup) (_ cluster.Event, isRepeat bool) {
	event, isRepeat = d.lookUpAlert(event, lookup.seen, lookup.timeout)
	if isRepeat || !lookup.needsClaim {
		return event, isRepeat
	}
	claimed := event
	claimed.Alert = new(*event.Alert) // Save reads it in the background.
	d.intrusions.Save(d.getCamera(event.Camera), cluster.Event{
		Type: cluster.EventIntrusion, Camera: event.Camera, Time: lookup.seen.End, ID: event.ID + "/claim",
		Intrusion: &cluster.Intrusion{AlertEvent: claimed, IsClaim: true},
	})
	concurrency.Sleep(d.ctx, claimDelay)
	return d.lookUpAlert(event, lookup.seen, claimDelay)
}

// lookUpAlert returns the alert of a logged intrusion that the one of event continues. Without one it
// returns event, with the lowest ID that has been claimed for the intrusion, if any.
func (d *Dispatcher) lookUpAlert(event cluster.Event, seen clock.Interval, timeout time.Duration) (_ cluster.Event,
	isRepeat bool) {
	if timeout == 0 {
		return event, false
	}
	ctx, cancel := context.WithTimeout(d.ctx, timeout)
	defer cancel()
	states := d.intrusions.Load(ctx, d.getCamera(event.Camera), seen.Start.Add(-maxUnobservedDuration))
	if earlier := findContinuedAlert(states, event.Alert.Zone, seen); earlier != nil {
		return *earlier, true
	}
	if ids := listClaimedIDs(states, event.Alert.Zone, seen); len(ids) > 0 {
		event.ID = slices.Min(ids)
	}
	return event, false
}

// findContinuedAlert applies the tracker's rules to the logged states of published alerts.
func findContinuedAlert(states []cluster.Event, zone int, seen clock.Interval) *cluster.Event {
	states = slices.DeleteFunc(slices.Clone(states), func(state cluster.Event) bool { return state.Intrusion.IsClaim })
	ended := map[string]bool{}
	for _, state := range states {
		ended[state.Intrusion.AlertEvent.ID] = ended[state.Intrusion.AlertEvent.ID] || !state.Intrusion.Open
	}
	for _, state := range slices.Backward(states) {
		alert, maxAbsence := &state.Intrusion.AlertEvent, maxUnobservedDuration
		if ended[alert.ID] {
			maxAbsence = clearDuration
		}
		if isSameIntrusion(state, zone, seen, maxAbsence) {
			return alert
		}
	}
	return nil
}

// listClaimedIDs treats each claim as an ended intrusion, because no later state ends an abandoned one.
func listClaimedIDs(states []cluster.Event, zone int, seen clock.Interval) (ids []string) {
	for _, state := range states {
		if state.Intrusion.IsClaim && isSameIntrusion(state, zone, seen, clearDuration) {
			ids = append(ids, state.Intrusion.AlertEvent.ID)
		}
	}
	return ids
}

// isSameIntrusion compares detections with a logged state, whose Time is its last detection.
func isSameIntrusion(state cluster.Event, zone int, seen clock.Interval, maxAbsence time.Duration) bool {
	alert := &state.Intrusion.AlertEvent
	return alert.Alert.Zone == zone && alert.Time.Sub(seen.End) < clearDuration && seen.Start.Sub(state.Time) < maxAbsence
}
