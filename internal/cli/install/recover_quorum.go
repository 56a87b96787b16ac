package install

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/status"

	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

const recoverQuorumTimeout = time.Minute

// RecoverQuorumCommand is `faircam recover-quorum`. It is not an API call, because gateways need a control leader to
// check a token that is not in their view.
type RecoverQuorumCommand struct {
	Layout `embed:""`
	JSON   bool `help:"Print the result as JSON."`
}

type recoverQuorumResult struct {
	Leader string `json:"leader"`
}

func (r recoverQuorumResult) String() string {
	return fmt.Sprintf(
		"%s leads, as the only control node. A former control node that returns discards its log and joins "+
			"again.\nJoin new machines until three have control, then decommission each lost one once it is down.\n", r.Leader)
}

// Run asks the control node of this machine, which must be running, to continue without the others.
func (c *RecoverQuorumCommand) Run(ctx context.Context) error {
	name, err := c.startControlGeneration(ctx)
	if err != nil {
		return err
	}
	return printResult(recoverQuorumResult{Leader: name}, c.JSON)
}

// startControlGeneration returns the name of this machine's control node once it leads a new generation.
func (l Layout) startControlGeneration(ctx context.Context) (name string, err error) {
	config, credentials, err := l.loadControlNode()
	if err != nil {
		return "", err
	}
	tlsConfig, err := credentials.NewTLSConfig()
	if err != nil {
		return "", err
	}
	client := rpc.NewClient(tlsConfig, nil)
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, recoverQuorumTimeout)
	defer cancel()
	name = config.getValue("name")
	if _, err := controlclient.RecoverQuorumMethod.Call(ctx, client, config.getReachableAddress("listen"),
		rpc.Empty{}); err != nil {
		return "", fmt.Errorf("control node %s has not recovered the quorum: %s", name, status.Convert(err).Message())
	}
	return name, nil
}
