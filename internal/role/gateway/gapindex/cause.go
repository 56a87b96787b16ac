package gapindex

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/videolog/segment"
)

// eventTolerance is how long before the end of a run an event still explains the hole after it.
const eventTolerance = 250 * time.Millisecond

// maxHandoverDuration bounds a first connection attempt, and the replacement of an owner.
const maxHandoverDuration = 15 * time.Second

// marker gives the cause from its time until the next marker.
type marker struct {
	time    clock.Time
	cause   cluster.GapCause
	message string
	// rank decides between markers with the same time: the highest one applies.
	rank int
}

// Ranks of markers. The event that ends a gap knows more than the one that began it.
const (
	rankDerived = iota
	rankCameraEvent
	rankCameraEndEvent
	rankClusterEvent
	rankClusterEndEvent
	rankCurrent
)

// explainHole divides a hole into gaps that have one cause each.
func explainHole(facts Facts, h hole) []Gap {
	h = addSealedNeighbors(facts.Camera, h)
	var storage [4]marker // enough for most holes, of which a day can have 60,000
	markers := appendMarkers(storage[:0], facts, h)
	slices.SortStableFunc(markers, func(a, b marker) int { return cmp.Or(cmp.Compare(a.time, b.time), a.rank-b.rank) })
	var gaps []Gap
	for index, current := range markers {
		end := h.End
		if index+1 < len(markers) {
			end = markers[index+1].time
		}
		if current.time < end {
			gaps = append(gaps, Gap{clock.Interval{Start: current.time, End: end}, current.cause, current.message})
		}
	}
	expiredBefore := facts.Camera.ExpiredBefore
	if h.End <= facts.ExpiryTime { // The runs and epochs from which its cause follows are being deleted.
		expiredBefore = h.End
	}
	if h.Start < expiredBefore && !facts.Camera.IsHeld(h.Interval) { // A hold keeps its events.
		gaps = overlayCause(gaps, clock.Interval{End: expiredBefore}, cluster.CauseExpired)
	}
	for _, loss := range facts.Camera.Losses {
		if loss.IsAfterSeal && loss.Interval.Overlaps(h.Interval) {
			gaps = overlayCause(gaps, loss.Interval, loss.Cause)
		}
	}
	for _, removal := range listRemovals(facts.Camera) {
		gaps = overlayCause(gaps, removal, cluster.CauseCameraRemoved)
	}
	return absorbFailedStart(mergeGaps(gaps))
}

// addSealedNeighbors replaces a neighbor of h that is expired or unreadable with the edge of its sealed epoch, so that
// the cause of h does not change with it.
func addSealedNeighbors(camera cluster.Camera, h hole) hole {
	if h.before != nil && h.after != nil {
		return h
	}
	for _, epoch := range camera.Epochs {
		if seal := epoch.Seal; seal != nil && seal.LastSequence > 0 && !epoch.Import {
			run := segment.Run{Epoch: epoch.Number, First: 1, Last: seal.LastSequence, Start: seal.Start, End: seal.End}
			if h.before == nil && seal.End == h.Start {
				h.before = new(run)
			} else if h.after == nil && seal.Start == h.End {
				h.after = new(run)
			}
		}
	}
	return h
}

func appendMarkers(markers []marker, facts Facts, h hole) []marker {
	markers = append(markers, deriveMarker(facts.Camera, h))
	for _, removal := range facts.Camera.Removals {
		if h.Contains(removal.End) {
			markers = append(markers, marker{time: removal.End, cause: cluster.CauseStarting})
		}
	}
	eventStart := h.getEventStart()
	// A splice can move an epoch's first frames to after the event that follows them.
	if h.before != nil && h.before.First > 1 {
		eventStart = max(eventStart, h.before.Start)
	}
	ownerWasReplaced, failedOwner := isOwnerReplacement(facts.Camera, h), findFailedOwner(facts.Camera, h)
	events := selectEvents(facts.Events, clock.Interval{Start: eventStart, End: h.End})
	if isOutageObservedTwice(facts.Camera, h, failedOwner, events) || endsBeforeOwnerFailed(facts.Camera, h) {
		ownerWasReplaced, failedOwner = false, ""
	}
	for _, event := range events {
		isDoubtful := ownerWasReplaced || failedOwner != "" && event.Node == failedOwner
		if !h.isRetraction(event) && !blamesOtherNode(facts.Camera, h, event) && (!isDoubtful || !blamesConnection(event) || event.Gap.IsConfirmed) {
			markers = append(markers, marker{max(event.Time, h.Start), event.Gap.Cause, event.Gap.Message, rankEvent(event.Gap)})
		}
	}
	if status := facts.Status; h.End == clock.MaxTime && status != nil && status.Cause != "" &&
		status.Cause != cluster.CauseStarting {
		markers = append(markers, buildCurrentMarker(status, markers))
	}
	if h.End == clock.MaxTime && facts.Status == nil && facts.OwnerDownSince > h.Start {
		markers = append(markers, marker{time: facts.OwnerDownSince, cause: cluster.CauseCaptureFailover, rank: rankCurrent})
	}
	return markers
}

