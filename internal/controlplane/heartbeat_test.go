package controlplane

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/clock/clocktest"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/node/nodetest"
)

// startHeartbeats runs a capture node's heartbeat loop against five control nodes, which call handle
// with their index.
func startHeartbeats(t *testing.T, handle func(ctx context.Context, index int) error) *Client {
	network := nodetest.NewMemoryNetwork(t)
	env := network.NewEnv(t, "capture-0", cluster.RoleCapture)
	for index := range 5 {
		control := network.NewEnv(t, fmt.Sprint("control-", index), cluster.RoleControl)
		env.Config.Control = append(env.Config.Control, control.Config.Advertise)
		HeartbeatMethod.Handle(control.Server, func(ctx context.Context, _ Heartbeat) (HeartbeatReply, error) {
			return HeartbeatReply{Time: control.Clock.Now()}, handle(ctx, index)
		})
	}
	client := &Client{env: env, role: cluster.RoleCapture, view: newView(), router: newRouter(t.Context(), env.Config.Control[0])}
	client.lastReply.Store(&receivedReply{})
	client.SetCapacity(cluster.Capacity{})
	client.group.Go(func() { client.sendHeartbeats(t.Context()) })
	t.Cleanup(client.group.Wait)
	return client
}

func TestHeartbeatFindsTheOnlyReachableControlNodeBeforeSuspicion(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		var reachableIndex atomic.Int64
		client := startHeartbeats(t, func(ctx context.Context, index int) error {
			if int64(index) != reachableIndex.Load() {
				<-ctx.Done()
			}
			return ctx.Err()
		})
		time.Sleep(time.Second + time.Millisecond)
		reachableIndex.Store(4)
		time.Sleep(GetHeartbeatInterval(cluster.RoleCapture) + heartbeatTimeout)
		require.Equal(t, "control-4", client.lastReply.Load().route.address)
	})
}

func TestSilentOldLeaderDoesNotDelayFindingTheNewOne(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		var isElected atomic.Bool
		client := startHeartbeats(t, func(ctx context.Context, index int) error {
			if index == 0 {
				<-ctx.Done()
			} else if !isElected.Load() {
				return ErrUnavailable
			}
			return ctx.Err()
		})
		time.Sleep(1250 * time.Millisecond)
		isElected.Store(true)
		time.Sleep(2 * heartbeatRetryDelay)
		require.True(t, client.IsConnected())
	})
}
