package control

import (
	"bytes"
	"slices"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// mergeAccessCopies stores those copies among documents that are newer than the stored ones, and then makes each
// original that documents mention equal to its copy.
func (m *stateMerger) mergeAccessCopies(documents []controlclient.Document) {
	if m.access.accessCipher == nil {
		return
	}
	for _, document := range documents {
		id := getDocumentID(&document)
		if document.Kind == controlclient.AccessCopyKind {
			id = document.Key
		}
		newest, hasCopy := m.access.accessCipher.decrypt(m.store.documents[getAccessCopyID(id)])
		if document.Kind == controlclient.AccessCopyKind {
			if offered, isValid := m.access.accessCipher.decrypt(document); isValid && offered.Revision > newest.Revision {
				newest, hasCopy = offered, true
				m.store.storeDocument(document)
			}
		}
		if original, exists := m.store.documents[id]; hasCopy && newest.IsDeleted {
			m.store.removeDocument(id)
			if deleted := parseDocumentID(id); deleted.Kind == cameraTombstoneKind {
				m.applyCameraTombstone(deleted.Key)
			}
		} else if hasCopy && (!exists || !bytes.Equal(original.Value, newest.Value)) {
			original = parseDocumentID(id)
			original.Value = newest.Value
			m.store.storeDocument(original)
		}
	}
}

// mergeUploadedAccess follows the merge of the other documents of a backup or view.
func (m *stateMerger) mergeUploadedAccess(request *controlclient.RecoverRequest) {
	m.mergeAccessCopies(request.Documents)
	if !request.FromBackup && m.access.getAccessBaselineRevision() != 0 { // The view may come from a history without a baseline.
		m.access.addMissingAccessCopies(slices.Values(request.Documents))
	}
	if len(request.Documents) > 0 {
		m.access.applyAccessBaseline()
	}
}

func (m *stateMerger) applyCameraTombstone(id string) {
	copyID := getAccessCopyID(getDocumentID(&controlclient.Document{Kind: cameraTombstoneKind, Key: id}))
	if document, exists := m.store.documents[copyID]; exists {
		if tombstone, isValid := m.access.accessCipher.decrypt(document); isValid {
			m.removeForgottenCamera(id, tombstone.Revision, tombstone.Revision)
		}
	}
}

// removeForgottenCamera applies to a recovered camera that it was removed and had no hold at some point from
// revision to latestRevision.
func (m *stateMerger) removeForgottenCamera(id string, revision, latestRevision int64) {
	camera := m.store.cameras[id]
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
	m.recoverCamera(&forgotten)
}
