package control

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

const (
	// recoveryPeriod is how long after a loss the views of nodes are accepted. A view that arrives later
	// could bring back a token that has been revoked since.
	recoveryPeriod = time.Hour
	// recoveryEpochGap is added to a recovered LastEpoch that has reached the leader's floor, so that no new epoch
	// reuses the number of one that was opened after the view or the backup was written.
	recoveryEpochGap = 100_000
)

// mergedCopy identifies a complete copy of a lost state.
type mergedCopy struct {
	LostAfter  int64 `cbor:"LostAfter"`
	Generation int64 `cbor:"Generation"`
	Revision   int64 `cbor:"Revision"`
}

// stateMerger returns what the state has lost from backups, views and record nodes.
type stateMerger struct {
	store           *stateStore
	monitor         *monitor
	clock           *clock.Clock
	logger          *slog.Logger
	auditSchedule   *auditSchedule
	sharedDocuments *documentService
	access          *accessCopier
	recovery        *recoveryGuard
	retention       *retentionPolicy
	version         *versionService
}

// advanceMergedCopy returns the revision up to which the state had the history of request, and notes request if it is a
// later, complete copy. Only such a copy shows that an object of the state was deleted.
func (m *stateMerger) advanceMergedCopy(request *controlclient.RecoverRequest, isComplete bool) (knownRevision int64) {
	merged, knownRevision := m.store.header.Merged, request.LostAfter
	if merged.LostAfter != request.LostAfter {
		merged = mergedCopy{}
	}
	isSameHistory := merged.Generation == request.Generation ||
		merged.Generation == request.ParentGeneration && merged.Revision <= request.ParentRevision
	if isSameHistory && request.Revision != 0 && !request.FromBackup {
		knownRevision = max(knownRevision, merged.Revision)
	}
	if isComplete && request.Generation >= merged.Generation && request.Revision > merged.Revision {
		m.store.markChanged(headerKey)
		m.store.header.Merged = mergedCopy{LostAfter: request.LostAfter, Generation: request.Generation, Revision: request.Revision}
		if request.FromBackup {
			m.store.header.Settings.ParentGeneration, m.store.header.Settings.ParentRevision = request.Generation, request.Revision
		}
	}
	return knownRevision
}

// recoverObjects merges the objects of a backup, or of a view that has changes which the state has lost.
func (m *stateMerger) recoverObjects(request *controlclient.RecoverRequest, isAdministrator bool) *controlclient.Error {
	isRecent := slices.ContainsFunc(m.store.header.Skipped, func(skipped revisionRange) bool {
		// A suspended node could not upload its view before AcceptedRevision.
		age := m.clock.Now().Sub(getRevisionTime(max(skipped.Before, m.store.header.Restore.AcceptedRevision)))
		return skipped.After == request.LostAfter && age < recoveryPeriod
	})
	if isRestore := request.FromBackup && isAdministrator; !isRestore && !isRecent {
		return nil
	}
	if err := checkRecoveredVersion(request.ClusterVersion); err != nil {
		return err
	}
	m.version.adoptClusterVersion(request.ClusterVersion)
	isComplete := isAdministrator && (request.HasAllDocuments || request.FromBackup && m.store.header.isRestoring())
	knownRevision := m.advanceMergedCopy(request, isComplete)
	if request.FromBackup && isAdministrator {
		m.retention.freezeExpiry(m.clock.Now())
		if request.Retention != nil && m.store.header.isRestoring() { // The restored node's --retention can be any earlier one.
			m.mergeRetention(*request.Retention, request.Revision)
		}
		m.recovery.noteLostMembership(request.Revision, countRecordNodes(slices.Values(request.Nodes)), "")
		m.recovery.requireRecordMajority(request.Nodes)
	}
	isOutdated := request.Revision != 0 && request.Revision < knownRevision
	if lastRevision, isKnown := m.store.header.findLeaderEnd(request.LeaderRevision); isKnown && request.Revision <= lastRevision {
		m.omitDeletedObjects(request)
	}
	for _, node := range request.Nodes {
		m.recoverNode(node)
	}
	m.monitor.expectNodes(m.store.nodes)
	for _, camera := range request.Cameras {
		if camera != nil && validateKey("camera id", camera.ID) == nil && (!isOutdated || m.store.cameras[camera.ID] != nil) {
			m.recoverCamera(camera)
			m.applyCameraTombstone(camera.ID)
		}
	}
	if !isAdministrator || isOutdated {
		return nil
	}
	defer m.mergeUploadedAccess(request)
	// A view of another generation, such as that of a concurrent recovery, may never have had what it lacks.
	if request.HasAllDocuments && (request.Revision == 0 || knownRevision > request.LostAfter ||
		slices.ContainsFunc(m.store.header.Skipped, func(skipped revisionRange) bool {
			return skipped.After == request.LostAfter && skipped.Generation == request.Generation
		})) {
		m.removeAbsentObjects(request, knownRevision)
	}
	return m.recoverDocuments(request, knownRevision)
}

