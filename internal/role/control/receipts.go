package control

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

const (
	receiptPrefix = "receipt/"
	// responseLifetime is longer than the command line takes to try several silent gateways.
	responseLifetime = 5 * time.Minute
)

// receipt is committed with a change, so that the change is neither repeated by a retry nor undone by an older view.
type receipt struct {
	Revision  int64                   `cbor:"1,keyasint"`
	ExpiresAt clock.Time              `cbor:"2,keyasint"`
	Response  *controlclient.Response `cbor:"3,keyasint,omitempty"` // nil for a deletion
}

func getRequestKey(request *controlclient.Request) string {
	return receiptPrefix + "request/" + request.ID
}

func getDeletionKey(documentID string) string { return receiptPrefix + "deletion/" + documentID }

func (s *stateStore) storeReceipt(key string, response *controlclient.Response, lifetime time.Duration) {
	s.receipts[key] = receipt{Revision: s.markChanged(key), ExpiresAt: s.clock.Now().Add(lifetime), Response: response}
}

// deleteExpiredReceipts causes no commit of its own for a few receipts.
func (s *stateStore) deleteExpiredReceipts() {
	if len(s.changedKeys) == 0 && len(s.receipts) < maxBatchSize {
		return
	}
	now := s.clock.Now()
	for key, stored := range s.receipts {
		if stored.ExpiresAt < now && len(s.changedKeys) < maxBatchSize {
			s.markChanged(key)
			delete(s.receipts, key)
		}
	}
}
