package gapindex

import (
	"slices"
	"sort"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/gapcause"
	"github.com/faircam/faircam/internal/media/segment"
)

// eventTolerance is how long before the end of a run an event still explains the hole after it.
const eventTolerance = 250 * time.Millisecond

// explainHole divides a hole into gaps that have one cause each.
func explainHole(facts Facts, h hole) []Gap {
	expiredBefore := facts.Camera.ExpiredBefore
	// ExpiryTime can be far ahead of deletion. Once the earlier video is gone, the epochs that give the cause go next.
	if hasEarlierVideo := h.before != nil || h.Start == facts.Camera.AdmittedAt && h.after != nil; h.End <= facts.ExpiryTime && !hasEarlierVideo {
		expiredBefore = h.End
	}
	h = addSealedNeighbors(facts.Camera, h)
	var storage [4]gapcause.Claim // enough for most holes, of which a day can have 60,000
	var gaps []Gap
	for _, part := range gapcause.Resolve(h.Interval, appendClaims(storage[:0], facts, h)) {
		gaps = append(gaps, Gap(part))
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

func appendClaims(claims []gapcause.Claim, facts Facts, h hole) []gapcause.Claim {
	claims = append(claims, deriveClaim(facts.Camera, h))
	for _, removal := range facts.Camera.Removals {
		if h.Contains(removal.End) {
			claims = append(claims, gapcause.Claim{Time: removal.End, Cause: cluster.CauseStarting})
		}
	}
	eventStart := h.getEventStart()
	// A splice can move an epoch's first frames to after the event that follows them.
	if h.before != nil && h.before.First > 1 {
		eventStart = max(eventStart, h.before.Start)
	}
	events := selectEvents(facts.Events, clock.Interval{Start: eventStart, End: h.End})
	claims = gapcause.AppendClaims(claims, describeOwners(facts.Camera, h), events)
	if status := facts.Status; h.End == clock.MaxTime && status != nil && status.Cause != "" &&
		status.Cause != cluster.CauseStarting {
		claims = append(claims, buildCurrentClaim(status, claims))
	}
	if h.End == clock.MaxTime && facts.Status == nil && facts.OwnerDownSince > h.Start {
		claims = append(claims, gapcause.ClaimOwnerDown(facts.OwnerDownSince))
	}
	return claims
}

// describeOwners returns what the camera's epochs say about h.
func describeOwners(camera cluster.Camera, h hole) gapcause.Hole {
	described := gapcause.Hole{Interval: h.Interval, SlowOwner: findSlowOwner(camera.Epochs, h.Start)}
	if h.after != nil {
		recorder, _ := camera.GetEpoch(h.after.Epoch)
		described.Recorder, described.IsWithinEpoch = recorder.Owner, h.before != nil && h.before.Epoch == h.after.Epoch
	}
	if !endsBeforeOwnerFailed(camera, h) {
		described.IsFailover, described.FailedOwner = isOwnerReplacement(camera, h), findFailedOwner(camera, h)
	}
	return described
}

// findSlowOwner returns gapcause.Hole.SlowOwner for a hole from start.
func findSlowOwner(epochs []cluster.Epoch, start clock.Time) string {
	first := sort.Search(len(epochs), func(index int) bool { return epochs[index].OpenedAt > start })
	for index := first; index < len(epochs) && epochs[index].OpenedAt.Sub(start) <= gapcause.MaxHandoverDuration; index++ {
		if !epochs[index].MoveReason.IsSlowOwner() {
			continue
		}
		for _, previous := range slices.Backward(epochs[:index]) {
			if !previous.Import {
				return previous.Owner
			}
		}
	}
	return ""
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

// buildCurrentClaim makes the reported cause the last one, also when its event is not stored yet.
func buildCurrentClaim(status *cluster.CameraStatus, claims []gapcause.Claim) gapcause.Claim {
	current := gapcause.Claim{Cause: status.Cause, Message: status.Message, Rank: gapcause.RankCurrent}
	for _, earlier := range claims {
		current.Time = max(current.Time, earlier.Time)
	}
	if status.ReceivedUntil < claims[0].Time { // the node did not see the hole begin
		current.Time = max(current.Time, status.Since)
	}
	return current
}

// deriveClaim returns the cause of a hole's start for when no event states it, as after a crash.
func deriveClaim(camera cluster.Camera, h hole) gapcause.Claim {
	derived := gapcause.Claim{Time: h.Start, Cause: cluster.CauseCaptureFailover}
	precedesRemoval := func(removal clock.Interval) bool {
		return h.Contains(removal.Start) && removal.Start.Sub(h.Start) < InFlightTimeout
	}
	switch {
	case h.Start == camera.AdmittedAt && (camera.ExpiredBefore <= h.Start || camera.IsHeld(h.Interval)):
		derived.Cause = cluster.CauseStarting
	case slices.ContainsFunc(listRemovals(camera), precedesRemoval):
		derived.Cause = cluster.CauseCameraRemoved
	case precedesOwnEpoch(camera, h):
	case h.after != nil && h.after.First > 1 && (h.before == nil || h.before.Epoch == h.after.Epoch):
		derived.Cause, derived.Message = cluster.CauseCaptureStalled, "the capture node stored no cause for this gap"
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
	if h.before == nil || h.after == nil || h.before.Epoch == h.after.Epoch || h.End.Sub(h.Start) > gapcause.MaxHandoverDuration {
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
	if owner, successor := findUnplannedChange(camera, h); successor.OpenedAt.Sub(h.Start) <= gapcause.MaxHandoverDuration {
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
		if epoch.Owner != previous.Owner && !epoch.IsPlanned && epoch.OpenedAt.Sub(h.End) <= gapcause.MaxHandoverDuration {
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

// absorbFailedStart gives a first connection attempt the cause with which it failed.
func absorbFailedStart(gaps []Gap) []Gap {
	if len(gaps) > 1 && gaps[0].Cause == cluster.CauseStarting && gaps[1].Cause.IsCameraFault() &&
		gaps[0].End.Sub(gaps[0].Start) <= gapcause.MaxHandoverDuration {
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
