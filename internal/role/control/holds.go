package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/role/control/placement"
)

const (
	diskSpaceResource = "disk_space"
	// holdAllowance lets holds exceed the admission limit by part of its 5% margin, so that a cluster that is full
	// of cameras can still keep evidence.
	holdAllowance = 1.02
	// maxHeldShare of the space may be held when there is no retention to reserve the rest.
	maxHeldShare = 0.5
	// holdMargin estimates what a hold keeps outside its interval: whole segments, from the last keyframe that precedes
	// it by four segments. It covers the average for a GOP of up to 4 s. Control does not know a camera's GOP.
	holdMargin = 7 * time.Second
)

func findDiskSpaceLimit(limits placement.Limits) *placement.Limit {
	return &limits[slices.IndexFunc(limits, func(limit placement.Limit) bool { return limit.Name == diskSpaceResource })]
}

// reserveHeldSpace adds the holds to the usage of disk space. The projection counts too, scaled so that it reaches the
// limit when all disks would fill: third copies may use the machine that is in reserve.
func (c *controller) reserveHeldSpace(limits placement.Limits) placement.Limits {
	limit := findDiskSpaceLimit(limits)
	getCameraUsage := limit.GetUsage
	limit.GetUsage = func(demand placement.Demand) float64 {
		projectedBytes := limit.Amount * c.computePeakShare(demand)
		return max(getCameraUsage(demand), projectedBytes) + c.deletion.heldBytes
	}
	return limits
}

// estimateHeldBytes returns the size of both copies of a camera's held intervals at its declared bitrate. It omits
// the time in which the camera was not admitted and the video that was deleted before it was held.
func estimateHeldBytes(camera *cluster.Camera) float64 {
	var seconds float64
	for _, interval := range camera.ListHeldIntervals(holdMargin) {
		end := min(interval.End, cmp.Or(camera.RemovedAt, clock.MaxTime))
		seconds += max(end.Sub(max(interval.Start, camera.AdmittedAt)), 0).Seconds()
	}
	return placement.CopyCount * seconds *
		placement.GetDemand(&camera.Spec).GetStoredBytesPerSecond(placement.DefaultSegmentDuration)
}

// replaceHolds adds the changed holds of a camera to the open transaction. previous may be nil.
func (c *controller) replaceHolds(previous, next *cluster.Camera) {
	previous = cmp.Or(previous, &cluster.Camera{})
	equalCount, occurrences := countEqualHolds(previous.Holds, next.Holds), map[cluster.Hold]int{}
	for _, hold := range slices.Concat(previous.Holds[equalCount:], next.Holds[equalCount:]) {
		occurrences[hold]++
	}
	for hold, count := range occurrences {
		if count == 1 && hasOwnEntry(hold) {
			c.markChanged(getHoldKey(next.ID, hold.ID))
		}
	}
	c.indexHolds(previous, next)
}

// countEqualHolds returns the length of the longest common prefix of a and b.
func countEqualHolds(a, b []cluster.Hold) (count int) {
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}

// indexHolds updates the totals and the sets of cameras in deletionState.
func (c *controller) indexHolds(previous, next *cluster.Camera) {
	state := &c.deletion
	state.holdCount += len(next.Holds) - len(previous.Holds)
	state.holdReasonBytes += sumReasonBytes(next.Holds) - sumReasonBytes(previous.Holds)
	state.heldBytes = max(state.heldBytes+estimateHeldBytes(next)-estimateHeldBytes(previous), 0)
	delete(state.pendingHoldCameras, next.ID)
	delete(state.lossCameras, next.ID)
	if slices.ContainsFunc(next.Holds, func(hold cluster.Hold) bool { return hold.IsPending }) {
		state.pendingHoldCameras[next.ID] = true
	}
	if slices.ContainsFunc(next.Losses, isUnacknowledged) {
		state.lossCameras[next.ID] = true
	}
}

func sumReasonBytes(holds []cluster.Hold) (sum int) {
	for index := range holds {
		sum += len(holds[index].Reason)
	}
	return sum
}

