package node

import (
	"context"

	"github.com/faircam/faircam/internal/cluster/rpc"
)

// PartitionFault is the fault that every node has. Its parameters are rpc.PartitionRules.
const PartitionFault = "partition"

// UplinkFault limits what a node sends to all other nodes. Its parameter is Mbps, or zero for no limit.
const UplinkFault = "uplink"

// RegisterFault makes a fault injectable. Without --enable-fault-injection it does nothing, so the
// fault is unreachable. By convention the zero value of Parameters clears the fault.
func RegisterFault[Parameters any](env *Env, name string, apply func(Parameters) error) {
	if !env.Config.EnableFaultInjection {
		return
	}
	getFaultMethod[Parameters](name).Handle(env.Server, rpc.FromControl,
		func(_ context.Context, parameters Parameters) (rpc.Empty, error) {
			env.Logger.Warn("fault injected", "fault", name, "parameters", parameters)
			return rpc.Empty{}, apply(parameters)
		})
}

// InjectFault applies a registered fault on the node at address. parameters is the fault's struct,
// or a map with the same field names.
func InjectFault(ctx context.Context, client *rpc.Client, address, name string, parameters any) error {
	_, err := getFaultMethod[any](name).Call(ctx, client, address, parameters)
	return err
}

func getFaultMethod[Parameters any](name string) rpc.Method[Parameters, rpc.Empty] {
	return rpc.Method[Parameters, rpc.Empty]("fault.v1/" + name)
}
