package federation

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// LoadDocument returns a control document and its revision, or zero values if there is none. A document's kind ends
// with the version of its format.
func LoadDocument[Value any](control *controlclient.Client, kind, key string) (value Value, revision int64) {
	document, _ := control.GetDocument(kind, key)
	_ = controlclient.Decoder.Unmarshal(document.Value, &value) // The zero value grants nothing.
	return value, document.Revision
}

// StoreDocument is controlclient.Client.PutDocument for a value that LoadDocument reads. It returns the new revision.
func StoreDocument(ctx context.Context, control *controlclient.Client, kind, key string, value any,
	expectedRevision int64, guards ...controlclient.Document) (int64, error) {
	data, err := cbor.Marshal(value)
	if err != nil {
		return 0, err
	}
	document, err := control.PutDocument(ctx, kind, key, data, expectedRevision, guards...)
	return document.Revision, err
}

// DigestDocuments returns a text that changes with every document of kinds.
func DigestDocuments(control *controlclient.Client, kinds ...string) string {
	digest := sha256.New()
	for _, kind := range kinds {
		for _, document := range control.ListDocuments(kind) {
			_, _ = fmt.Fprintln(digest, kind, document.Key, document.Revision)
		}
	}
	return hex.EncodeToString(digest.Sum(nil)[:16])
}
