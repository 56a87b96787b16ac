package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// findLostRange reports whether a snapshot comes from a state that this one does not continue, and after which revision
// the two diverge. Revisions are times, and a restored state can start with its clock behind, so their order alone
// cannot tell: a snapshot is also lost if this state does not know its leader, or that leader has continued.
func (m *stateMerger) findLostRange(snapshot *controlclient.ControlSnapshot) (lostAfter int64, isLost bool) {
	for _, skipped := range slices.Concat(m.store.header.Skipped, m.store.header.LostRanges) {
		if skipped.After < snapshot.Revision && snapshot.Revision < skipped.Before {
			return skipped.After, true
		}
	}
	if lastRevision, isKnown := m.store.header.findLeaderEnd(snapshot.Settings.LeaderRevision); isKnown {
		return lastRevision, snapshot.Revision > lastRevision
	}
	oldestRevision := m.store.header.Skipped[0].After
	return oldestRevision, snapshot.Settings.LeaderRevision != 0 && snapshot.Revision > oldestRevision
}

// isPlaceholder reports whether a camera is known only from record nodes, which do not have its address.
func isPlaceholder(camera *cluster.Camera) bool {
	return camera.RemovedAt != 0 && camera.Spec.MainURL == "" && camera.Spec.BitrateMbps == 0
}

// mergeControlSnapshot takes from a record node what the state lacks. Each node calls it before it obeys a new leader. Holds
// are always merged. The rest is merged only from a lost revision, since the state may have dropped it on purpose.
func (m *stateMerger) mergeControlSnapshot(caller string, snapshot *controlclient.ControlSnapshot) (isChanged bool) {
	m.version.adoptClusterVersion(snapshot.Settings.ClusterVersion)
	lostAfter, isLost := m.findLostRange(snapshot)
	if isLost && snapshot.Settings.Generation == m.store.header.Settings.Generation {
		m.recovery.noteRollback(lostAfter)
	}
	if latest := snapshot.Settings.GetLatestExpiryTime(); isLost && latest > m.store.header.Settings.LostExpiryTime {
		m.store.markChanged(headerKey)
		m.store.header.Settings.LostExpiryTime = latest
	}
	// Without a retention in either state, the expiry time follows from the disks and there is nothing to confirm.
	hasRetention := snapshot.Settings.Retention != 0 || m.store.header.Settings.Retention != 0 ||
		snapshot.Settings.OwnExpiries[0].Retention != 0 || len(m.store.load.ListOwnRetentions()) > 0
	if isLost && hasRetention && snapshot.Revision > m.store.header.Retention.ConfirmedRevision {
		m.retention.freezeExpiry(getRevisionTime(lostAfter))
		// The state may have advanced under an outdated retention. No node with a newer snapshot has obeyed it yet.
		m.store.markChanged(headerKey)
		m.store.header.Settings.LostExpiryTime = m.store.header.Settings.GetLatestExpiryTime()
		m.store.header.Settings.ExpiryTime = min(m.store.header.Settings.ExpiryTime, snapshot.Settings.ExpiryTime)
		// An earlier release drops RetentionRevision.
		m.mergeRetention(snapshot.Settings.Retention, cmp.Or(snapshot.Settings.RetentionRevision, snapshot.Revision))
	}
	for _, camera := range snapshot.Cameras {
		if camera == nil || validateKey("camera id", camera.ID) != nil {
			continue
		}
		if isLost {
			if camera.Spec.Retention != 0 { // Settings.LostExpiryTime does not apply to it.
				camera.RetentionChange.LostExpiryTime = snapshot.Settings.ResolveCamera(camera).GetLatestExpiryTime()
			}
			m.mergeLostCamera(caller, camera, snapshot.Revision)
		} else if stored := m.store.cameras[camera.ID]; stored != nil {
			if camera.AdmittedAt < stored.AdmittedAt && getRevisionTime(snapshot.Revision) < stored.AdmittedAt {
				continue // The snapshot has an earlier camera with this ID, which was forgotten once it had no hold.
			}
			merged := *stored
			if mergeHoldsAndLosses(&merged, stored, &cluster.Camera{Holds: camera.Holds}) {
				m.store.storeCamera(merged)
				isChanged = true
			}
		}
	}
	if isLost && len(snapshot.AccessCopies) > 0 {
		m.mergeAccessCopies(snapshot.AccessCopies)
	}
	if isLost && !snapshot.HasMore {
		m.access.applyAccessBaseline()
		m.recovery.noteLostSnapshot(caller)
		m.recovery.noteLostMembership(snapshot.Revision, snapshot.Settings.RecordNodeCount, caller)
		m.recovery.addMergedNode(caller, snapshot.Settings.RecordNodeCount)
	}
	if m.recovery.mergedNodes != nil && !snapshot.HasMore {
		m.recovery.mergedNodes[caller] = true
	}
	return isChanged || isLost
}