// omitDeletedObjects keeps a backup that the state continues from recording a forgotten camera, or rescheduling zones.
func (m *stateMerger) omitDeletedObjects(request *controlclient.RecoverRequest) {
	request.Cameras = slices.DeleteFunc(request.Cameras, func(camera *cluster.Camera) bool {
		return camera == nil || m.store.cameras[camera.ID] == nil
	})
	request.Documents = slices.DeleteFunc(request.Documents, func(document controlclient.Document) bool {
		return document.Kind == controlclient.SiteTimeZoneKind
	})
}

// recoverNode restores what a node's new registration cannot: its administrative state and join time.
func (m *stateMerger) recoverNode(recovered cluster.Node) {
	if recovered.Name == m.monitor.leaderName && recovered.IsLeaving() { // An operator has put it back into service.
		recovered.State = cluster.NodeActive
	}
	stored, exists := m.store.nodes[recovered.Name]
	merged := stored
	if !exists || stored.Revision < recovered.Revision {
		merged = recovered
	}
	merged.IsAbsentSinceRestore = stored.IsAbsentSinceRestore || !exists && m.store.header.Restore.CredentialVersion != 0
	if exists {
		newer := stored
		// The end of a decommission has the StateRevision of its start.
		if order := cmp.Compare(recovered.GetStateRevision(), stored.GetStateRevision()); order > 0 ||
			order == 0 && recovered.State == cluster.NodeRemoved {
			newer = recovered
		}
		merged.State, merged.DeclaredDeadSince = newer.State, newer.DeclaredDeadSince
		merged.StateRevision, merged.JoinedAt = newer.GetStateRevision(), min(stored.JoinedAt, recovered.JoinedAt)
		if newer.IsDeclaredDead() && m.monitor.getHealth(merged.Name).registration == nil {
			merged.DownSince = cmp.Or(newer.DownSince, merged.DownSince)
		}
	}
	if merged != stored {
		m.store.storeNode(merged)
	}
}

// removeAbsentObjects removes the documents and cameras that are from up to knownRevision and that a later view lacks.
func (m *stateMerger) removeAbsentObjects(request *controlclient.RecoverRequest, knownRevision int64) {
	documentIDs := map[string]bool{}
	for _, document := range request.Documents {
		documentIDs[getDocumentID(&document)] = true
	}
	for id, document := range m.store.documents {
		if !documentIDs[id] && getOriginRevision(document) <= knownRevision {
			m.store.removeDocument(id)
		}
	}
	if request.Revision == 0 {
		return // It has no CameraIDs.
	}
	viewIDs := slices.Sorted(slices.Values(request.CameraIDs))
	for id := range m.store.cameras {
		if _, isInView := slices.BinarySearch(viewIDs, id); !isInView {
			m.removeForgottenCamera(id, knownRevision, request.Revision)
		}
	}
}

// mergeDeclarations gives merged the latest changes that admins have made to either version of a camera. It reports
// whether they differ from those of stored.
func mergeDeclarations(merged, stored, recovered *cluster.Camera, now clock.Time) (isChanged bool) {
	newer, older := stored, recovered
	if stored.ID == "" || recovered.GetDeclaredRevision() > stored.GetDeclaredRevision() {
		newer, older = recovered, stored
	}
	merged.DeclaredRevision, merged.RemovedAt = newer.GetDeclaredRevision(), newer.RemovedAt
	// A record node has only the time of a removal.
	if older.Revision == 0 && older.RemovedAt > getRevisionTime(max(merged.DeclaredRevision, 0)) &&
		!slices.ContainsFunc(newer.Removals, func(removal clock.Interval) bool { return removal.End > older.RemovedAt }) {
		merged.DeclaredRevision, merged.RemovedAt = int64(older.RemovedAt)/int64(time.Microsecond)-1, older.RemovedAt
	}
	if isPlaceholder(newer) && older.Revision != 0 {
		newer, older = older, newer
	}
	merged.Spec, merged.Removals, merged.SiteHistory = newer.Spec, newer.Removals, newer.SiteHistory
	if getSiteChangeTime(older) > getSiteChangeTime(newer) { // A record node has the site, but no DeclaredRevision.
		merged.Spec.Site, merged.SiteHistory = older.Spec.Site, older.SiteHistory
		if hasFormerAddress(newer, older) { // It may be another camera, which the new site must not see.
			merged.RemovedAt = cmp.Or(merged.RemovedAt, now)
		}
	}
	merged.MainURLChanges, merged.BitrateHistory = newer.MainURLChanges, newer.BitrateHistory
	merged.DisarmedUntil, merged.Disarms = newer.DisarmedUntil, newer.Disarms
	if merged.RemovedAt != 0 {
		merged.Owner, merged.Standby, merged.Candidate, merged.DisarmedUntil = "", "", "", nil
	}
	return merged.DeclaredRevision != stored.GetDeclaredRevision() || merged.RemovedAt != stored.RemovedAt ||
		getSiteChangeTime(merged) != getSiteChangeTime(stored)
}

