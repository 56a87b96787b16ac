package control

import (
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// cameraTombstoneKind has no documents, only the access copy of a deletion for each forgotten camera that had holds.
// Record nodes keep those, so that a restore revives none of the holds.
const cameraTombstoneKind = "forgotten_camera/1"

func (a *accessCopier) storeCameraTombstone(camera *cluster.Camera) {
	if len(camera.ReleasedHolds) > 0 {
		tombstone := &controlclient.Document{Kind: cameraTombstoneKind, Key: camera.ID}
		a.store.removeDocument(getAccessCopyID(getDocumentID(tombstone))) // of an earlier camera with this ID
		a.updateAccessCopy(tombstone)
	}
}

// noteEmptyCamera stores the tombstone of a removed camera as soon as it has neither an epoch nor a hold. No record node
// has the camera from then on, and it is forgotten only later.
func (a *accessCopier) noteEmptyCamera(camera *cluster.Camera) {
	if camera.RemovedAt != 0 && len(camera.Epochs)+len(camera.Holds) == 0 && !isPlaceholder(camera) {
		a.storeCameraTombstone(camera)
	}
}