func (h hole) isRetraction(event Event) bool { return event.Gap.End != 0 && event.Gap.End <= h.Start }

// blamesOtherNode reports whether h is within one writer's epoch, and event says that another node was too slow. That
// does not explain why the writer's session lacks the frames too.
func blamesOtherNode(camera cluster.Camera, h hole, event Event) bool {
	if event.Gap.Cause != cluster.CauseCaptureStalled || event.Node == "" || h.before == nil || h.after == nil ||
		h.before.Epoch != h.after.Epoch {
		return false
	}
	epoch, found := camera.GetEpoch(h.after.Epoch)
	return found && epoch.Owner != event.Node
}

func blamesConnection(event Event) bool {
	return event.Gap.Cause == cluster.CauseCameraUnreachable || event.Gap.Cause == cluster.CauseCameraStalled
}

// endsBeforeOwnerFailed reports whether the owner received video after h before it was replaced, and has imported that.
func endsBeforeOwnerFailed(camera cluster.Camera, h hole) bool {
	if h.before == nil || h.after == nil {
		return false
	}
	after, _ := camera.GetEpoch(h.after.Epoch)
	if !after.Import {
		return false
	}
	failedOwner, successor := findUnplannedChange(camera, h)
	return after.Owner == failedOwner && h.End < successor.OpenedAt && !successor.Import
}

// isOutageObservedTwice reports whether both failedOwner and the node that recorded after h failed to receive the
// camera in h. That node's connection works, so the outage was the camera's.
func isOutageObservedTwice(camera cluster.Camera, h hole, failedOwner string, events []Event) bool {
	if failedOwner == "" || h.after == nil {
		return false
	}
	hasObserved := func(node string) bool {
		return slices.ContainsFunc(events, func(event Event) bool {
			return event.Node == node && blamesConnection(event) && !h.isRetraction(event)
		})
	}
	successor, found := camera.GetEpoch(h.after.Epoch)
	return found && successor.Owner != failedOwner && hasObserved(failedOwner) && hasObserved(successor.Owner)
}

// buildCurrentMarker makes the reported cause the last one, also when its event is not stored yet.
func buildCurrentMarker(status *cluster.CameraStatus, markers []marker) marker {
	current := marker{cause: status.Cause, message: status.Message, rank: rankCurrent}
	for _, earlier := range markers {
		current.time = max(current.time, earlier.time)
	}
	if status.ReceivedUntil < markers[0].time { // the node did not see the hole begin
		current.time = max(current.time, status.Since)
	}
	return current
}

// deriveMarker returns the cause of a hole's start for when no event states it, as after a crash.
func deriveMarker(camera cluster.Camera, h hole) marker {
	derived := marker{time: h.Start, cause: cluster.CauseCaptureFailover}
	precedesRemoval := func(removal clock.Interval) bool {
		return h.Contains(removal.Start) && removal.Start.Sub(h.Start) < InFlightTimeout
	}
	switch {
	case h.Start == camera.AdmittedAt && (camera.ExpiredBefore <= h.Start || camera.IsHeld(h.Interval)):
		derived.cause = cluster.CauseStarting
	case slices.ContainsFunc(listRemovals(camera), precedesRemoval):
		derived.cause = cluster.CauseCameraRemoved
	case precedesOwnEpoch(camera, h):
	case h.after != nil && h.after.First > 1 && (h.before == nil || h.before.Epoch == h.after.Epoch):
		derived.cause, derived.message = cluster.CauseCaptureStalled, "the capture node stored no cause for this gap"
	}
	return derived
}

// precedesOwnEpoch reports whether h lies within a writer's epoch and began before that epoch was opened. A restarted
// node appends its spool first, so the gap of its restart is such a hole.
func precedesOwnEpoch(camera cluster.Camera, h hole) bool {
	if h.before == nil || h.after == nil || h.before.Epoch != h.after.Epoch {
		return false
	}
	epoch, found := camera.GetEpoch(h.after.Epoch)
	return found && !epoch.Import && h.Start < epoch.OpenedAt
}

