package control

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

// maxLossesPerCamera bounds Camera.Losses. Beyond it, the two oldest losses become one.
const maxLossesPerCamera = 256

func isUnacknowledged(loss cluster.Loss) bool { return loss.AcknowledgedAt == 0 }

func intersectIntervals(a, b clock.Interval) (clock.Interval, bool) {
	common := clock.Interval{Start: max(a.Start, b.Start), End: min(a.End, b.End)}
	return common, common.Start < common.End
}

// uniteIntervals returns the smallest interval that contains a and b, of which either may be zero.
func uniteIntervals(a, b clock.Interval) clock.Interval {
	if a.End == 0 || b.End == 0 {
		return cmp.Or(a, b)
	}
	return clock.Interval{Start: min(a.Start, b.Start), End: max(a.End, b.End)}
}

// listGrowingHolds returns the intervals of the holds whose Hold.Stored an epoch may extend.
func listGrowingHolds(camera *cluster.Camera, epoch *cluster.Epoch) (intervals []clock.Interval) {
	interval, closedAt := getEpochInterval(camera, epoch, 0)
	for _, hold := range camera.Holds {
		isPartial := hold.Stored.End < hold.Interval.End || hold.Stored.Start > hold.Interval.Start
		if isPartial && (closedAt == 0 || interval.Overlaps(hold.Interval)) {
			intervals = append(intervals, hold.Interval)
		}
	}
	return intervals
}

// listMissingRuns returns the acknowledged segments of a camera that no member reported. The times of each result
// reach to the neighboring stored segments, so they can include time in which the camera sent nothing.
func listMissingRuns(camera *cluster.Camera, inventories map[uint32]*epochInventory) (missing []segment.Run) {
	previousEnd := camera.AdmittedAt
	for _, epoch := range camera.Epochs {
		inventory, seal := inventories[epoch.Number], cmp.Or(epoch.Seal, &cluster.Seal{})
		next := segment.Run{Epoch: epoch.Number, First: 1, Start: cmp.Or(seal.Start, inventory.announced.Start, previousEnd)}
		if !epoch.Import {
			previousEnd = max(previousEnd, seal.End)
		}
		if epoch.Import && epoch.Seal == nil || inventory.isUnchanged {
			continue
		}
		lastSequence, runs := inventory.watermark, inventory.runs
		if epoch.Seal != nil {
			lastSequence = seal.LastSequence
			runs = append(slices.Clip(runs), segment.Run{First: lastSequence + 1, Last: lastSequence, Start: seal.End})
		} else if announced := inventory.announced; announced.Last > lastSequence {
			lastSequence = announced.Last
			runs = append(slices.Clip(runs), segment.Run{First: lastSequence + 1, Last: lastSequence, Start: announced.End})
		}
		for _, run := range runs {
			// A run beyond lastSequence does not bound the time of the acknowledged segments before it.
			if next.First < run.First && run.First <= lastSequence+1 {
				next.Last, next.End = run.First-1, run.Start
				missing = append(missing, next)
			}
			if run.First <= lastSequence {
				next.First, next.Start = run.Last+1, run.End
			}
		}
	}
	return missing
}