func deleteHold(holds []cluster.Hold, id string) []cluster.Hold {
	return slices.DeleteFunc(slices.Clone(holds), func(hold cluster.Hold) bool { return hold.ID == id })
}

func (c *controller) putHold(request *controlclient.HoldRequest) *controlclient.Error {
	camera, err := c.copyCamera(request.Camera)
	hold := request.Hold
	if err = cmp.Or(err, validateKey("hold id", hold.ID)); err != nil {
		return err
	}
	previousBytes := estimateHeldBytes(&camera)
	otherCount, otherReasonBytes := c.deletion.holdCount-len(camera.Holds),
		c.deletion.holdReasonBytes-sumReasonBytes(camera.Holds)
	camera.Holds = append(deleteHold(camera.Holds, hold.ID), hold)
	switch {
	case hold.Interval.End <= hold.Interval.Start:
		return controlclient.ErrInvalid.WithMessage("hold end %s is not after its start %s", hold.Interval.End,
			hold.Interval.Start)
	case slices.Contains(camera.ReleasedHolds, hold.ID):
		return controlclient.ErrConflict.WithMessage("hold %q of camera %q has been released", hold.ID, camera.ID)
	case len(camera.Holds) > controlclient.MaxHoldsPerCamera:
		return controlclient.ErrInvalid.WithMessage("camera %q has the limit of %d holds: release one first", camera.ID,
			controlclient.MaxHoldsPerCamera)
	case otherCount+len(camera.Holds) > controlclient.MaxHoldCount:
		return controlclient.ErrInvalid.WithMessage("the cluster has the limit of %d holds: release one first",
			controlclient.MaxHoldCount)
	case hold.Reason != "" && otherReasonBytes+sumReasonBytes(camera.Holds) > controlclient.MaxHoldReasonBytes:
		return controlclient.ErrInvalid.WithMessage("reason has %d bytes, and the reasons of all holds would exceed the "+
			"limit of %d bytes: shorten or omit it, or release holds", len(hold.Reason), controlclient.MaxHoldReasonBytes)
	}
	if err := c.admitHold(camera.ID, estimateHeldBytes(&camera)-previousBytes); err != nil {
		return err
	}
	hold.CreatedAt = cmp.Or(hold.CreatedAt, c.clock.Now())
	hold.Revision, hold.IsPending, hold.Stored = c.markChanged(headerKey), true, clock.Interval{}
	hold.IsEmpty, hold.IsInline = false, false
	camera.Holds[len(camera.Holds)-1] = hold
	c.deletion.requestedCameras[camera.ID] = true
	c.storeCamera(camera)
	return nil
}

// admitHold refuses a hold whose video would take the space that recording needs.
func (c *controller) admitHold(cameraID string, addedBytes float64) *controlclient.Error {
	limit := findDiskSpaceLimit(c.computePermanentLimits())
	cameraBytes, allowedBytes := limit.GetUsage(c.load.Total), limit.Amount*holdAllowance
	switch {
	case c.header.Settings.Retention == 0:
		allowedBytes = limit.Amount * maxHeldShare
	case cameraBytes > limit.Amount || cameraBytes+c.deletion.heldBytes > allowedBytes:
		// The cluster is overcommitted, as after an upgrade. It has no failure domain in reserve, and still keeps evidence.
		allowedBytes = max(limit.MachineAmount, cameraBytes) + limit.MachineAmount*(holdAllowance-1)
	}
	freeBytes := max(allowedBytes-cameraBytes-c.deletion.heldBytes, 0)
	if limit.Amount == 0 || addedBytes <= freeBytes {
		return nil
	}
	err := controlclient.ErrRefused.WithMessage("the hold of camera %q is refused: %s is exhausted: its two copies need "+
		"%s at the camera's bitrate_mbps, and recording and other holds leave %s; hold a shorter interval, export the "+
		"video, release holds or add record machines", cameraID, limit.Name, humanize.Bytes(uint64(addedBytes)),
		humanize.Bytes(uint64(freeBytes)))
	err.Resource = limit.Name
	return err
}

