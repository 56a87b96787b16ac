package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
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

// holdService admits, confirms and releases holds.
type holdService struct {
	store         *stateStore
	clock         *clock.Clock
	auditSchedule *auditSchedule
	access        *accessCopier
	space         *spaceEstimator

	// storedRevisions has the highest RecordReport.StoredRevision of each record node.
	storedRevisions map[string]int64
}

func deleteHold(holds []cluster.Hold, id string) []cluster.Hold {
	return slices.DeleteFunc(slices.Clone(holds), func(hold cluster.Hold) bool { return hold.ID == id })
}

func (h *holdService) putHold(request *controlclient.HoldRequest) *controlclient.Error {
	camera, err := h.store.copyCamera(request.Camera)
	hold := request.Hold
	if err = cmp.Or(err, validateKey("hold id", hold.ID)); err != nil {
		return err
	}
	previousBytes := estimateHeldBytes(&camera)
	otherCount, otherReasonBytes := h.store.holdIndex.holdCount-len(camera.Holds),
		h.store.holdIndex.holdReasonBytes-sumReasonBytes(camera.Holds)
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
	if err := h.admitHold(camera.ID, estimateHeldBytes(&camera)-previousBytes); err != nil {
		return err
	}
	hold.CreatedAt = cmp.Or(hold.CreatedAt, h.clock.Now())
	hold.Revision, hold.IsPending, hold.Stored = h.store.markChanged(headerKey), true, clock.Interval{}
	hold.IsEmpty, hold.IsInline = false, false
	camera.Holds[len(camera.Holds)-1] = hold
	h.auditSchedule.requestedCameras[camera.ID] = true
	h.store.storeCamera(camera)
	return nil
}

// admitHold refuses a hold whose video would take the space that recording needs.
func (h *holdService) admitHold(cameraID string, addedBytes float64) *controlclient.Error {
	limit := findDiskSpaceLimit(h.store.computePermanentLimits())
	cameraBytes, allowedBytes := limit.GetUsage(h.store.load.Total), limit.Amount*holdAllowance
	switch {
	case h.store.header.Settings.Retention == 0:
		allowedBytes = min(cameraBytes+limit.MachineAmount*maxHeldShare, limit.MachineAmount*holdAllowance)
	case cameraBytes > limit.Amount || cameraBytes+h.store.holdIndex.heldBytes > allowedBytes:
		// The cluster is overcommitted, as after an upgrade. It has no failure domain in reserve, and still keeps evidence.
		allowedBytes = max(limit.MachineAmount, cameraBytes) + limit.MachineAmount*(holdAllowance-1)
	}
	freeBytes := max(allowedBytes-cameraBytes-h.store.holdIndex.heldBytes, 0)
	if limit.Amount == 0 || addedBytes <= freeBytes {
		return nil
	}
	err := controlclient.ErrRefused.WithMessage("the hold of camera %q is refused: %s is exhausted: its copies need "+
		"%s at the camera's bitrate_mbps, and recording and other holds leave %s; hold a shorter interval, export the "+
		"video, release holds or add record machines", cameraID, limit.Name, humanize.Bytes(uint64(addedBytes)),
		humanize.Bytes(uint64(freeBytes)))
	err.Resource = limit.Name
	return err
}

func (h *holdService) releaseHold(request *controlclient.HoldRequest) *controlclient.Error {
	camera, err := h.store.copyCamera(request.Camera)
	if remaining := deleteHold(camera.Holds, request.Hold.ID); len(remaining) != len(camera.Holds) {
		camera.Holds, camera.ReleasedHolds = remaining, appendReleasedHold(camera.ReleasedHolds, request.Hold.ID)
		h.access.noteEmptyCamera(h.store.storeCamera(camera))
	}
	return err
}

func appendReleasedHold(ids []string, id string) []string {
	return slices.Concat(ids[max(len(ids)+1-controlclient.MaxHoldsPerCamera, 0):], []string{id})
}

// confirmHolds ends the pending state of the holds that every node with their video has fsynced.
func (h *holdService) confirmHolds() {
	for id := range h.store.holdIndex.pendingHoldCameras {
		camera := *h.store.cameras[id]
		camera.Holds = slices.Clone(camera.Holds)
		for index, hold := range camera.Holds {
			if hold.IsPending && h.isHoldStored(&camera, hold) {
				camera.Holds[index].IsPending = false
			}
		}
		if len(h.store.changedKeys) < maxBatchSize && !slices.Equal(camera.Holds, h.store.cameras[id].Holds) {
			h.store.storeCamera(camera)
			h.auditSchedule.requestedCameras[id] = true // The audit sets Hold.Stored.
		}
	}
}

func (h *holdService) isHoldStored(camera *cluster.Camera, hold cluster.Hold) bool {
	for _, epoch := range camera.Epochs {
		if epoch.IsFinal() && (epoch.Seal.End <= hold.Interval.Start.Add(-cluster.MaxKeyframeDistance) ||
			epoch.Seal.Start >= hold.Interval.End) {
			continue
		}
		for _, member := range epoch.Nodeset {
			if !h.store.nodes[member].IsDeclaredDead() && h.storedRevisions[member] < hold.Revision {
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

// noteStoredRevisions confirms the holds that the nodes of reports have fsynced.
func (h *holdService) noteStoredRevisions(reports map[string]*cluster.RecordReport) {
	for name, report := range reports {
		h.storedRevisions[name] = max(h.storedRevisions[name], report.StoredRevision)
	}
	h.confirmHolds()
}
