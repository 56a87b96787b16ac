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

func (c *controller) storeReceipt(key string, response *controlclient.Response, lifetime time.Duration) {
	c.receipts[key] = receipt{Revision: c.markChanged(key), ExpiresAt: c.clock.Now().Add(lifetime), Response: response}
}

// executeAdministrationOnce answers the retry of a request that has changed the state with the first response.
func (c *controller) executeAdministrationOnce(request *controlclient.Request,
	response *controlclient.Response) (matched bool) {
	if stored := c.receipts[getRequestKey(request)].Response; stored != nil {
		*response = *stored
		return true
	}
	previousCount := c.changeCount
	matched = c.executeAdministration(request, response)
	if c.changeCount != previousCount && validateKey("request ID", request.ID) == nil {
		c.storeReceipt(getRequestKey(request), new(*response), responseLifetime)
	}
	return matched
}

// deleteExpiredReceipts causes no commit of its own for a few receipts.
func (c *controller) deleteExpiredReceipts() {
	if len(c.changedKeys) == 0 && len(c.receipts) < maxBatchSize {
		return
	}
	now := c.clock.Now()
	for key, stored := range c.receipts {
		if stored.ExpiresAt < now && len(c.changedKeys) < maxBatchSize {
			c.markChanged(key)
			delete(c.receipts, key)
		}
	}
}
