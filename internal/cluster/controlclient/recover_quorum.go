package controlclient

import (
	"context"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

// RecoverQuorumMethod makes a control node that has lost its quorum the only voter of a new ControlGeneration. It
// returns once that node leads. Only a control node's certificate may call it.
const RecoverQuorumMethod rpc.Method[rpc.Empty, rpc.Empty] = "consensus.v1/RecoverQuorum"

// GetControlAddressMethod is served by every node. It returns the address of the control node through which a leader
// answers that node's next heartbeat, or "" if none does.
const GetControlAddressMethod rpc.Method[rpc.Empty, string] = "control.v1/GetControlAddress"

func (c *Client) getControlAddress(ctx context.Context, _ rpc.Empty) (string, error) {
	for previous := c.lastReply.Load(); c.IsConnected() && concurrency.Sleep(ctx, retryDelay); {
		if reply := c.lastReply.Load(); reply != previous {
			return reply.route.address, nil
		}
	}
	return "", nil
}
