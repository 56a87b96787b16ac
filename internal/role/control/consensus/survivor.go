package consensus

import (
	"context"
	"sync/atomic"

	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

// FindSurvivor asks the nodes at addresses, of any role, for a running control node that has control state and is not at
// ownAddress. It returns the address of one, or "". client needs a control node's certificate.
func FindSurvivor(ctx context.Context, client *rpc.Client, addresses []string, ownAddress string) string {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var survivor atomic.Value
	callPeers(ctx, addresses, absenceTimeout, func(ctx context.Context, address string) {
		if state, err := exchangeStateMethod.Call(ctx, client, address, nil); err != nil || !state.hasState() {
			address, _ = controlclient.GetControlAddressMethod.Call(ctx, client, address, rpc.Empty{}) // "" after an error
		}
		if address != "" && address != ownAddress {
			survivor.Store(address)
			cancel()
		}
	})
	address, _ := survivor.Load().(string)
	return address
}
