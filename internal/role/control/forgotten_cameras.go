package control

import (
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// cameraTombstoneKind has no documents, only the access copy of a deletion for each forgotten camera that had holds.
// Record nodes keep those, so that a restore revives none of the holds.
const cameraTombstoneKind = "forgotten_camera/1"

func (c *controller) storeCameraTombstone(camera *cluster.Camera) {
	if len(camera.ReleasedHolds) > 0 {
		tombstone := &controlclient.Document{Kind: cameraTombstoneKind, Key: camera.ID}
		c.removeDocument(getAccessCopyID(getDocumentID(tombstone))) // of an earlier camera with this ID
		c.updateAccessCopy(tombstone)
	}
}

// noteEmptyCamera stores the tombstone of a removed camera as soon as it has neither an epoch nor a hold. No record node
// has the camera from then on, and it is forgotten only later.
func (c *controller) noteEmptyCamera(camera *cluster.Camera) {
	if camera.RemovedAt != 0 && len(camera.Epochs)+len(camera.Holds) == 0 && !isPlaceholder(camera) {
		c.storeCameraTombstone(camera)
	}
}

func (c *controller) applyCameraTombstone(id string) {
	copyID := getAccessCopyID(getDocumentID(&controlclient.Document{Kind: cameraTombstoneKind, Key: id}))
	if document, exists := c.documents[copyID]; exists {
		if tombstone, isValid := c.deletion.accessCipher.decrypt(document); isValid {
			c.removeForgottenCamera(id, tombstone.Revision, tombstone.Revision)
		}
	}
}

// removeForgottenCamera applies to a recovered camera that it was removed and had no hold at some point from
// revision to latestRevision.
func (c *controller) removeForgottenCamera(id string, revision, latestRevision int64) {
	camera := c.cameras[id]
	if camera == nil || isPlaceholder(camera) || camera.AdmittedAt > getRevisionTime(revision) {
		return
	}
	// Unlike removeCamera, this does not outrank a later admission that a view has yet to return.
	forgotten := cluster.Camera{ID: id, AdmittedAt: camera.AdmittedAt}
	if camera.RemovedAt == 0 && camera.GetDeclaredRevision() <= revision {
		forgotten.RemovedAt = getRevisionTime(latestRevision)
	}
	for _, hold := range camera.Holds {
		if hold.Revision <= revision {
			forgotten.ReleasedHolds = append(forgotten.ReleasedHolds, hold.ID)
		}
	}
	c.recoverCamera(&forgotten)
}
