package eventlog_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

func TestUnfinishedWritesToASilentMemberAreBounded(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		var control eventlogtest.Control
		var unfinishedCount atomic.Int64
		network := nodetest.NewMemoryNetwork(t)
		for index, name := range getRecordNames(0, 1, 2) {
			env := network.NewEnv(t, name, cluster.RoleRecord)
			control.Update(func(state *eventlogtest.State) {
				state.Nodes = append(state.Nodes, cluster.Node{Name: name, Role: cluster.RoleRecord, Machine: name, Address: env.Config.Advertise})
				state.EventGroup = cluster.EventGroup{Version: 1, Current: cluster.NewMajorityQuorum(state.Nodes)}
			})
			eventlog.WriteMethod.Handle(env.Server, rpc.FromGateway, func(ctx context.Context, _ eventlog.WriteRequest) (rpc.Empty, error) {
				if index == 0 {
					unfinishedCount.Add(1)
					defer unfinishedCount.Add(-1)
					<-ctx.Done()
				}
				return rpc.Empty{}, ctx.Err()
			})
		}
		client := eventlog.NewClient(network.NewEnv(t, "gateway-0", cluster.RoleGateway).Client, &control)
		defer client.Close()
		countAfterWrites := func(writeCount int) int64 {
			for range writeCount {
				require.NoError(t, client.Write(t.Context(), nil))
			}
			time.Sleep(100 * time.Millisecond)
			return unfinishedCount.Load()
		}
		require.EqualValues(t, 10, countAfterWrites(10), "a member that is a little late gets every write")
		require.LessOrEqual(t, countAfterWrites(500), int64(128))
	})
}
