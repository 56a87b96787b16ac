package feed

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/measure"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/eventlog/publisher"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

func TestFirstSubscriptionOpensNoConnectionAndGetsOnlyItsCameras(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		var control eventlogtest.Control
		network := nodetest.NewMemoryNetwork(t)
		capture, gateway := network.NewEnv(t, "capture-0", cluster.RoleCapture), network.NewEnv(t, "gateway-0", cluster.RoleGateway)
		control.Update(func(state *eventlogtest.State) {
			state.Settings.ClusterVersion = cluster.FormatVersion3
			state.Nodes = []cluster.Node{{Name: "capture-0", Role: cluster.RoleCapture, Address: capture.Config.Advertise}}
		})
		source := publisher.New(capture.GetEventEnvironment(), &control)
		defer source.Close()
		var dialCount atomic.Int64
		dial := gateway.Client.DialContext
		gateway.Client.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			dialCount.Add(1)
			return dial(ctx, network, address)
		}
		feed := New(gateway.GetEventEnvironment(), &control)
		defer feed.Close()
		// This call stands for the gateway's polls of the cameras.
		require.Error(t, feed.sendSelection(t.Context(), capture.Config.Advertise, eventlog.SelectRequest{StreamID: "unknown"}))
		eventlog.SelectCamerasMethod.Handle(capture.Server, rpc.FromGateway, func(context.Context, eventlog.SelectRequest) (rpc.Empty, error) {
			t.Error("the selection was sent separately")
			return rpc.Empty{}, nil
		})
		time.Sleep(time.Second)
		dialCount.Store(0)

		subscription, err := feed.Subscribe(Filter{Types: transientTypes, Cameras: []string{"a"}}, "")
		require.NoError(t, err)
		time.Sleep(time.Second)
		source.Publish(cluster.Event{Type: cluster.EventAnalysis, ID: "other", Cameras: []string{"b"}})
		source.Publish(cluster.Event{Type: cluster.EventAnalysis, ID: "named", Cameras: []string{"a"}})
		time.Sleep(time.Second)
		deliveries, err := subscription.Drain(nil)
		require.NoError(t, err)
		require.Len(t, deliveries, 1)
		require.Equal(t, "named", deliveries[0].Event.ID)
		require.Zero(t, dialCount.Load())
	})
}

// BenchmarkFirstSubscription measures the time until 592 publishers serve a consumer of 857 cameras, and the CPU time of
// both ends.
func BenchmarkFirstSubscription(b *testing.B) {
	c := newTestCluster(b, 0)
	sources := make([]*publisher.Publisher, 592)
	for index := range sources {
		sources[index] = c.StartPublisher(fmt.Sprint("capture-", index))
	}
	filter, feed := Filter{Types: transientTypes}, c.startFeed("gateway-0")
	for index := range 857 {
		filter.Cameras = append(filter.Cameras, fmt.Sprint("camera-", index))
	}
	for _, node := range c.ListNodes(cluster.RoleCapture) { // as the gateway's polls do
		require.Error(b, feed.sendSelection(b.Context(), node.Address, eventlog.SelectRequest{StreamID: "unknown"}))
	}
	c.waitUntilFollowing(feed)
	waitForSources := func(hasSubscriber bool) {
		for _, source := range sources {
			for source.HasSubscriber(cluster.EventSegment) != hasSubscriber || source.HasSubscriber(cluster.EventAnalysis) != hasSubscriber {
				time.Sleep(time.Millisecond)
			}
		}
	}
	var cpuTime time.Duration
	for b.Loop() {
		startCPU := measure.GetOwnCPUTime()
		subscription, err := feed.Subscribe(filter, "")
		require.NoError(b, err)
		waitForSources(true)
		b.StopTimer()
		cpuTime += measure.GetOwnCPUTime() - startCPU
		subscription.Close()
		waitForSources(false)
		b.StartTimer()
	}
	b.ReportMetric(cpuTime.Seconds()*1000/float64(b.N), "cpu-ms/op")
}