// findLosses returns the missing video that is held or was unexpired when it was removed.
func (a *inventoryAudit) findLosses(camera *cluster.Camera, inventories map[uint32]*epochInventory) []cluster.Loss {
	var losses []cluster.Loss
	expiry := a.getExpiry(camera)
	for _, missing := range listMissingRuns(camera, inventories) {
		inventory := inventories[missing.Epoch]
		epoch, _ := camera.GetEpoch(missing.Epoch)
		// Video that may be on a silent member counts only if its other copy is known to be gone.
		isCopyGone := !inventory.isAnswerExpected && !epoch.HasWriteQuorum(inventory.overdueMembers)
		expiredUntil := max(expiry.obeyedExpiry, camera.ExpiredBefore, inventory.expired.End)
		if inventory.expiredSequence >= missing.Last ||
			inventory.expired.Epoch == missing.Epoch && inventory.expired.Last >= missing.Last {
			expiredUntil = missing.End
		}
		if expiry.keepsWhatFits {
			expiredUntil = max(expiredUntil, inventory.findDisplacedUntil(missing))
		}
		cause := cluster.CauseDataLost
		if inventory.evictedUntil > max(missing.Start, expiredUntil) {
			cause, expiredUntil = cluster.CauseDiskFull, max(expiredUntil, expiry.getExpiryAt(inventory.evictedAt))
		}
		silentMembers := strings.Join(slices.Sorted(slices.Values(inventory.silentMembers)), " ")
		addParts := func(bounds clock.Interval, cause cluster.GapCause) {
			if lost, found := intersectIntervals(missing.Interval(), bounds); found {
				for _, part := range excludeImports(camera, &epoch, lost) {
					losses = addLosses(losses, []cluster.Loss{
						{Interval: part, Cause: cause, DetectedAt: a.startTime, SilentMembers: silentMembers},
					})
				}
			}
		}
		// A change of the retention from 0 makes stored video before obeyedExpiry unexpired again.
		addParts(clock.Interval{
			Start: max(inventory.evictedUnexpired.Start, expiry.expiryTime, expiry.getExpiryAt(inventory.evictedAt)),
			End:   min(inventory.evictedUnexpired.End, expiry.budgetExpiryTime),
		}, cluster.CauseDiskFull)
		if !isCopyGone {
			addParts(clock.Interval{Start: expiredUntil, End: inventory.evictedUntil}, cause)
			continue
		}
		addParts(clock.Interval{Start: expiredUntil, End: clock.MaxTime}, cause)
		for _, hold := range camera.Holds {
			addParts(hold.Stored, cluster.CauseDataLost)
		}
		for _, revived := range expiry.listRevivedIntervals(camera) {
			addParts(clock.Interval{Start: max(revived.Start, expiry.expiryTime, expiry.getExpiryAt(inventory.evictedAt)), End: revived.End},
				cluster.CauseDataLost)
		}
	}
	return losses
}

// findDisplacedUntil returns the time up to which evictions explain both copies of missing, or one if a silent member may
// have the other. Without a retention that is the end of what the disks hold, which the byte budget only estimates.
func (i *epochInventory) findDisplacedUntil(missing segment.Run) clock.Time {
	copyCount := cluster.WriteCopyCount - min(len(i.silentMembers), 1)
	if len(i.evictedRuns) < copyCount {
		return 0
	}
	var ends []clock.Time
	for _, run := range i.evictedRuns {
		if run.Epoch == missing.Epoch && run.Last >= missing.Last {
			run.End = missing.End
		}
		ends = append(ends, run.End)
	}
	slices.Sort(ends)
	return ends[len(ends)-copyCount]
}

// findNewLosses is findLosses without what is already recorded.
func (a *inventoryAudit) findNewLosses(camera *cluster.Camera, inventories map[uint32]*epochInventory) []cluster.Loss {
	losses := a.findLosses(camera, inventories)
	for _, recorded := range camera.Losses {
		losses = subtractInterval(losses, recorded.Interval)
	}
	return losses
}

// excludeImports returns the parts of interval that can be video of epoch. The times of a writer's runs, stored or
// missing, span the gaps that imports have filled.
func excludeImports(camera *cluster.Camera, epoch *cluster.Epoch, interval clock.Interval) []clock.Interval {
	var imported []clock.Interval
	for index := range camera.Epochs {
		if other := &camera.Epochs[index]; !epoch.Import && other.Import && other.Seal != nil {
			imported = append(imported, clock.Interval{Start: other.Seal.Start, End: other.Seal.End})
		}
	}
	return clock.SubtractIntervals(interval, clock.MergeIntervals(imported))
}

// recordLostTail adds the time from the end of a seal with IsTailLost until the last write quorum of dead members was
// down. No remaining node knows how much of it was acknowledged.
func (l *lossAuditor) recordLostTail(camera *cluster.Camera, epoch *cluster.Epoch) {
	if !epoch.Seal.IsTailLost || epoch.Import {
		return
	}
	lost := clock.Interval{Start: cmp.Or(epoch.Seal.End, epoch.OpenedAt)}
	for _, member := range epoch.Nodeset {
		downSince := l.store.nodes[member].DownSince
		if epoch.HasWriteQuorum(slices.DeleteFunc(slices.Clone(epoch.Nodeset), func(other string) bool {
			return !l.store.nodes[other].IsDeclaredDead() || l.store.nodes[other].DownSince < downSince
		})) {
			lost.End = max(lost.End, downSince)
		}
	}
	if lost.Start < lost.End {
		stored := *camera
		camera.Losses = addLosses(camera.Losses, []cluster.Loss{
			{Interval: lost, Cause: cluster.CauseDataLost, DetectedAt: l.clock.Now(), IsAfterSeal: true},
		})
		l.logNewLosses(&stored, camera)
	}
}

