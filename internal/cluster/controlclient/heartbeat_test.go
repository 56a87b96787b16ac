package controlclient

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

// startHeartbeats runs a capture node's heartbeat loop against five control nodes, which call handle
// with their index.
func startHeartbeats(t *testing.T, options Options, handle func(ctx context.Context, index int) error) *Client {
	network := nodetest.NewMemoryNetwork(t)
	env := network.NewEnv(t, "capture-0", cluster.RoleCapture)
	for index := range 5 {
		control := network.NewEnv(t, fmt.Sprint("control-", index), cluster.RoleControl)
		env.Config.Control = append(env.Config.Control, control.Config.Advertise)
		HeartbeatMethod.Handle(control.Server, rpc.FromAnyRole,
			func(ctx context.Context, _ Heartbeat) (HeartbeatReply, error) {
				return HeartbeatReply{Time: control.Clock.Now()}, handle(ctx, index)
			})
	}
	client := &Client{
		env: env.GetControlEnvironment(), options: options, role: cluster.RoleCapture, view: newView(),
		router: newRouter(t.Context(), env.Config.Control[0]),
	}
	client.lastReply.Store(&receivedReply{})
	client.SetCapacity(cluster.Capacity{})
	client.group.Go(func() { client.sendHeartbeats(t.Context()) })
	t.Cleanup(client.group.Wait)
	return client
}

func TestHeartbeatFindsTheOnlyReachableControlNodeBeforeSuspicion(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		var reachableIndex atomic.Int64
		client := startHeartbeats(t, Options{}, func(ctx context.Context, index int) error {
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

func TestRetryKeepsARouteThatIsAboutAsFastAsTheOthers(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		var callCount atomic.Int64
		client := startHeartbeats(t, Options{}, func(ctx context.Context, index int) error {
			switch {
			case index > 0:
				time.Sleep(100 * time.Millisecond)
			case callCount.Add(1) == 3:
				<-ctx.Done()
			default:
				time.Sleep(150 * time.Millisecond)
			}
			return ctx.Err()
		})
		initial := client.router.current.Load()
		time.Sleep(3 * time.Second)
		require.Greater(t, callCount.Load(), int64(4))
		require.Same(t, initial, client.lastReply.Load().route)
	})
}

func TestSilentOldLeaderDoesNotDelayFindingTheNewOne(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		var isElected atomic.Bool
		client := startHeartbeats(t, Options{}, func(ctx context.Context, index int) error {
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

// The process tests of package control rely on this bound when they attribute a longer gap to the host.
func TestFailingControlNodesDoNotDelayHeartbeats(t *testing.T) {
	const maxGap = 400 * time.Millisecond
	for _, isSilent := range []bool{false, true} {
		clocktest.Run(t, func(t *testing.T) {
			var lastStart atomic.Pointer[time.Time]
			failureStart := time.Now().Add(time.Second)
			options := Options{Report: func() cluster.NodeReport {
				lastStart.Store(new(time.Now()))
				return cluster.NodeReport{}
			}}
			startHeartbeats(t, options, func(ctx context.Context, _ int) error {
				if time.Now().Before(failureStart) {
					return nil
				}
				if isSilent {
					<-ctx.Done()
				}
				return ErrUnavailable
			})
			for time.Since(failureStart) < 8*time.Second {
				time.Sleep(10 * time.Millisecond)
				require.LessOrEqual(t, time.Since(*lastStart.Load()), maxGap)
			}
		})
	}
}
