package controlclient

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/concurrency"
)

// replacementCheckInterval is below persistedViewTimeout, so that a replaced node that starts does no work.
const replacementCheckInterval = time.Second

// watchForReplacement stops the node once `faircam join --replace` has given its name to another machine. To a revoked
// node, control otherwise looks down, and it would hold camera sessions and send alerts from its persisted view.
func (c *Client) watchForReplacement(ctx context.Context) {
	for concurrency.Sleep(ctx, replacementCheckInterval) {
		var group sync.WaitGroup
		for key := range c.refusingAddresses.Range {
			c.refusingAddresses.Delete(key)
			group.Go(func() { c.checkReplacement(ctx, key.(string)) })
		}
		group.Wait()
	}
}

func (c *Client) checkReplacement(ctx context.Context, controlAddress string) {
	ctx, cancel := context.WithTimeout(ctx, replacementCheckInterval)
	defer cancel()
	if address := c.env.Client.FetchAddressIfRevoked(ctx, controlAddress); address != "" && address != c.env.Address {
		c.env.Abort(fmt.Errorf("node %q was replaced by the one at %s, and its certificate is revoked: run `faircam stop` "+
			"on this machine, and erase it or join it under another name", c.env.Name, address))
	}
}