// extendStoredIntervals returns a camera's holds with Hold.Stored extended to the video that is stored now, and with
// Hold.IsEmpty.
func (a *inventoryAudit) extendStoredIntervals(camera *cluster.Camera,
	inventories map[uint32]*epochInventory) []cluster.Hold {
	if len(camera.Holds) == 0 {
		return camera.Holds
	}
	expiry := a.getExpiry(camera)
	holds, missingRuns := slices.Clone(camera.Holds), listMissingRuns(camera, inventories)
	for index, hold := range holds {
		stored, isComplete := clock.Interval{}, true
		for _, epoch := range camera.Epochs {
			interval, closedAt := getEpochInterval(camera, &epoch, 0)
			inventory := inventories[epoch.Number]
			isComplete = isComplete && (inventory.isComplete || closedAt != 0 && !interval.Overlaps(hold.Interval))
			stored = uniteIntervals(stored, inventory.held[hold.Interval])
		}
		holds[index].IsEmpty = stored.End == 0 && hold.Stored.End == 0 &&
			(hold.IsEmpty || isComplete && hold.Interval.End <= a.startTime)
		// A silent member may have later video of the hold, behind segments that expired before it was confirmed.
		isEndKnown := isComplete || stored.End >= min(hold.Interval.End, expiry.obeyedExpiry)
		// No node obeys a later expiry time without knowing the hold, so unexpired video need not wait for its confirmation.
		mayExpire := hold.IsPending && hold.Interval.Start < expiry.obeyedExpiry
		if mayExpire || stored.End == 0 || hold.Stored.End == 0 && !isEndKnown {
			continue
		}
		for _, missing := range missingRuns { // These may have expired before the hold was confirmed.
			if missing.End < max(stored.End, hold.Stored.End) || missing.Start < hold.Stored.Start {
				stored.Start = max(stored.Start, missing.End)
			}
		}
		holds[index].Stored = uniteIntervals(hold.Stored, stored)
	}
	return holds
}

// getLostTailBounds returns the interval that contains the lost tails from before epoch opened, or zero. A run of that epoch
// can span part of one without storing it, if its writer had received the camera for a while, as in a trial.
func getLostTailBounds(camera *cluster.Camera, epoch *cluster.Epoch) (bounds clock.Interval) {
	for _, loss := range camera.Losses {
		if earlier, found := intersectIntervals(loss.Interval, clock.Interval{End: epoch.OpenedAt}); found && loss.IsAfterSeal {
			bounds = uniteIntervals(bounds, earlier)
		}
	}
	return bounds
}

// removeFoundVideo returns a camera's losses without the video that is stored again, as after the return of a disk.
func removeFoundVideo(camera *cluster.Camera, inventories map[uint32]*epochInventory) []cluster.Loss {
	losses, previousEnd := camera.Losses, max(camera.AdmittedAt, camera.ExpiredBefore)
	for _, epoch := range camera.Epochs {
		stillLost := clock.SubtractIntervals(getLostTailBounds(camera, &epoch), clock.MergeIntervals(inventories[epoch.Number].storedInLostTail))
		for index := 0; index < len(inventories[epoch.Number].runs) && len(losses) > 0; index++ {
			run := inventories[epoch.Number].runs[index]
			if run.First == 1 && !epoch.Import { // listMissingRuns may have started it this early.
				for _, loss := range losses {
					if loss.IsAfterSeal && loss.Interval.Start < run.Start {
						previousEnd = max(previousEnd, loss.Interval.End)
					}
				}
				run.Start = min(run.Start, previousEnd)
			}
			for _, part := range excludeImports(camera, &epoch, run.Interval()) {
				for _, found := range clock.SubtractIntervals(part, stillLost) {
					losses = subtractInterval(losses, found)
				}
			}
		}
		if !epoch.Import {
			previousEnd = max(previousEnd, cmp.Or(epoch.Seal, &cluster.Seal{End: clock.MaxTime}).End)
		}
	}
	return losses
}

