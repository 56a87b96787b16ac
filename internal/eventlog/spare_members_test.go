package eventlog_test

import (
	"context"
	"errors"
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

func TestListAsksAQuorumAndTheOthersOnlyAfterAFailure(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		var control eventlogtest.Control
		var callCount atomic.Int64
		var failure atomic.Pointer[func(context.Context) error]
		network := nodetest.NewMemoryNetwork(t)
		for index, name := range getRecordNames(0, 1, 2, 3, 4) {
			env := network.NewEnv(t, name, cluster.RoleRecord)
			control.Update(func(state *eventlogtest.State) {
				state.Nodes = append(state.Nodes, cluster.Node{Name: name, Role: cluster.RoleRecord, Machine: name, Address: env.Config.Advertise})
				state.EventGroup = cluster.EventGroup{Version: 1, Current: cluster.NewMajorityQuorum(state.Nodes)}
			})
			eventlog.ListMethod.Handle(env.Server, rpc.FromGateway, func(ctx context.Context, _ eventlog.ListRequest) (_ eventlog.ReadResponse, err error) {
				if callCount.Add(1); index < 2 && failure.Load() != nil {
					err = (*failure.Load())(ctx)
				}
				return eventlog.ReadResponse{}, err
			})
		}
		client := eventlog.NewClient(network.NewEnv(t, "gateway-0", cluster.RoleGateway).Client, &control)
		defer client.Close()
		listWithin := func(limit time.Duration) {
			for range 20 {
				start := time.Now()
				_, err := client.List(t.Context(), eventlog.ListOptions{Type: cluster.EventAlert})
				require.NoError(t, err)
				require.Less(t, time.Since(start), limit)
				time.Sleep(time.Second)
			}
		}
		listWithin(10 * time.Millisecond)
		require.EqualValues(t, 20*3, callCount.Load())
		failure.Store(new(func(context.Context) error { return errors.New("disk failed") }))
		listWithin(10 * time.Millisecond)
		failure.Store(new(func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		}))
		listWithin(60 * time.Millisecond)
	})
}