// mergeRetention takes the retention that a lost state had at revision, unless a later one is known.
func (m *stateMerger) mergeRetention(retention time.Duration, revision int64) {
	if settings := &m.store.header.Settings; revision > settings.RetentionRevision {
		m.store.markChanged(headerKey)
		settings.Retention, settings.RetentionRevision = retention, revision
	}
}

// mergeReadmissions takes the ended removals of a projection, so that an earlier snapshot cannot leave the camera removed.
func (m *stateMerger) mergeReadmissions(projected *cluster.Camera) {
	for _, removal := range projected.Removals {
		camera := *m.store.cameras[projected.ID]
		if isPlaceholder(&camera) || hasFormerAddress(&camera, projected) ||
			slices.ContainsFunc(camera.Removals, removal.Overlaps) {
			continue
		}
		camera.Removals = append(slices.Clone(camera.Removals), removal)
		slices.SortFunc(camera.Removals, func(a, b clock.Interval) int { return cmp.Compare(a.Start, b.Start) })
		if camera.RemovedAt < removal.End {
			camera.RemovedAt = 0
		}
		m.store.storeCamera(camera)
	}
}

// mergeLostCamera merges the holds, losses and epochs of a record node's projection of a camera at revision.
func (m *stateMerger) mergeLostCamera(caller string, projected *cluster.Camera, revision int64) {
	if m.store.cameras[projected.ID] == nil {
		m.logger.Warn("a camera is known only from record nodes: add it again to record it", "camera", projected.ID)
		m.store.storeCamera(cluster.Camera{
			ID: projected.ID, AdmittedAt: projected.AdmittedAt, ExpiredBefore: projected.ExpiredBefore,
			RemovedAt: m.clock.Now(), Spec: cluster.CameraSpec{Site: projected.Spec.Site}, SiteHistory: projected.SiteHistory,
			MainURLChanges: projected.MainURLChanges,
		})
	}
	m.mergeReadmissions(projected)
	recovered := *projected
	recovered.Revision = 0 // Its other fields replace nothing, apart from an admin's removal.
	if isPlaceholder(projected) {
		recovered.RemovedAt = 0
	}
	for _, epoch := range recovered.Epochs {
		recovered.LastEpoch = max(recovered.LastEpoch, epoch.Number)
	}
	m.recoverCameraAt(&recovered, getRevisionTime(revision))
	m.auditSchedule.requestedCameras[projected.ID] = true

	// Repair may have added the caller to a nodeset after the backup.
	camera := *m.store.cameras[projected.ID]
	camera.Epochs = slices.Clone(camera.Epochs)
	for index, epoch := range camera.Epochs {
		if _, isStored := projected.GetEpoch(epoch.Number); isStored && !slices.Contains(epoch.Nodeset, caller) {
			camera.Epochs[index].Nodeset = append(slices.Clip(epoch.Nodeset), caller)
			m.store.storeCamera(camera)
			camera.Epochs = slices.Clone(camera.Epochs)
		}
	}
}
