package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// findLostRange reports whether a record comes from a state that this one does not continue, and after which revision
// the two diverge. Revisions are times, and a restored state can start with its clock behind, so their order alone
// cannot tell: a record is also lost if this state does not know its leader, or that leader has continued.
func (c *controller) findLostRange(record *controlclient.Record) (lostAfter int64, isLost bool) {
	for _, skipped := range slices.Concat(c.header.Skipped, c.header.LostRanges) {
		if skipped.After < record.Revision && record.Revision < skipped.Before {
			return skipped.After, true
		}
	}
	if lastRevision, isKnown := c.header.findLeaderEnd(record.Settings.LeaderRevision); isKnown {
		return lastRevision, record.Revision > lastRevision
	}
	oldestRevision := c.header.Skipped[0].After
	return oldestRevision, record.Settings.LeaderRevision != 0 && record.Revision > oldestRevision
}

// isPlaceholder reports whether a camera is known only from record nodes, which do not have its address.
func isPlaceholder(camera *cluster.Camera) bool {
	return camera.RemovedAt != 0 && camera.Spec.MainURL == "" && camera.Spec.BitrateMbps == 0
}

// mergeRecord takes from a record node what the state lacks. Each node calls it before it obeys a new leader. Holds
// are always merged. The rest is merged only from a lost revision, since the state may have dropped it on purpose.
func (c *controller) mergeRecord(caller string, record *controlclient.Record) (isChanged bool) {
	c.adoptClusterVersion(record.Settings.ClusterVersion)
	lostAfter, isLost := c.findLostRange(record)
	if isLost && record.Settings.Generation == c.header.Settings.Generation {
		c.noteRollback(lostAfter)
	}
	if latest := record.Settings.GetLatestExpiryTime(); isLost && latest > c.header.Settings.LostExpiryTime {
		c.markChanged(headerKey)
		c.header.Settings.LostExpiryTime = latest
	}
	// Without a retention in either state, the expiry time follows from the disks and there is nothing to confirm.
	hasRetention := record.Settings.Retention != 0 || c.header.Settings.Retention != 0
	if isLost && hasRetention && record.Revision > c.header.Retention.ConfirmedRevision {
		c.freezeExpiry(getRevisionTime(lostAfter))
		// The state may have advanced under an outdated retention. No node with a newer record has obeyed it yet.
		c.markChanged(headerKey)
		c.header.Settings.LostExpiryTime = c.header.Settings.GetLatestExpiryTime()
		c.header.Settings.ExpiryTime = min(c.header.Settings.ExpiryTime, record.Settings.ExpiryTime)
		// An earlier release drops RetentionRevision.
		c.mergeRetention(record.Settings.Retention, cmp.Or(record.Settings.RetentionRevision, record.Revision))
	}
	for _, camera := range record.Cameras {
		if camera == nil || validateKey("camera id", camera.ID) != nil {
			continue
		}
		if isLost {
			c.mergeLostCamera(caller, camera, record.Revision)
		} else if stored := c.cameras[camera.ID]; stored != nil {
			if camera.AdmittedAt < stored.AdmittedAt && getRevisionTime(record.Revision) < stored.AdmittedAt {
				continue // The record has an earlier camera with this ID, which was forgotten once it had no hold.
			}
			merged := *stored
			if mergeHoldsAndLosses(&merged, stored, &cluster.Camera{Holds: camera.Holds}) {
				c.storeCamera(merged)
				isChanged = true
			}
		}
	}
	if isLost && len(record.AccessCopies) > 0 {
		c.mergeAccessCopies(record.AccessCopies)
	}
	if isLost && !record.HasMore {
		c.applyAccessBaseline()
		c.noteLostRecord(caller)
		c.noteLostMembership(record.Revision, record.Settings.RecordNodeCount, caller)
		c.addMergedNode(caller, record.Settings.RecordNodeCount)
	}
	if c.epochGuard.mergedNodes != nil && !record.HasMore {
		c.epochGuard.mergedNodes[caller] = true
	}
	return isChanged || isLost
}

// mergeRetention takes the retention that a lost state had at revision, unless a later one is known.
func (c *controller) mergeRetention(retention time.Duration, revision int64) {
	if settings := &c.header.Settings; revision > settings.RetentionRevision {
		c.markChanged(headerKey)
		settings.Retention, settings.RetentionRevision, c.layout = retention, revision, nil
	}
}

// mergeReadmissions takes the ended removals of a projection, so that an earlier record cannot leave the camera removed.
func (c *controller) mergeReadmissions(projected *cluster.Camera) {
	for _, removal := range projected.Removals {
		camera := *c.cameras[projected.ID]
		if isPlaceholder(&camera) || hasFormerAddress(&camera, projected) ||
			slices.ContainsFunc(camera.Removals, removal.Overlaps) {
			continue
		}
		camera.Removals = append(slices.Clone(camera.Removals), removal)
		slices.SortFunc(camera.Removals, func(a, b clock.Interval) int { return cmp.Compare(a.Start, b.Start) })
		if camera.RemovedAt < removal.End {
			camera.RemovedAt = 0
		}
		c.storeCamera(camera)
	}
}

// mergeLostCamera merges the holds, losses and epochs of a record node's projection of a camera at revision.
func (c *controller) mergeLostCamera(caller string, projected *cluster.Camera, revision int64) {
	if c.cameras[projected.ID] == nil {
		c.logger.Warn("a camera is known only from record nodes: add it again to record it", "camera", projected.ID)
		c.storeCamera(cluster.Camera{
			ID: projected.ID, AdmittedAt: projected.AdmittedAt, ExpiredBefore: projected.ExpiredBefore,
			RemovedAt: c.clock.Now(), Spec: cluster.CameraSpec{Site: projected.Spec.Site}, SiteHistory: projected.SiteHistory,
			MainURLChanges: projected.MainURLChanges,
		})
	}
	c.mergeReadmissions(projected)
	recovered := *projected
	recovered.Revision = 0 // Its other fields replace nothing, apart from an admin's removal.
	if isPlaceholder(projected) {
		recovered.RemovedAt = 0
	}
	for _, epoch := range recovered.Epochs {
		recovered.LastEpoch = max(recovered.LastEpoch, epoch.Number)
	}
	c.recoverCameraAt(&recovered, getRevisionTime(revision))
	c.deletion.requestedCameras[projected.ID] = true

	// Repair may have added the caller to a nodeset after the backup.
	camera := *c.cameras[projected.ID]
	camera.Epochs = slices.Clone(camera.Epochs)
	for index, epoch := range camera.Epochs {
		if _, isStored := projected.GetEpoch(epoch.Number); isStored && !slices.Contains(epoch.Nodeset, caller) {
			camera.Epochs[index].Nodeset = append(slices.Clip(epoch.Nodeset), caller)
			c.storeCamera(camera)
			camera.Epochs = slices.Clone(camera.Epochs)
		}
	}
}