// isOwnerReplacement reports whether a short hole ended because the camera left a failed node.
// An owner that is cut off from the camera network reports its cameras as unreachable, and the
// successor's success shows that the fault was not the camera's.
func isOwnerReplacement(camera cluster.Camera, h hole) bool {
	if h.before == nil || h.after == nil || h.before.Epoch == h.after.Epoch || h.End.Sub(h.Start) > maxHandoverDuration {
		return false
	}
	_, successor := findUnplannedChange(camera, h)
	return successor.Number != 0
}

// findFailedOwner returns the node that lost the camera through its own fault when a hole of any length began, or "".
// If the camera was at fault too, its successor reports that.
func findFailedOwner(camera cluster.Camera, h hole) string {
	if h.before == nil || h.after != nil && h.before.Epoch == h.after.Epoch {
		return ""
	}
	if owner, successor := findUnplannedChange(camera, h); successor.OpenedAt.Sub(h.Start) <= maxHandoverDuration {
		return owner
	}
	return ""
}

// findUnplannedChange returns the first epoch after h.before, and up to h.after, that replaced a failed owner, and that
// owner. The epoch can be empty. Both are zero if there is none.
func findUnplannedChange(camera cluster.Camera, h hole) (failedOwner string, successor cluster.Epoch) {
	previous, _ := camera.GetEpoch(h.before.Epoch)
	for _, epoch := range camera.Epochs {
		if epoch.Import || epoch.Number <= h.before.Epoch || h.after != nil && epoch.Number >= h.after.Epoch {
			continue
		}
		if epoch.Owner != previous.Owner && !epoch.IsPlanned && epoch.OpenedAt.Sub(h.End) <= maxHandoverDuration {
			return previous.Owner, epoch
		}
		previous = epoch
	}
	if h.after != nil {
		if after, _ := camera.GetEpoch(h.after.Epoch); after.Owner != previous.Owner && !after.IsPlanned {
			return previous.Owner, after
		}
	}
	return "", cluster.Epoch{}
}

func rankEvent(gap *cluster.Gap) int {
	rank := rankClusterEvent
	switch {
	case gap.Cause == cluster.CauseStarting, gap.Cause == cluster.CauseCaptureFailover,
		gap.Cause == cluster.CauseDiscontinuity:
		return rankDerived // a new owner does not know why the video stopped
	case isCameraFault(gap.Cause):
		rank = rankCameraEvent
	}
	if gap.End != 0 {
		rank++
	}
	return rank
}

func isCameraFault(cause cluster.GapCause) bool {
	switch cause {
	case cluster.CauseCameraUnreachable, cluster.CauseCameraStalled, cluster.CauseAuthenticationFailed,
		cluster.CauseUnsupportedStream, cluster.CauseOverRate, cluster.CauseCorruptStream:
		return true
	default:
		return false
	}
}

// absorbFailedStart gives a first connection attempt the cause with which it failed.
func absorbFailedStart(gaps []Gap) []Gap {
	if len(gaps) > 1 && gaps[0].Cause == cluster.CauseStarting && isCameraFault(gaps[1].Cause) &&
		gaps[0].End.Sub(gaps[0].Start) <= maxHandoverDuration {
		gaps[1].Start = gaps[0].Start
		return gaps[1:]
	}
	return gaps
}

// overlayCause replaces the cause of the parts of gaps that lie in interval.
func overlayCause(gaps []Gap, interval clock.Interval, cause cluster.GapCause) []Gap {
	result := make([]Gap, 0, len(gaps))
	for _, gap := range gaps {
		before, after := gap, gap
		before.End, after.Start = min(gap.End, interval.Start), max(gap.Start, interval.End)
		inside := Gap{
			Interval: clock.Interval{Start: max(gap.Start, interval.Start), End: min(gap.End, interval.End)}, Cause: cause,
		}
		for _, part := range [...]Gap{before, inside, after} {
			if part.Start < part.End {
				result = append(result, part)
			}
		}
	}
	return result
}

func listRemovals(camera cluster.Camera) []clock.Interval {
	if camera.RemovedAt == 0 {
		return camera.Removals
	}
	return append(slices.Clip(camera.Removals), clock.Interval{Start: camera.RemovedAt, End: clock.MaxTime})
}

// selectEvents returns the ordered events whose time lies in interval.
func selectEvents(events []Event, interval clock.Interval) []Event {
	events = events[sort.Search(len(events), func(i int) bool { return events[i].Time >= interval.Start }):]
	count := 0
	for count < len(events) && events[count].Time < interval.End {
		count++
	}
	return events[:count]
}
