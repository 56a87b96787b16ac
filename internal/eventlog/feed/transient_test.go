package feed

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

func TestSegmentEventOfAPartitionedPublisherIsDelivered(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 0)
	source := c.StartPublisher("capture-0")
	c.BlockTraffic("capture-0", "gateway-0")
	subscription, err := c.startFeed("gateway-0").Subscribe(Filter{Types: []cluster.EventType{cluster.EventSegment}}, "")
	require.NoError(t, err)
	source.Publish(cluster.Event{Type: cluster.EventSegment, ID: "during"})
	c.BlockTraffic("capture-0")
	var deliveries []Delivery
	c.WaitUntil(func() bool {
		source.Publish(cluster.Event{Type: cluster.EventSegment, ID: "after"})
		deliveries, _ = subscription.Drain(nil)
		return len(deliveries) > 0
	})
	require.Equal(t, "during", deliveries[0].Event.ID)
}

func TestGatewayWithAFastClockGetsTheSegmentEventOfAPartitionedPublisher(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 0)
	source, feed := c.StartPublisher("capture-0"), c.startFeed("gateway-0")
	c.waitUntilFollowing(feed)
	feed.env.Clock.Adjust(time.Hour, 0)
	c.BlockTraffic("capture-0", "gateway-0")
	subscription, err := feed.Subscribe(Filter{Types: []cluster.EventType{cluster.EventSegment}}, "")
	require.NoError(t, err)
	source.Publish(cluster.Event{Type: cluster.EventSegment, ID: "during"})
	c.BlockTraffic("capture-0")
	c.WaitUntil(func() bool { return source.HasSubscriber(cluster.EventSegment) })
	source.Publish(cluster.Event{Type: cluster.EventSegment, ID: "after"})
	ids, _ := c.receiveUntil(&consumer{subscription}, "after")
	require.Equal(t, []string{"during", "after"}, ids)
}

func TestSegmentEventsArriveOnceAndInOrderAcrossPartitions(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 0)
	source, feed, _ := c.StartPublisher("capture-0"), c.startFeed("gateway-0"), c.startFeed("gateway-1")
	source.Publish(cluster.Event{Type: cluster.EventSegment, ID: "before the subscription"})
	subscription, err := feed.Subscribe(Filter{Types: []cluster.EventType{cluster.EventSegment}}, "")
	require.NoError(t, err)
	defer c.BlockTraffic("capture-0")
	// The second partition leaves only the relay through gateway-1.
	for index, stillBlocked := range [][]string{nil, {"gateway-0"}} {
		c.WaitUntil(func() bool { return source.HasSubscriber(cluster.EventSegment) })
		c.BlockTraffic("capture-0", "gateway-0", "gateway-1")
		id := strconv.Itoa(index)
		source.Publish(cluster.Event{Type: cluster.EventSegment, ID: id})
		time.Sleep(eventlog.StreamTimeout + eventlog.HeartbeatInterval) // The partition outlasts the stream.
		c.BlockTraffic("capture-0", stillBlocked...)
		ids, _ := c.receiveUntil(&consumer{subscription}, id)
		require.Equal(t, []string{id}, ids)
	}
}

func TestReplacingStreamRepeatsNoSegmentEvent(t *testing.T) {
	t.Parallel()
	feed := newTestCluster(t, 0).startFeed("gateway-0")
	subscription, err := feed.Subscribe(Filter{Types: []cluster.EventType{cluster.EventSegment}}, "")
	require.NoError(t, err)
	route := &transientRoute{feed: feed, position: 1}
	handleRelayed, handleDirect := route.newBatchHandler(true, 1), route.newBatchHandler(false, 1)
	first := cluster.Event{Type: cluster.EventSegment, StreamPosition: 2}
	require.NoError(t, handleRelayed([]cluster.Event{first}))
	require.NoError(t, handleDirect([]cluster.Event{first, {Type: cluster.EventSegment, StreamPosition: 3}}))
	deliveries, err := subscription.Drain(nil)
	require.NoError(t, err)
	require.Len(t, deliveries, 2)
	require.EqualValues(t, 3, deliveries[1].Event.StreamPosition)
}

func TestConsumerThatResumesGetsMissedSegmentEvents(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 0)
	source, feed := c.StartPublisher("capture-0"), c.startFeed("gateway-0")
	filter := Filter{Types: []cluster.EventType{cluster.EventSegment}}
	first, err := feed.Subscribe(filter, "")
	require.NoError(t, err)
	cursor := first.GetCursor()
	first.Close()
	source.Publish(cluster.Event{Type: cluster.EventSegment, ID: "missed"})
	c.WaitUntil(func() bool { return !source.HasSubscriber(cluster.EventSegment) })
	resumed, err := c.startFeed("gateway-1").Subscribe(filter, cursor)
	require.NoError(t, err)
	source.Publish(cluster.Event{Type: cluster.EventSegment, ID: "live"})
	ids, _ := c.receiveUntil(&consumer{resumed}, "live")
	knownbug.ExpectFailure(t, "segment-events", func(t knownbug.T) { require.Contains(t, ids, "missed") })
}
