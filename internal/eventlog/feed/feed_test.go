package feed

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/eventlog/publisher"
	"github.com/faircam/faircam/internal/eventlog/store"
)

func TestAlertDoesNotWaitForDisks(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 0)
	for _, name := range []string{"record-0", "record-1"} {
		c.StartStore(name, store.Options{BeforeSync: func() error { <-t.Context().Done(); return nil }})
	}
	publisher := c.StartPublisher("capture-0")
	subscription := c.subscribeAlerts(c.startFeed("gateway-0"), "")
	publisher.Publish(makeAlert("first", 1))
	c.receiveUntil(subscription, "first")
	require.Equal(t, 1, publisher.CountPending())
}

func TestDeliveredAlertSurvivesItsPublisher(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2)
	publisher := c.StartPublisher("capture-0")
	c.BlockTraffic("capture-0", "record-0", "record-1")
	subscription := c.subscribeAlerts(c.startFeed("gateway-0"), "")
	publisher.Publish(makeAlert("first", 1))
	c.receiveUntil(subscription, "first")
	c.Envs["capture-0"].Close()
	c.WaitUntilListed("first")
}

func TestResumeOnAnotherGatewayDeliversLateAlertsWithoutDuplicates(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2)
	first, second := c.StartPublisher("capture-0"), c.StartPublisher("capture-1")
	original, replacement := c.startFeed("gateway-0"), c.startFeed("gateway-1")
	c.waitUntilFollowing(original)
	c.waitUntilFollowing(replacement)
	subscription, observer := c.subscribeAlerts(original, ""), c.subscribeAlerts(replacement, "")
	now := c.Envs["capture-0"].Clock.Now()
	first.Publish(makeAlert("received", now))
	_, cursor := c.receiveUntil(subscription, "received")
	original.Close()

	second.Publish(makeAlert("late", now.Add(-time.Hour)))
	c.receiveUntil(observer, "received", "late")
	resumed := c.subscribeAlerts(replacement, cursor)
	first.Publish(makeAlert("live", now+1))
	ids, _ := c.receiveUntil(resumed, "late", "live")
	require.Equal(t, []string{"late", "live"}, ids)
}

func TestResumeOnNewGatewayReplaysStoredAlertsOfRemovedSource(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	removed, running := c.StartPublisher("capture-0"), c.StartPublisher("capture-1")
	c.StoreAlerts(removed, "before", 3)
	cursor := c.subscribeAlerts(c.startFeed("gateway-0"), "").GetCursor()
	expected := append(c.StoreAlerts(removed, "removed", 800), c.StoreAlerts(running, "running", 5)...)
	c.Envs["capture-0"].Close()
	c.UpdateNode("capture-0", func(node *cluster.Node) { node.State = cluster.NodeRemoved })
	c.StopStore("record-0")

	// The consumer disconnects again during the replay.
	feed := c.startFeed("gateway-1")
	firstIDs, cursor := c.receiveUntil(c.subscribeAlerts(feed, cursor), expected[0])
	otherIDs, _ := c.receiveUntil(c.subscribeAlerts(feed, cursor), expected[len(firstIDs):]...)
	require.Equal(t, expected, append(firstIDs, otherIDs...))
}

func TestLiveAlertsPassABlockedReplayWithoutAdvancingTheCursor(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2)
	publisher := c.StartPublisher("capture-0")
	cursor := c.subscribeAlerts(c.startFeed("gateway-0"), "").GetCursor()
	missed := c.StoreAlerts(publisher, "missed", 1)
	feed := c.startFeed("gateway-1")
	c.BlockTraffic(feed.env.Name, "record-0", "record-1")
	subscription := c.subscribeAlerts(feed, cursor)
	c.WaitUntil(func() bool { return isConnected(feed, "capture-0") })
	publisher.Publish(makeAlert("live", 1))
	_, liveCursor := c.receiveUntil(subscription, "live")
	require.Equal(t, cursor, liveCursor)
	c.BlockTraffic(feed.env.Name)
	c.receiveUntil(subscription, missed...)
}

func isConnected(feed *Feed, name string) bool {
	feed.mutex.Lock()
	defer feed.mutex.Unlock()
	return feed.getSource(name).connected
}

func TestGatewayPartitionedFromSourceReadsRecordNodes(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	publisher := c.StartPublisher("capture-0")
	feed := c.startFeed("gateway-0")
	c.waitUntilFollowing(feed)
	subscription := c.subscribeAlerts(feed, "")
	c.BlockTraffic(feed.env.Name, "capture-0")
	publisher.Publish(makeAlert("during", 1))
	c.receiveUntil(subscription, "during")

	c.BlockTraffic(feed.env.Name)
	c.waitUntilFollowing(feed)
	publisher.Publish(makeAlert("after", 2))
	ids, _ := c.receiveUntil(subscription, "after")
	require.Equal(t, []string{"after"}, ids)
}

