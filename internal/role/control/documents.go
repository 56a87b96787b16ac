package control

import (
	"bytes"
	"cmp"

	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/pki"
)

// maxExemptDocumentBytes lets a revocation pass controlclient.MaxTotalDocumentBytes. So does a recovered document.
const maxExemptDocumentBytes = 256

// documentService reads and writes the documents that gateways share.
type documentService struct {
	store *stateStore
}

func (d *documentService) fetchDocument(request *controlclient.Document) (*controlclient.Document, *controlclient.Error) {
	if raised := d.raiseCredentialVersion(request); raised != nil {
		return raised, nil
	}
	if stored, exists := d.store.documents[getDocumentID(request)]; exists {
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

func (d *documentService) checkGuards(guards []controlclient.Document) *controlclient.Error {
	for _, guard := range guards {
		if err := checkRevision(&guard, d.store.documents[getDocumentID(&guard)].Revision); err != nil {
			return err
		}
	}
	return nil
}

func (d *documentService) putDocument(request *controlclient.Document,
	guards ...controlclient.Document) (*controlclient.Document, *controlclient.Error) {
	id := getDocumentID(request)
	stored, exists := d.store.documents[id]
	switch {
	case exists && bytes.Equal(stored.Value, request.Value):
		return &stored, nil // This may be the retry of a write that succeeded.
	case len(request.Value) > controlclient.MaxDocumentBytes:
		return nil, controlclient.ErrInvalid.WithMessage("%s %q has %d bytes: the limit is %d", request.Kind, request.Key,
			len(request.Value), controlclient.MaxDocumentBytes)
	case !exists && len(d.store.documents) >= controlclient.MaxDocumentCount:
		return nil, controlclient.ErrInvalid.WithMessage(
			"the cluster has the limit of %d users, tokens and outputs: delete some first", controlclient.MaxDocumentCount)
	case len(request.Value) > max(len(stored.Value), maxExemptDocumentBytes) && request.OriginRevision == 0 &&
		d.store.documentBytes+len(request.Value) > controlclient.MaxTotalDocumentBytes:
		return nil, controlclient.ErrInvalid.WithMessage("%s %q has %d bytes, and the cluster's users, tokens, layouts and outputs "+
			"would exceed the limit of %d bytes: delete some first", request.Kind, request.Key, len(request.Value),
			controlclient.MaxTotalDocumentBytes)
	}
	if err := cmp.Or(validateKey("document kind", request.Kind), validateKey("document key", request.Key),
		checkRevision(request, stored.Revision), d.checkGuards(guards), d.store.checkCellPrefix(request)); err != nil {
		return nil, err
	}
	d.store.storeDocument(*request)
	return new(d.store.documents[id]), nil
}

func (d *documentService) deleteDocument(request *controlclient.Document,
	guards ...controlclient.Document) *controlclient.Error {
	id := getDocumentID(request)
	stored, exists := d.store.documents[id]
	if !exists {
		return nil
	}
	err := cmp.Or(checkRevision(request, stored.Revision), d.checkGuards(guards))
	if err == nil {
		d.store.removeDocument(id)
		d.store.storeReceipt(getDeletionKey(id), nil, recoveryPeriod)
	}
	return err
}

// raiseCredentialVersion returns the requested revocation with the credential version of the restore, or nil unless that is higher.
// New certificates and join tokens thereby get that credential version, and earlier join tokens are refused.
func (d *documentService) raiseCredentialVersion(request *controlclient.Document) *controlclient.Document {
	stored, credentialVersion := d.store.documents[getDocumentID(request)], d.store.header.Restore.CredentialVersion
	isRevocation := request.Kind == controlclient.NodeRevocationKind || request.Kind == controlclient.JoinRevocationKind
	if !isRevocation || pki.ParseCredentialVersion(string(stored.Value)) >= credentialVersion {
		return nil
	}
	stored.Kind, stored.Key, stored.Value = request.Kind, request.Key, []byte(credentialVersion.String())
	return &stored
}