// hasFormerAddress reports whether other knows of a later change of main_url than camera does.
func hasFormerAddress(camera, other *cluster.Camera) bool {
	return len(other.MainURLChanges) > 0 &&
		(len(camera.MainURLChanges) == 0 || slices.Max(camera.MainURLChanges) < slices.Max(other.MainURLChanges))
}

// getSiteChangeTime returns the time of the camera's latest change of site, or zero.
func getSiteChangeTime(camera *cluster.Camera) clock.Time {
	if len(camera.SiteHistory) == 0 {
		return 0
	}
	return camera.SiteHistory[len(camera.SiteHistory)-1].Until
}

// recoverCamera keeps the newer declaration of a camera, with the epochs, holds and losses of both versions.
func (m *stateMerger) recoverCamera(recovered *cluster.Camera) { m.recoverCameraAt(recovered, 0) }

// recoverCameraAt is recoverCamera for a version whose open epochs were still open at openAt.
func (m *stateMerger) recoverCameraAt(recovered *cluster.Camera, openAt clock.Time) {
	stored := cmp.Or(m.store.cameras[recovered.ID], &cluster.Camera{AdmittedAt: recovered.AdmittedAt})
	merged := *stored
	isChanged := stored.Revision < recovered.Revision || isPlaceholder(stored) && recovered.Revision != 0
	if isChanged {
		merged = *recovered
	}
	isChanged = mergeDeclarations(&merged, stored, recovered, m.clock.Now()) || isChanged
	isChanged = mergeCameraRetention(&merged, stored, recovered) || isChanged
	merged.AdmittedAt = min(stored.AdmittedAt, recovered.AdmittedAt)
	isChanged = mergeHoldsAndLosses(&merged, stored, recovered) || isChanged
	merged.Epochs = slices.Clone(stored.Epochs)
	for _, epoch := range recovered.Epochs {
		index, found := slices.BinarySearchFunc(merged.Epochs, epoch, func(a, b cluster.Epoch) int {
			return cmp.Compare(a.Number, b.Number)
		})
		// A sealed epoch that opened before ExpiredBefore can be held. If it is not, it is pruned again.
		if !found && (epoch.Seal != nil || !hasPrunedEpoch(stored, &epoch, openAt) || mayBeHeld(&merged, &epoch)) {
			merged.Epochs, isChanged = slices.Insert(merged.Epochs, index, epoch), true
		} else if found && epoch.Seal.CanReplace(merged.Epochs[index].Seal) {
			merged.Epochs[index], isChanged = epoch, true
		}
	}
	if isChanged {
		merged.LastEpoch = max(stored.LastEpoch, recovered.LastEpoch)
		if recovered.LastEpoch > stored.LastEpoch && recovered.LastEpoch >= m.recovery.epochFloor {
			merged.LastEpoch += recoveryEpochGap
		}
		requestFence(&merged, stored)
		m.withdrawLossesOfReleasedHolds(&merged, stored, recovered)
		m.store.storeCamera(merged)
		m.store.hasPendingWork = true
	}
}

// hasPrunedEpoch takes an epoch that stored lacks. OpenedAt alone does not show that it was pruned, because its
// predecessor or an import can end later. A placeholder has only the epochs of some record nodes.
func hasPrunedEpoch(stored *cluster.Camera, epoch *cluster.Epoch, openAt clock.Time) bool {
	return !isPlaceholder(stored) && epoch.Number <= stored.LastEpoch && max(epoch.OpenedAt, openAt) < stored.ExpiredBefore
}

// withdrawLossesOfReleasedHolds drops the losses of expired video that was missed only because stored lacked a release.
func (m *stateMerger) withdrawLossesOfReleasedHolds(merged, stored, recovered *cluster.Camera) {
	for _, hold := range stored.Holds {
		expired, isExpired := intersectIntervals(hold.Stored, clock.Interval{End: m.store.header.Settings.GetLatestExpiryTime()})
		if isExpired && len(merged.Losses) > 0 && slices.Contains(merged.ReleasedHolds, hold.ID) {
			merged.Losses = addLosses(subtractInterval(merged.Losses, expired), recovered.Losses)
			m.auditSchedule.requestedCameras[merged.ID] = true // Another hold may cover it.
		}
	}
}

func getOriginRevision(document controlclient.Document) int64 {
	return cmp.Or(document.OriginRevision, document.Revision)
}

func (m *stateMerger) recoverDocuments(request *controlclient.RecoverRequest, knownRevision int64) *controlclient.Error {
	for _, document := range request.Documents {
		id := getDocumentID(&document)
		latestChange := max(getOriginRevision(m.store.documents[id]), knownRevision)
		if !request.FromBackup {
			latestChange = max(latestChange, m.store.receipts[getDeletionKey(id)].Revision)
		}
		if getOriginRevision(document) > latestChange && document.Kind != controlclient.AccessCopyKind {
			document.OriginRevision, document.Revision = getOriginRevision(document), controlclient.AnyRevision
			if _, err := m.sharedDocuments.putDocument(&document); err != nil {
				return err
			}
		}
	}
	return nil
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
