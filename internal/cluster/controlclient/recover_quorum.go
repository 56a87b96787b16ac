package controlclient

import "github.com/faircam/faircam/internal/cluster/rpc"

// RecoverQuorumMethod makes a control node that has lost its quorum the only voter of a new ControlGeneration. It
// returns once that node leads. Only a control node's certificate may call it.
const RecoverQuorumMethod rpc.Method[rpc.Empty, rpc.Empty] = "consensus.v1/RecoverQuorum"