func TestGatewayRelaysForPeerThatReachesNeitherSourceNorStorage(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2)
	publisher := c.StartPublisher("capture-0")
	feed, _ := c.startFeed("gateway-0"), c.startFeed("gateway-1")
	cursor := c.subscribeAlerts(feed, "").GetCursor()
	c.BlockTraffic(feed.env.Name, "capture-0", "record-0", "record-1")
	defer c.BlockTraffic(feed.env.Name)
	c.receiveUntil(c.subscribeAlerts(feed, cursor), c.StoreAlerts(publisher, "relayed", 3)...)
}

// publishUntilDelivered repeats a transient event, which is dropped while no stream is established.
func (c *testCluster) publishUntilDelivered(publisher *publisher.Publisher, subscription *Subscription, id string) {
	c.t.Helper()
	c.WaitUntil(func() bool {
		publisher.Publish(cluster.Event{Type: cluster.EventAnalysis, ID: id})
		deliveries, _ := subscription.Drain(nil)
		return slices.ContainsFunc(deliveries, func(delivery Delivery) bool { return delivery.Event.ID == id })
	})
}

func TestGatewayRelaysTransientEventsUntilDirectStreamReturns(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 0)
	publisher := c.StartPublisher("capture-0")
	feed, peer := c.startFeed("gateway-0"), c.startFeed("gateway-1")
	c.BlockTraffic(feed.env.Name, "capture-0")
	subscription, err := feed.Subscribe(Filter{Types: []cluster.EventType{cluster.EventAnalysis}}, "")
	require.NoError(t, err)
	c.publishUntilDelivered(publisher, subscription, "relayed")

	c.BlockTraffic(feed.env.Name)
	peer.Close()
	c.publishUntilDelivered(publisher, subscription, "direct")
}

func TestRecordNodeRelaysTransientEventsOfSourceThatReachesNoGateway(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2)
	publisher := c.StartPublisher("capture-0")
	c.BlockTraffic("capture-0", "gateway-0", "gateway-1", "record-0")
	defer c.BlockTraffic("capture-0")
	feed, _ := c.startFeed("gateway-0"), c.startFeed("gateway-1")
	subscription, err := feed.Subscribe(Filter{Types: []cluster.EventType{cluster.EventAnalysis}}, "")
	require.NoError(t, err)
	c.publishUntilDelivered(publisher, subscription, "relayed")
}

func TestIsolatedGatewayEndsItsStreams(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2)
	c.StartPublisher("capture-0")
	feed, _ := c.startFeed("gateway-0"), c.startFeed("gateway-1")
	subscription := c.subscribeAlerts(feed, "")
	c.BlockTraffic(feed.env.Name, "capture-0", "record-0", "record-1", "gateway-1")
	defer c.BlockTraffic(feed.env.Name)
	c.WaitUntil(func() bool {
		_, err := subscription.Drain(nil)
		return errors.Is(err, errIsolated)
	})
}

func TestCursorOfIsolatedGatewayDoesNotSkipUnreachableSource(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2)
	unreachable, reachable := c.StartPublisher("capture-0"), c.StartPublisher("capture-1")
	isolated, other := c.startFeed("gateway-0"), c.startFeed("gateway-1")
	c.waitUntilFollowing(isolated)
	subscription := c.subscribeAlerts(isolated, "")
	c.BlockTraffic("gateway-0", "capture-0", "record-0", "record-1", "gateway-1")
	defer c.BlockTraffic("gateway-0")
	missed := c.StoreAlerts(unreachable, "missed", 1)
	time.Sleep(maxSourceLag + 2*eventlog.HeartbeatInterval)
	_, cursor := c.receiveUntil(subscription, c.StoreAlerts(reachable, "received", 1)...)
	c.receiveUntil(c.subscribeAlerts(other, cursor), missed...)
}

func TestAlertFromTwoSourcesIsDeliveredAndListedOnce(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 4)
	owner, standby := c.StartPublisher("capture-0"), c.StartPublisher("capture-1")
	subscription := c.subscribeAlerts(c.startFeed("gateway-0"), "")
	require.NoError(t, owner.Store(t.Context(), makeAlert("shared", 1)))
	require.NoError(t, standby.Store(t.Context(), makeAlert("shared", 2)))
	owner.Publish(makeAlert("owner", 3))
	standby.Publish(makeAlert("standby", 4))
	ids, _ := c.receiveUntil(subscription, "shared", "owner", "standby")
	require.Len(t, ids, 3)
	c.WaitUntilListed("shared", "owner", "standby")
}

