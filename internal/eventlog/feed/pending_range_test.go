package feed

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/eventlog/publisher"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

// startPartitionedPublisher returns a cursor, after which capture-0 has published an alert that no other node has.
func (c *testCluster) startPartitionedPublisher() (*publisher.Publisher, string) {
	source, feed := c.StartPublisher("capture-0"), c.startFeed("gateway-0")
	cursor := c.subscribeAlerts(feed, "").GetCursor()
	c.BlockTraffic("capture-0", "record-0", "record-1", "gateway-0", "gateway-1", "gateway-2")
	source.Publish(makeAlert("unstored", 1))
	return source, cursor
}

func (c *testCluster) waitForEmptyReplay(subscription *consumer) {
	c.WaitUntil(func() bool {
		deliveries, err := subscription.Drain(nil)
		if errors.Is(err, errIsolated) {
			*subscription = *c.subscribeAlerts(subscription.feed, subscription.GetCursor())
		}
		return len(deliveries) == 0 && subscription.IsComplete()
	})
}

func TestResumedCursorDoesNotPassUnheardSource(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2)
	_, cursor := c.startPartitionedPublisher()
	var subscription *consumer
	for _, name := range []string{"gateway-1", "gateway-2"} {
		subscription = c.subscribeAlerts(c.startFeed(name), cursor)
		c.waitForEmptyReplay(subscription)
		cursor = subscription.GetCursor()
	}
	c.BlockTraffic("capture-0", "gateway-0", "gateway-1", "gateway-2")
	c.receiveUntil(subscription, "unstored")

	c.BlockTraffic("capture-0")
	c.WaitUntil(func() bool {
		c.waitForEmptyReplay(subscription)
		parsed, _ := parseCursor(subscription.GetCursor())
		return parsed.getOldestPosition() > subscription.feed.startTime
	})
}

// outdatedView has no capture nodes until isCurrent is set.
type outdatedView struct {
	eventlog.Membership
	isCurrent atomic.Bool
}

func (v *outdatedView) IsConnected() bool { return v.isCurrent.Load() }

func (v *outdatedView) ListNodes(role cluster.Role) []cluster.Node {
	if role == cluster.RoleCapture && !v.IsConnected() {
		return nil
	}
	return v.Membership.ListNodes(role)
}

func TestEventsOfSourceThatTheViewLacksAreDelivered(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2)
	source, cursor := c.startPartitionedPublisher()
	view := &outdatedView{Membership: c}
	feed := New(nodetest.NewEnv(t, "gateway-1", cluster.RoleGateway).GetEventEnvironment(), view)
	t.Cleanup(feed.Close)
	subscription := c.subscribeAlerts(feed, cursor)
	c.waitForEmptyReplay(subscription)
	c.BlockTraffic("capture-0")
	c.receiveUntil(subscription, c.StoreAlerts(source, "live", 1)...)
	view.isCurrent.Store(true)
	c.receiveUntil(subscription, "unstored")
}

func TestOrderedSubscriptionReplaysFirstUnlessTheGroupIsDown(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2)
	source := c.StartPublisher("capture-0")
	cursor := c.subscribeAlerts(c.startFeed("gateway-0"), "").GetCursor()
	c.UpdateNode("gateway-0", func(node *cluster.Node) { node.State = cluster.NodeRemoved })
	older := c.StoreAlerts(source, "older", 3)
	feed := c.startFeed("gateway-1")
	observer := c.subscribeAlerts(feed, "")
	newer := c.StoreAlerts(source, "newer", 3)
	c.receiveUntil(observer, newer...)
	subscribeOrdered := func() *consumer {
		subscription, err := feed.Subscribe(Filter{Types: []cluster.EventType{cluster.EventAlert}, IsOrdered: true}, cursor)
		require.NoError(t, err)
		return &consumer{subscription}
	}
	ids, _ := c.receiveUntil(subscribeOrdered(), slices.Concat(older, newer)...)
	require.Equal(t, slices.Concat(older, newer), ids)

	c.BlockTraffic("gateway-1", "record-0", "record-1")
	blocked := subscribeOrdered()
	c.receiveUntil(blocked, newer...)
	require.False(t, blocked.IsComplete())
	c.BlockTraffic("gateway-1")
	c.receiveUntil(blocked, older...)
	c.waitForEmptyReplay(blocked)
}

func TestIsolatedGatewayDoesNotTrustThatOtherNodesAreDown(t *testing.T) {
	t.Parallel()
	for _, downName := range []string{"gateway-1", "capture-0"} {
		t.Run(downName, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 2)
			c.StartPublisher("capture-0")
			feed, _ := c.startFeed("gateway-0"), c.startFeed("gateway-1")
			subscription := c.subscribeAlerts(feed, "")
			pinned, err := feed.Subscribe(Filter{Types: []cluster.EventType{cluster.EventAlert}, IsPinned: true}, "")
			require.NoError(t, err)
			c.UpdateNode(downName, func(node *cluster.Node) { node.DownSince = 1 })
			c.Update(func(state *eventlogtest.State) { state.IsDisconnected = true })
			c.BlockTraffic("gateway-0", "capture-0", "record-0", "record-1", "gateway-1")
			defer c.BlockTraffic("gateway-0")
			c.WaitUntil(func() bool {
				_, err := subscription.Drain(nil)
				return errors.Is(err, errIsolated)
			})
			_, err = pinned.Drain(nil)
			require.NoError(t, err)
		})
	}
}

func TestStoppedCaptureNodeEndsNoWorkingStreamInAnOutage(t *testing.T) {
	feed := newOfflineFeed()
	feed.membership, feed.hasBackfillFailed = &outdatedView{}, true
	subscription := newSubscription(feed, Filter{Types: []cluster.EventType{cluster.EventAlert}}, "")
	feed.subscriptions = map[*Subscription]struct{}{subscription: {}}
	feed.sources = map[string]*source{
		"peer":    {listed: true, node: cluster.Node{Name: "peer", Role: cluster.RoleGateway}},
		"heard":   {listed: true, node: cluster.Node{Name: "heard", Role: cluster.RoleCapture}, receivedAt: time.Now().Add(time.Hour)},
		"stopped": {listed: true, node: cluster.Node{Name: "stopped", Role: cluster.RoleCapture, DownSince: 1}},
	}
	feed.shedConsumersIfIsolated()
	require.NoError(t, subscription.err)
}