// subtractInterval returns the parts of losses outside interval.
func subtractInterval(losses []cluster.Loss, interval clock.Interval) (remaining []cluster.Loss) {
	for _, loss := range losses {
		before, after := loss, loss
		before.Interval.End = min(loss.Interval.End, interval.Start)
		after.Interval.Start = max(loss.Interval.Start, interval.End)
		for _, part := range []cluster.Loss{before, after} {
			if part.Interval.Start < part.Interval.End {
				remaining = append(remaining, part)
			}
		}
	}
	return remaining
}

// intersectLosses returns the parts of losses that lie in others.
func intersectLosses(losses, others []cluster.Loss) (common []cluster.Loss) {
	for _, loss := range losses {
		for _, other := range others {
			if interval, found := intersectIntervals(loss.Interval, other.Interval); found {
				common = append(common, loss)
				common[len(common)-1].Interval = interval
			}
		}
	}
	return common
}

// addLosses returns recorded with the parts of added that it lacks, in order.
func addLosses(recorded, added []cluster.Loss) []cluster.Loss {
	for _, loss := range recorded {
		added = subtractInterval(added, loss.Interval)
	}
	losses := slices.Concat(recorded, added)
	slices.SortFunc(losses, func(a, b cluster.Loss) int { return cmp.Compare(a.Interval.Start, b.Interval.Start) })
	excessCount := len(losses) - maxLossesPerCamera
	var merged []cluster.Loss
	for index, loss := range losses {
		if index == 0 {
			merged = append(merged, loss)
			continue
		}
		last := &merged[len(merged)-1]
		isContinuation := last.Interval.End == loss.Interval.Start && last.Cause == loss.Cause &&
			isUnacknowledged(*last) == isUnacknowledged(loss) && last.SilentMembers == loss.SilentMembers
		if !isContinuation && index > excessCount {
			merged = append(merged, loss)
			continue
		}
		last.Interval.End, last.DetectedAt = loss.Interval.End, max(last.DetectedAt, loss.DetectedAt)
		last.AcknowledgedAt = min(last.AcknowledgedAt, loss.AcknowledgedAt)
		last.IsAfterSeal, last.SilentMembers = last.IsAfterSeal || loss.IsAfterSeal, min(last.SilentMembers, loss.SilentMembers)
	}
	return merged
}

func (l *lossAuditor) logNewLosses(stored, revised *cluster.Camera) {
	added := revised.Losses
	for _, loss := range stored.Losses {
		added = subtractInterval(added, loss.Interval)
	}
	for _, loss := range added {
		l.logger.Error("acknowledged video is lost", "camera", stored.ID, "start", loss.Interval.Start.String(), "end",
			loss.Interval.End.String(), "cause", loss.Cause)
	}
}

func (l *lossAuditor) acknowledgeLosses(detectedUntil clock.Time) {
	for id := range l.store.holdIndex.lossCameras {
		camera := *l.store.cameras[id]
		camera.Losses = slices.Clone(camera.Losses)
		for index, loss := range camera.Losses {
			if isUnacknowledged(loss) && loss.DetectedAt <= detectedUntil {
				camera.Losses[index].AcknowledgedAt = l.clock.Now()
			}
		}
		if !slices.Equal(camera.Losses, l.store.cameras[id].Losses) {
			camera.Losses = addLosses(camera.Losses, nil)
			l.store.storeCamera(camera)
		}
	}
}

func (l *lossAuditor) addLossStatus(status *statusBuilder) {
	if len(l.store.holdIndex.lossCameras) == 0 {
		return
	}
	durations := map[cluster.GapCause]time.Duration{}
	var total time.Duration
	for id := range l.store.holdIndex.lossCameras {
		for _, loss := range l.store.cameras[id].Losses {
			if isUnacknowledged(loss) {
				duration := loss.Interval.End.Sub(loss.Interval.Start)
				durations[loss.Cause] += duration
				total += duration
			}
		}
	}
	status.Retention.LostDurations = durations
	status.addWarning("video_lost", "", "%s of held or unexpired video of %d cameras is lost %v: see `faircam loss "+
		"list`, remove the cause, and run `faircam loss acknowledge`", total.Round(time.Second),
		len(l.store.holdIndex.lossCameras), slices.Sorted(maps.Keys(durations)))
}