func TestMatchingAlertsAreBothDeliveredAndLinked(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2)
	feed := c.startFeed("gateway-0")
	subscription := c.subscribeAlerts(feed, "")
	alerts := []cluster.Event{makeAlert("owner", 100), makeAlert("standby", 101)}
	for index, name := range []string{"capture-0", "capture-1"} {
		alerts[index].Alert.Node, alerts[index].Alert.Onset = name, 90
		c.StartPublisher(name).Publish(alerts[index])
	}
	c.receiveUntil(subscription, "owner", "standby")
	onsetMatchIDs, positionMatchIDs := feed.ListMatches(&alerts[1])
	require.Equal(t, []string{"owner"}, onsetMatchIDs)
	require.Empty(t, positionMatchIDs)
	c.WaitUntilListed("owner", "standby")
}

func TestAlertIsDeliveredAndReplayedAfterClockStepsBack(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2)
	publisher := c.StartPublisher("capture-0")
	feed := c.startFeed("gateway-0")
	c.waitUntilFollowing(feed)
	subscription := c.subscribeAlerts(feed, "")
	cursor := subscription.GetCursor()
	c.Envs["capture-0"].Clock.Adjust(-time.Hour, 0)
	expected := c.StoreAlerts(publisher, "alert", 2)
	c.receiveUntil(subscription, expected...)
	c.receiveUntil(c.subscribeAlerts(c.startFeed("gateway-1"), cursor), expected...)
}

func TestStalledConsumerOverflowsAlone(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 0)
	feed, filter := c.startFeed("gateway-0"), Filter{Types: []cluster.EventType{cluster.EventHealth}}
	stalled, err := feed.Subscribe(filter, "")
	require.NoError(t, err)
	active, err := feed.Subscribe(filter, "")
	require.NoError(t, err)
	for index := range maxQueuedEvents + 1 {
		feed.Broadcast(cluster.Event{Type: cluster.EventHealth, ID: fmt.Sprint(index)})
		c.receiveUntil(&consumer{active}, fmt.Sprint(index))
	}
	_, err = stalled.Drain(nil)
	require.ErrorIs(t, err, eventlog.ErrOverflow)
}

func TestSegmentEventsFlowOnlyWhileSubscribed(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 0)
	publisher := c.StartPublisher("capture-0")
	feed := c.startFeed("gateway-0")
	c.waitUntilFollowing(feed)
	require.False(t, publisher.HasSubscriber(cluster.EventSegment))
	subscription, err := feed.Subscribe(Filter{
		Types: []cluster.EventType{cluster.EventSegment}, Cameras: []string{"selected"},
	}, "")
	require.NoError(t, err)
	c.WaitUntil(func() bool { return publisher.HasSubscriber(cluster.EventSegment) })
	for _, camera := range []string{"other", "selected"} {
		publisher.Publish(cluster.Event{Type: cluster.EventSegment, Camera: camera, ID: camera})
	}
	ids, _ := c.receiveUntil(&consumer{subscription}, "selected")
	require.Equal(t, []string{"selected"}, ids)
	subscription.Close()
	c.WaitUntil(func() bool { return !publisher.HasSubscriber(cluster.EventSegment) })
}

func TestRemovedPublishersLeaveTheCursor(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2)
	expected := c.StoreAlerts(c.StartPublisher("capture-0"), "early", 1)
	feed := c.startFeed("gateway-0")
	c.waitUntilFollowing(feed)
	subscription := c.subscribeAlerts(feed, "")
	firstCursor := subscription.GetCursor()
	expected = append(expected, c.StoreAlerts(c.StartPublisher("capture-1"), "last", 1)...)
	c.receiveUntil(subscription, expected[1])
	c.UpdateNode("capture-1", func(node *cluster.Node) { node.State = cluster.NodeRemoved })
	c.WaitUntil(func() bool {
		feed.mutex.Lock()
		defer feed.mutex.Unlock()
		source := feed.sources["capture-1"]
		source.receivedAt = time.Now().Add(-2 * idlePollDelay)
		parsed, err := parseCursor(feed.encodeCursor())
		return err == nil && source.isRetired && parsed.getPosition("capture-1", 0) == parsed.shared
	})
	c.receiveUntil(c.subscribeAlerts(feed, firstCursor), expected[1])
}
