package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

const (
	// recoveryPeriod is how long after a loss the views of nodes are accepted. A view that arrives later
	// could bring back a token that has been revoked since.
	recoveryPeriod = time.Hour
	// recoveryEpochGap is added to a recovered camera's LastEpoch, so that no new epoch reuses the number
	// of one that was opened after the view or the backup was written.
	recoveryEpochGap = 100_000
)

// recoverObjects merges the objects of a backup, or of a view that has changes which the state has lost.
func (c *controller) recoverObjects(request *controlclient.RecoverRequest, isAdministrator bool) *controlclient.Error {
	isRecent := slices.ContainsFunc(c.header.Skipped, func(skipped revisionRange) bool {
		// A suspended node could not upload its view before AcceptedRevision.
		age := c.clock.Now().Sub(getRevisionTime(max(skipped.Before, c.header.Restore.AcceptedRevision)))
		return skipped.After == request.LostAfter && age < recoveryPeriod
	})
	if isRestore := request.FromBackup && isAdministrator; !isRestore && !isRecent {
		return nil
	}
	if request.FromBackup && isAdministrator {
		c.freezeExpiry(c.clock.Now())
		c.requireRecordMajority(request.Nodes)
	}
	for _, node := range request.Nodes {
		c.recoverNode(node, request.LostAfter)
	}
	c.monitor.expectNodes(c.nodes)
	for _, camera := range request.Cameras {
		if camera != nil && validateKey("camera id", camera.ID) == nil {
			c.recoverCamera(camera)
		}
	}
	if isAdministrator {
		defer c.mergeAccessCopies(request.Documents)
		return c.recoverDocuments(request)
	}
	return nil
}

// recoverNode restores what a node's new registration cannot: its administrative state and join time.
func (c *controller) recoverNode(recovered cluster.Node, lostAfter int64) {
	stored, exists := c.nodes[recovered.Name]
	switch {
	case !exists || stored.Revision < recovered.Revision:
		c.storeNode(recovered)
	case recovered.Revision > lostAfter && stored.JoinedAt > recovered.JoinedAt:
		stored.State, stored.JoinedAt = recovered.State, recovered.JoinedAt
		c.storeNode(stored)
	}
}

// recoverCamera keeps the newer of the two versions of a camera, with the epochs of both.
func (c *controller) recoverCamera(recovered *cluster.Camera) {
	stored := cmp.Or(c.cameras[recovered.ID], &cluster.Camera{AdmittedAt: recovered.AdmittedAt})
	merged := *stored
	isChanged := stored.Revision < recovered.Revision || isPlaceholder(stored) && recovered.Revision != 0
	if isChanged {
		merged = *recovered
	}
	merged.AdmittedAt = min(stored.AdmittedAt, recovered.AdmittedAt)
	isChanged = mergeHoldsAndLosses(&merged, stored, recovered) || isChanged
	merged.Epochs = slices.Clone(stored.Epochs)
	for _, epoch := range recovered.Epochs {
		index, found := slices.BinarySearchFunc(merged.Epochs, epoch, func(a, b cluster.Epoch) int {
			return cmp.Compare(a.Number, b.Number)
		})
		// A sealed epoch that opened before ExpiredBefore can be held. If it is not, it is pruned again.
		if !found && (epoch.Seal != nil || epoch.OpenedAt >= stored.ExpiredBefore || mayBeHeld(&merged, &epoch)) {
			merged.Epochs, isChanged = slices.Insert(merged.Epochs, index, epoch), true
		} else if found && epoch.Seal.CanReplace(merged.Epochs[index].Seal) {
			merged.Epochs[index], isChanged = epoch, true
		}
	}
	if isChanged {
		merged.LastEpoch = max(stored.LastEpoch, recovered.LastEpoch+recoveryEpochGap)
		c.storeCamera(merged)
		c.hasPendingWork = true
	}
}

func (c *controller) recoverDocuments(request *controlclient.RecoverRequest) *controlclient.Error {
	recoveredIDs := map[string]bool{}
	for _, document := range request.Documents {
		id := getDocumentID(&document)
		recoveredIDs[id] = true
		if document.Revision > max(c.documents[id].Revision, request.LostAfter) &&
			document.Kind != controlclient.AccessCopyKind {
			document.Revision = controlclient.AnyRevision
			if _, err := c.putDocument(&document); err != nil {
				return err
			}
		}
	}
	for id, document := range c.documents {
		if request.HasAllDocuments && !recoveredIDs[id] && document.Revision <= request.LostAfter {
			c.markChanged(documentPrefix + id)
			delete(c.documents, id)
		}
	}
	return nil
}
