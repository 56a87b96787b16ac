package control

import (
	"bytes"
	"cmp"

	"github.com/faircam/faircam/internal/controlplane"
)

func (c *controller) fetchDocument(request *controlplane.Document) (*controlplane.Document, *controlplane.Error) {
	if stored, exists := c.documents[getDocumentID(request)]; exists {
		return &stored, nil
	}
	return nil, controlplane.ErrNotFound.WithMessage("%s %q does not exist", request.Kind, request.Key)
}

func checkRevision(request *controlplane.Document, storedRevision int64) *controlplane.Error {
	if request.Revision == controlplane.AnyRevision || request.Revision == storedRevision {
		return nil
	}
	return controlplane.ErrConflict.WithMessage("%s %q has revision %d, expected %d: read it again", request.Kind, request.Key, storedRevision, request.Revision)
}

func (c *controller) putDocument(request *controlplane.Document) (*controlplane.Document, *controlplane.Error) {
	id := getDocumentID(request)
	stored, exists := c.documents[id]
	switch {
	case exists && bytes.Equal(stored.Value, request.Value):
		return &stored, nil // This may be the retry of a write that succeeded.
	case len(request.Value) > controlplane.MaxDocumentBytes:
		return nil, controlplane.ErrInvalid.WithMessage("%s %q has %d bytes: the limit is %d", request.Kind, request.Key, len(request.Value), controlplane.MaxDocumentBytes)
	case !exists && len(c.documents) >= controlplane.MaxDocumentCount:
		return nil, controlplane.ErrInvalid.WithMessage("the cluster has the limit of %d users, tokens and outputs: delete some first", controlplane.MaxDocumentCount)
	}
	if err := cmp.Or(validateKey("document kind", request.Kind), validateKey("document key", request.Key), checkRevision(request, stored.Revision)); err != nil {
		return nil, err
	}
	stored = *request
	stored.Revision = c.markChanged(documentPrefix + id)
	c.documents[id] = stored
	return &stored, nil
}

func (c *controller) deleteDocument(request *controlplane.Document) *controlplane.Error {
	id := getDocumentID(request)
	stored, exists := c.documents[id]
	if !exists {
		return nil
	}
	err := checkRevision(request, stored.Revision)
	if err == nil {
		c.markChanged(documentPrefix + id)
		delete(c.documents, id)
	}
	return err
}
