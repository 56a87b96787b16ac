package control

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// An access copy is the latest state of a document that grants or revokes access, including its deletion. Record
// nodes keep the copies, so a restore from an older backup revives no user, token, password or certificate. The
// copies are encrypted and authenticated, so a record node can neither read nor forge one.

// maxDeletedAccessCopies bounds the copies of deleted documents. The oldest are dropped first.
const maxDeletedAccessCopies = 10_000

// accessKinds tells, for each kind that has copies, whether a deletion revokes something and so must be kept.
var accessKinds = map[string]bool{
	"user": true, "token": true, cameraTombstoneKind: true, accessBaselineKind: true, formerRecordNodeKind: true,
	"revoked_session": false, "revoked_bootstrap_token": false,
	controlclient.NodeRevocationKind: false, controlclient.JoinRevocationKind: false,
}

// accessCopy is the plaintext of a document of controlclient.AccessCopyKind, whose key is the original's document ID.
type accessCopy struct {
	Revision  int64  `cbor:"1,keyasint"` // of the change; unlike Document.Revision, a restore keeps it
	Value     []byte `cbor:"2,keyasint"`
	IsDeleted bool   `cbor:"3,keyasint"`
}

type accessCipher struct{ cipher.AEAD }

// setAccessKey derives the key from a secret that only control nodes and backups have. It also updates the copies of
// documents that a leader without access copies has changed.
func (c *controller) setAccessKey(secret []byte) {
	// None of these fails for a key of 32 bytes.
	key, _ := hkdf.Key(sha256.New, secret, nil, controlclient.AccessCopyKind, 32)
	block, _ := aes.NewCipher(key)
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	c.deletion.accessCipher = &accessCipher{aead}
	for id := range c.listAccessCopies() {
		c.updateAccessCopy(new(parseDocumentID(id)))
	}
}

func (a *accessCipher) decrypt(document controlclient.Document) (result accessCopy, isValid bool) {
	plaintext, err := a.Open(nil, nil, document.Value, []byte(document.Key))
	return result, err == nil && cbor.Unmarshal(plaintext, &result) == nil
}

func getAccessCopyID(originalID string) string {
	return getDocumentID(&controlclient.Document{Kind: controlclient.AccessCopyKind, Key: originalID})
}

// listAccessCopies returns the valid copies by the ID of their original.
func (c *controller) listAccessCopies() map[string]accessCopy {
	copies := map[string]accessCopy{}
	for id, document := range c.documents {
		if strings.HasPrefix(id, controlclient.AccessCopyKind) {
			if decrypted, isValid := c.deletion.accessCipher.decrypt(document); isValid {
				copies[document.Key] = decrypted
			}
		}
	}
	return copies
}

// updateAccessCopy makes the copy of the document with request's Kind and Key equal to the stored one.
func (c *controller) updateAccessCopy(request *controlclient.Document) {
	keepsDeletion, hasCopies := accessKinds[request.Kind]
	if !hasCopies || c.deletion.accessCipher == nil {
		return
	}
	id := getDocumentID(request)
	original, exists := c.documents[id]
	previous, hasCopy := c.deletion.accessCipher.decrypt(c.documents[getAccessCopyID(id)])
	switch {
	case hasCopy && previous.IsDeleted == !exists && bytes.Equal(previous.Value, original.Value):
	case !exists && !keepsDeletion:
		c.removeDocument(getAccessCopyID(id))
	default:
		c.storeAccessCopy(id, accessCopy{Revision: c.markChanged(headerKey), Value: original.Value, IsDeleted: !exists})
		if !exists && len(c.documents) > maxDeletedAccessCopies {
			c.trimDeletedAccessCopies()
		}
	}
}

func (c *controller) storeAccessCopy(originalID string, content accessCopy) {
	plaintext, _ := cbor.Marshal(content) // The encoding of its field types cannot fail.
	c.storeDocument(controlclient.Document{
		Kind: controlclient.AccessCopyKind, Key: originalID,
		Value: c.deletion.accessCipher.Seal(nil, nil, plaintext, []byte(originalID)),
	})
}

func (c *controller) trimDeletedAccessCopies() {
	copies := c.listAccessCopies()
	var ids []string
	for id, decrypted := range copies {
		if decrypted.IsDeleted {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, func(a, b string) int { return cmp.Compare(copies[b].Revision, copies[a].Revision) })
	for _, id := range ids[min(len(ids), maxDeletedAccessCopies):] {
		c.removeDocument(getAccessCopyID(id))
	}
}

// mergeAccessCopies stores those copies among documents that are newer than the stored ones, and then makes each
// original that documents mention equal to its copy.
func (c *controller) mergeAccessCopies(documents []controlclient.Document) {
	if c.deletion.accessCipher == nil {
		return
	}
	for _, document := range documents {
		id := getDocumentID(&document)
		if document.Kind == controlclient.AccessCopyKind {
			id = document.Key
		}
		newest, hasCopy := c.deletion.accessCipher.decrypt(c.documents[getAccessCopyID(id)])
		if document.Kind == controlclient.AccessCopyKind {
			if offered, isValid := c.deletion.accessCipher.decrypt(document); isValid && offered.Revision > newest.Revision {
				newest, hasCopy = offered, true
				c.storeDocument(document)
			}
		}
		if original, exists := c.documents[id]; hasCopy && newest.IsDeleted {
			c.removeDocument(id)
			if deleted := parseDocumentID(id); deleted.Kind == cameraTombstoneKind {
				c.applyCameraTombstone(deleted.Key)
			}
		} else if hasCopy && (!exists || !bytes.Equal(original.Value, newest.Value)) {
			original = parseDocumentID(id)
			original.Value = newest.Value
			c.storeDocument(original)
		}
	}
}

func (c *controller) storeDocument(document controlclient.Document) {
	id := getDocumentID(&document)
	document.Revision = c.markChanged(documentPrefix + id)
	c.documents[id] = document
}

func (c *controller) removeDocument(id string) {
	if _, exists := c.documents[id]; exists {
		c.markChanged(documentPrefix + id)
		delete(c.documents, id)
	}
}
