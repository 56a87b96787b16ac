package control

import (
	"iter"
	"maps"
	"slices"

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
func (c *controller) getAccessBaselineRevision() int64 {
	if c.deletion.accessCipher == nil {
		return 0
	}
	baseline, _ := c.deletion.accessCipher.decrypt(c.documents[accessBaselineCopyID])
	return baseline.Revision
}

func (c *controller) storeAccessBaseline() {
	if _, exists := c.documents[accessBaselineCopyID]; !exists && c.deletion.accessCipher != nil {
		c.addMissingAccessCopies(maps.Values(c.documents))
		c.updateAccessCopy(&accessBaseline)
	}
}

func (c *controller) lacksAccessCopy(id string) bool {
	document, exists := c.documents[id]
	if _, hasCopies := accessKinds[document.Kind]; !exists || !hasCopies {
		return false
	}
	_, hasCopy := c.documents[getAccessCopyID(id)]
	return !hasCopy
}

// addMissingAccessCopies dates each copy at its original's change, so that it outranks no later one.
func (c *controller) addMissingAccessCopies(documents iter.Seq[controlclient.Document]) {
	for document := range documents {
		if id := getDocumentID(&document); c.lacksAccessCopy(id) {
			c.storeAccessCopy(id, accessCopy{Revision: getOriginRevision(c.documents[id]), Value: c.documents[id].Value})
		}
	}
}

// applyAccessBaseline follows a merge. It stores no copy of a deletion, so the original's copy can still undo it.
func (c *controller) applyAccessBaseline() {
	revision := c.getAccessBaselineRevision()
	for id, document := range c.documents {
		if accessKinds[document.Kind] && getOriginRevision(document) < revision && c.lacksAccessCopy(id) {
			c.removeDocument(id)
		}
	}
}

// mergeUploadedAccess follows the merge of the other documents of a backup or view.
func (c *controller) mergeUploadedAccess(request *controlclient.RecoverRequest) {
	c.mergeAccessCopies(request.Documents)
	if !request.FromBackup && c.getAccessBaselineRevision() != 0 { // The view may come from a history without a baseline.
		c.addMissingAccessCopies(slices.Values(request.Documents))
	}
	if len(request.Documents) > 0 {
		c.applyAccessBaseline()
	}
}
