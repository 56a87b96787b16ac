package control

import (
	"iter"
	"maps"

	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// A leader of the first release writes no access copies, so nothing names the users and tokens that it has deleted. Its
// successor gives every remaining document a copy, and stores the baseline in the same transaction. A user or token
// that is older than the baseline and has no copy was therefore deleted.

// accessBaselineKind has no document, only the access copy of a deletion, whose Revision is that of the baseline.
const accessBaselineKind = "access_baseline/1"

var (
	accessBaseline       = controlclient.Document{Kind: accessBaselineKind}
	accessBaselineCopyID = getAccessCopyID(getDocumentID(&accessBaseline))
)

// getAccessBaselineRevision returns zero if the state has no baseline.
func (a *accessCopier) getAccessBaselineRevision() int64 {
	if a.accessCipher == nil {
		return 0
	}
	baseline, _ := a.accessCipher.decrypt(a.store.documents[accessBaselineCopyID])
	return baseline.Revision
}

func (a *accessCopier) storeAccessBaseline() {
	if _, exists := a.store.documents[accessBaselineCopyID]; !exists && a.accessCipher != nil {
		a.addMissingAccessCopies(maps.Values(a.store.documents))
		a.updateAccessCopy(&accessBaseline)
	}
}

func (a *accessCopier) lacksAccessCopy(id string) bool {
	document, exists := a.store.documents[id]
	if _, hasCopies := accessKinds[document.Kind]; !exists || !hasCopies {
		return false
	}
	_, hasCopy := a.store.documents[getAccessCopyID(id)]
	return !hasCopy
}

// addMissingAccessCopies dates each copy at its original's change, so that it outranks no later one.
func (a *accessCopier) addMissingAccessCopies(documents iter.Seq[controlclient.Document]) {
	for document := range documents {
		if id := getDocumentID(&document); a.lacksAccessCopy(id) {
			a.storeAccessCopy(id, accessCopy{Revision: getOriginRevision(a.store.documents[id]), Value: a.store.documents[id].Value})
		}
	}
}

// applyAccessBaseline follows a merge. It stores no copy of a deletion, so the original's copy can still undo it.
func (a *accessCopier) applyAccessBaseline() {
	revision := a.getAccessBaselineRevision()
	for id, document := range a.store.documents {
		if accessKinds[document.Kind] && getOriginRevision(document) < revision && a.lacksAccessCopy(id) {
			a.store.removeDocument(id)
		}
	}
}
