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

// fakeControl is a leader, control-0, and a follower, control-1, that serve empty views.
type fakeControl struct {
	client *Client
	// heartbeatCount counts the leader's calls, and callCount those among them that are gRPC.
	heartbeatCount, callCount atomic.Int64
	replyDelay                atomic.Int64
	clusterVersion            int
	watchAddress              string
	revisions, watchCounts    [2]atomic.Int64
	// requestedRevisions passes the arguments of SyncWatchMethod to the watches.
	requestedRevisions [2]chan int64
}

func (f *fakeControl) connect(t *testing.T) {
	network := nodetest.NewMemoryNetwork(t)
	env := network.NewEnv(t, "record-0", cluster.RoleRecord)
	for index := range f.revisions {
		f.revisions[index].Store(1)
		f.requestedRevisions[index] = make(chan int64, 1)
		control := network.NewEnv(t, fmt.Sprint("control-", index), cluster.RoleControl)
		f.serveWatches(control.Server, index)
		if index == 0 {
			env.Config.Control = []string{control.Config.Advertise}
			ServeHeartbeats(control.Server, func(ctx context.Context, _ rpc.Peer, _ *Heartbeat) HeartbeatReply {
				if f.heartbeatCount.Add(1); rpc.GetPeer(ctx).Name != "" {
					f.callCount.Add(1)
				}
				time.Sleep(time.Duration(f.replyDelay.Swap(0)))
				return HeartbeatReply{Time: control.Clock.Now(), WatchAddress: f.watchAddress, Revision: f.revisions[0].Load()}
			})
			ExecuteMethod.Handle(control.Server, rpc.FromAnyRole, func(context.Context, Request) (Response, error) {
				return Response{Revision: f.revisions[0].Load()}, nil
			})
		}
	}
	f.client = &Client{
		env: env.GetControlEnvironment(), role: cluster.RoleRecord, view: newView(), router: newRouter(t.Context(), env.Config.Control[0]),
	}
	f.client.lastReply.Store(&receivedReply{})
	f.client.SetCapacity(cluster.Capacity{})
	f.client.group.Go(func() { f.client.sendHeartbeats(t.Context()) })
	f.client.group.Go(func() { f.client.watchView(t.Context()) })
	t.Cleanup(f.client.group.Wait)
	time.Sleep(5*time.Second + time.Millisecond) // between two heartbeats
}

func (f *fakeControl) serveWatches(server *rpc.Server, index int) {
	WatchStream.Handle(server, rpc.FromAnyRole, func(ctx context.Context, _ WatchRequest, send func(ViewUpdate) error) error {
		f.watchCounts[index].Add(1)
		for {
			_ = send(ViewUpdate{Revision: f.revisions[index].Load(), Settings: cluster.Settings{ClusterVersion: f.clusterVersion}})
			select {
			case <-f.requestedRevisions[index]:
			case <-ctx.Done():
				return nil
			}
		}
	})
	SyncWatchMethod.Handle(server, rpc.FromAnyRole, func(_ context.Context, revision int64) (int64, error) {
		if revision != 0 {
			f.requestedRevisions[index] <- revision
		}
		return f.revisions[index].Load(), nil
	})
}

func (f *fakeControl) getWatchCounts() [2]int64 {
	return [2]int64{f.watchCounts[0].Load(), f.watchCounts[1].Load()}
}

func TestHeartbeatsUseTheLinkFromClusterVersion3On(t *testing.T) {
	for version, callsPerHeartbeat := range map[int]int64{0: 1, cluster.FormatVersion3: 0} {
		clocktest.Run(t, func(t *testing.T) {
			control := &fakeControl{clusterVersion: version}
			control.connect(t)
			control.heartbeatCount.Store(0)
			control.callCount.Store(0)
			time.Sleep(10 * time.Second)
			require.InDelta(t, 10, control.heartbeatCount.Load(), 1)
			require.Equal(t, callsPerHeartbeat*control.heartbeatCount.Load(), control.callCount.Load())
		})
	}
}

func TestHeartbeatsDoNotQueueAtALateLeader(t *testing.T) {
	for _, delay := range []time.Duration{8 * time.Second, 2 * linkTimeout} {
		clocktest.Run(t, func(t *testing.T) {
			control := &fakeControl{clusterVersion: cluster.FormatVersion3}
			control.connect(t)
			control.heartbeatCount.Store(0)
			control.replyDelay.Store(int64(delay))
			time.Sleep(7 * time.Second)
			require.False(t, control.client.IsConnected())
			time.Sleep(min(delay, linkTimeout) - 5*time.Second)
			require.True(t, control.client.IsConnected())
			require.LessOrEqual(t, control.heartbeatCount.Load(), int64(5))
			time.Sleep(delay)
		})
	}
}

func TestWatchLeavesAFollowerThatFallsBehindAndReturnsLater(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		control := &fakeControl{clusterVersion: cluster.FormatVersion3, watchAddress: "control-1"}
		control.connect(t)
		control.revisions[0].Store(2)
		control.revisions[1].Store(2)
		time.Sleep(time.Minute)
		require.Equal(t, [2]int64{0, 1}, control.getWatchCounts(), "the revision does not concern the view")
		require.EqualValues(t, 1, control.client.GetRevision())

		control.revisions[0].Store(3)
		time.Sleep(3 * watchCheckInterval)
		require.Equal(t, [2]int64{1, 1}, control.getWatchCounts())
		require.EqualValues(t, 3, control.client.GetRevision())

		control.revisions[1].Store(3)
		time.Sleep(2*minRouteWatchDuration + watchCheckInterval)
		require.Equal(t, [2]int64{1, 2}, control.getWatchCounts())
	})
}

func TestSyncViewRestartsOnlyAWatchThatIsBehind(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		control := &fakeControl{clusterVersion: cluster.FormatVersion3, watchAddress: "control-1"}
		control.connect(t)
		control.revisions[0].Store(2)
		control.revisions[1].Store(2)
		require.NoError(t, control.client.SyncView(t.Context()))
		require.Equal(t, [2]int64{0, 1}, control.getWatchCounts())

		control.revisions[0].Store(3)
		require.NoError(t, control.client.SyncView(t.Context()))
		require.Equal(t, [2]int64{1, 1}, control.getWatchCounts())
		require.EqualValues(t, 3, control.client.GetRevision())
	})
}
