package control

import (
	"bytes"
	"cmp"

	"github.com/faircam/faircam/internal/cluster/controlclient"
)

func (c *controller) fetchDocument(request *controlclient.Document) (*controlclient.Document, *controlclient.Error) {
	if raised := c.raiseGeneration(request); raised != nil {
		return raised, nil
	}
	if stored, exists := c.documents[getDocumentID(request)]; exists {
		return &stored, nil
	}
	return nil, controlclient.ErrNotFound.WithMessage("%s %q does not exist", request.Kind, request.Key)
}

func checkRevision(request *controlclient.Document, storedRevision int64) *controlclient.Error {
	if request.Revision == controlclient.AnyRevision || request.Revision == storedRevision {
		return nil
	}
	return controlclient.ErrConflict.WithMessage("%s %q has revision %d, expected %d: read it again", request.Kind,
		request.Key, storedRevision, request.Revision)
}

func (c *controller) checkGuards(guards []controlclient.Document) *controlclient.Error {
	for _, guard := range guards {
		if err := checkRevision(&guard, c.documents[getDocumentID(&guard)].Revision); err != nil {
			return err
		}
	}
	return nil
}

func (c *controller) putDocument(request *controlclient.Document,
	guards ...controlclient.Document) (*controlclient.Document, *controlclient.Error) {
	id := getDocumentID(request)
	stored, exists := c.documents[id]
	switch {
	case exists && bytes.Equal(stored.Value, request.Value):
		return &stored, nil // This may be the retry of a write that succeeded.
	case len(request.Value) > controlclient.MaxDocumentBytes:
		return nil, controlclient.ErrInvalid.WithMessage("%s %q has %d bytes: the limit is %d", request.Kind, request.Key,
			len(request.Value), controlclient.MaxDocumentBytes)
	case !exists && len(c.documents) >= controlclient.MaxDocumentCount:
		return nil, controlclient.ErrInvalid.WithMessage(
			"the cluster has the limit of %d users, tokens and outputs: delete some first", controlclient.MaxDocumentCount)
	}
	if err := cmp.Or(validateKey("document kind", request.Kind), validateKey("document key", request.Key),
		checkRevision(request, stored.Revision), c.checkGuards(guards)); err != nil {
		return nil, err
	}
	stored = *request
	stored.Revision = c.markChanged(documentPrefix + id)
	c.documents[id] = stored
	return &stored, nil
}

func (c *controller) deleteDocument(request *controlclient.Document,
	guards ...controlclient.Document) *controlclient.Error {
	id := getDocumentID(request)
	stored, exists := c.documents[id]
	if !exists {
		return nil
	}
	err := cmp.Or(checkRevision(request, stored.Revision), c.checkGuards(guards))
	if err == nil {
		c.removeDocument(id)
		c.storeReceipt(getDeletionKey(id), nil, recoveryPeriod)
	}
	return err
}