func (c *controller) releaseHold(request *controlclient.HoldRequest) *controlclient.Error {
	camera, err := c.copyCamera(request.Camera)
	if remaining := deleteHold(camera.Holds, request.Hold.ID); len(remaining) != len(camera.Holds) {
		camera.Holds, camera.ReleasedHolds = remaining, appendReleasedHold(camera.ReleasedHolds, request.Hold.ID)
		c.noteEmptyCamera(c.storeCamera(camera))
	}
	return err
}

func appendReleasedHold(ids []string, id string) []string {
	return slices.Concat(ids[max(len(ids)+1-controlclient.MaxHoldsPerCamera, 0):], []string{id})
}

// confirmHolds ends the pending state of the holds that every node with their video has fsynced.
func (c *controller) confirmHolds() {
	for id := range c.deletion.pendingHoldCameras {
		camera := *c.cameras[id]
		camera.Holds = slices.Clone(camera.Holds)
		for index, hold := range camera.Holds {
			if hold.IsPending && c.isHoldStored(&camera, hold) {
				camera.Holds[index].IsPending = false
			}
		}
		if len(c.changedKeys) < maxBatchSize && !slices.Equal(camera.Holds, c.cameras[id].Holds) {
			c.storeCamera(camera)
			c.deletion.requestedCameras[id] = true // The audit sets Hold.Stored.
		}
	}
}

func (c *controller) isHoldStored(camera *cluster.Camera, hold cluster.Hold) bool {
	for _, epoch := range camera.Epochs {
		if epoch.IsFinal() && (epoch.Seal.End <= hold.Interval.Start.Add(-cluster.MaxKeyframeDistance) ||
			epoch.Seal.Start >= hold.Interval.End) {
			continue
		}
		for _, member := range epoch.Nodeset {
			if !c.nodes[member].IsDeclaredDead() && c.deletion.storedRevisions[member] < hold.Revision {
				return false
			}
		}
	}
	return true
}

// mayBeHeld reports whether an open epoch may have held video.
func mayBeHeld(camera *cluster.Camera, epoch *cluster.Epoch) bool {
	return slices.ContainsFunc(camera.Holds, func(hold cluster.Hold) bool { return hold.Interval.End > epoch.OpenedAt })
}

// mergeHoldsAndLosses gives merged the holds, releases and losses of both versions of a camera, because only a release
// ends a hold. It reports whether they differ from those of stored.
func mergeHoldsAndLosses(merged, stored, recovered *cluster.Camera) (isChanged bool) {
	merged.ReleasedHolds = stored.ReleasedHolds
	for _, id := range recovered.ReleasedHolds {
		if !slices.Contains(merged.ReleasedHolds, id) && len(merged.ReleasedHolds) < 2*controlclient.MaxHoldsPerCamera {
			merged.ReleasedHolds = append(slices.Clip(merged.ReleasedHolds), id)
		}
	}
	excludedIDs := map[string]bool{summaryHoldID: true}
	for _, id := range merged.ReleasedHolds {
		excludedIDs[id] = true
	}
	merged.Holds = nil
	recoveredIntervals := map[string]clock.Interval{}
	for _, hold := range recovered.Holds {
		recoveredIntervals[hold.ID] = hold.Stored
	}
	for _, hold := range slices.Concat(stored.Holds, recovered.Holds) {
		if !excludedIDs[hold.ID] {
			hold.Stored = uniteIntervals(hold.Stored, recoveredIntervals[hold.ID])
			hold.IsEmpty = hold.IsEmpty && hold.Stored.End == 0
			merged.Holds, excludedIDs[hold.ID] = append(merged.Holds, hold), true
		}
	}
	merged.Losses = addLosses(stored.Losses, recovered.Losses)
	return !slices.Equal(merged.Holds, stored.Holds) || !slices.Equal(merged.Losses, stored.Losses) ||
		len(merged.ReleasedHolds) != len(stored.ReleasedHolds)
}
