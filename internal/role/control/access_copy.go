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
	"user": true, "token": true, "group": true, cameraTombstoneKind: true, accessBaselineKind: true, formerRecordNodeKind: true,
	controlclient.HubAccessKind: false, "revoked_session": false, "revoked_bootstrap_token": false,
	controlclient.NodeRevocationKind: false, controlclient.JoinRevocationKind: false,
}

// accessCopy is the plaintext of a document of controlclient.AccessCopyKind, whose key is the original's document ID.
type accessCopy struct {
	Revision  int64  `cbor:"1,keyasint"` // of the change; unlike Document.Revision, a restore keeps it
	Value     []byte `cbor:"2,keyasint"`
	IsDeleted bool   `cbor:"3,keyasint"`
}

type accessCipher struct{ cipher.AEAD }

// accessCopier keeps the access copies equal to their originals.
type accessCopier struct {
	store   *stateStore
	monitor *monitor

	accessCipher *accessCipher // nil until setAccessKey
}

// setAccessKey derives the key from a secret that only control nodes and backups have. It also updates the copies of
// documents that a leader without access copies has changed.
func (a *accessCopier) setAccessKey(secret []byte) {
	// None of these fails for a key of 32 bytes.
	key, _ := hkdf.Key(sha256.New, secret, nil, controlclient.AccessCopyKind, 32)
	block, _ := aes.NewCipher(key)
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	a.accessCipher = &accessCipher{aead}
	for id := range a.listAccessCopies() {
		a.updateAccessCopy(new(parseDocumentID(id)))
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
func (a *accessCopier) listAccessCopies() map[string]accessCopy {
	copies := map[string]accessCopy{}
	for id, document := range a.store.documents {
		if strings.HasPrefix(id, controlclient.AccessCopyKind) {
			if decrypted, isValid := a.accessCipher.decrypt(document); isValid {
				copies[document.Key] = decrypted
			}
		}
	}
	return copies
}

// updateAccessCopy makes the copy of the document with request's Kind and Key equal to the stored one.
func (a *accessCopier) updateAccessCopy(request *controlclient.Document) {
	keepsDeletion, hasCopies := accessKinds[request.Kind]
	if !hasCopies || a.accessCipher == nil {
		return
	}
	id := getDocumentID(request)
	original, exists := a.store.documents[id]
	previous, hasCopy := a.accessCipher.decrypt(a.store.documents[getAccessCopyID(id)])
	switch {
	case hasCopy && previous.IsDeleted == !exists && bytes.Equal(previous.Value, original.Value):
	case !exists && !keepsDeletion:
		a.store.removeDocument(getAccessCopyID(id))
	default:
		a.storeAccessCopy(id, accessCopy{Revision: a.store.markChanged(headerKey), Value: original.Value, IsDeleted: !exists})
		if !exists && len(a.store.documents) > maxDeletedAccessCopies {
			a.trimDeletedAccessCopies()
		}
	}
}

func (a *accessCopier) storeAccessCopy(originalID string, content accessCopy) {
	plaintext, _ := cbor.Marshal(content) // The encoding of its field types cannot fail.
	a.store.storeDocument(controlclient.Document{
		Kind: controlclient.AccessCopyKind, Key: originalID,
		Value: a.accessCipher.Seal(nil, nil, plaintext, []byte(originalID)),
	})
}

func (a *accessCopier) trimDeletedAccessCopies() {
	copies := a.listAccessCopies()
	var ids []string
	for id, decrypted := range copies {
		if decrypted.IsDeleted {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, func(a, b string) int { return cmp.Compare(copies[b].Revision, copies[a].Revision) })
	for _, id := range ids[min(len(ids), maxDeletedAccessCopies):] {
		a.store.removeDocument(getAccessCopyID(id))
	}
}

func (a *accessCopier) countAccessCopies(revision int64) (counts controlclient.AccessCopyCounts) {
	for _, node := range a.store.getLayout().ListSnapshotHolders() {
		if node.IsLeaving() {
			continue
		}
		counts.RecordNodeCount++
		report := a.monitor.getHealth(node.Name).report
		if report.Record == nil || report.Record.StoredRevision < revision {
			counts.OutdatedNodeCount++
		}
	}
	return counts
}
