package controlclient

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/tick"
	"github.com/faircam/faircam/internal/cluster/controlclient/controlenv"
)

// replacementCheckInterval is below persistedViewTimeout, so that a replaced node that starts does no work.
const replacementCheckInterval = time.Second

// WatchForReplacement stops the node once `faircam join --replace` has given its name to another machine. To a revoked
// node, control otherwise looks down, and it would hold camera sessions and send alerts from its persisted view.
// listAddresses returns the control nodes to ask in each interval.
func WatchForReplacement(ctx context.Context, env controlenv.Environment, listAddresses func() []string) {
	for tick.Sleep(ctx, replacementCheckInterval) {
		var group sync.WaitGroup
		for _, address := range listAddresses() {
			group.Go(func() { checkReplacement(ctx, env, address) })
		}
		group.Wait()
	}
}

func (c *Client) takeRefusingAddresses() (addresses []string) {
	for key := range c.refusingAddresses.Range {
		c.refusingAddresses.Delete(key)
		addresses = append(addresses, key.(string))
	}
	return addresses
}

func checkReplacement(ctx context.Context, env controlenv.Environment, controlAddress string) {
	ctx, cancel := context.WithTimeout(ctx, replacementCheckInterval)
	defer cancel()
	if address := env.Client.FetchAddressIfRevoked(ctx, controlAddress); address != "" && address != env.Address {
		env.Abort(fmt.Errorf("node %q was replaced by the one at %s, and its certificate is revoked: run `faircam stop` "+
			"on this machine, and erase it or join it under another name", env.Name, address))
	}
}
