package eventlog

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

func TestAlertDoesNotWaitForDisks(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 0)
	for _, name := range []string{"record-0", "record-1"} {
		c.startStore(name, StoreOptions{BeforeSync: func() error { <-t.Context().Done(); return nil }})
	}
	publisher := c.startPublisher("capture-0")
	subscription := c.subscribeAlerts(c.startFeed("gateway-0"), "")
	publisher.Publish(makeAlert("first", 1))
	c.receiveUntil(subscription, "first")
	require.Equal(t, 1, publisher.countPending())
}

func TestDeliveredAlertSurvivesItsPublisher(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2)
	publisher := c.startPublisher("capture-0")
	blockTraffic(publisher.env, "record-0", "record-1")
	subscription := c.subscribeAlerts(c.startFeed("gateway-0"), "")
	publisher.Publish(makeAlert("first", 1))
	c.receiveUntil(subscription, "first")
	killPublisher(publisher)
	c.waitUntilListed("first")
}

func TestResumeOnAnotherGatewayDeliversLateAlertsWithoutDuplicates(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2)
	first, second := c.startPublisher("capture-0"), c.startPublisher("capture-1")
	original, replacement := c.startFeed("gateway-0"), c.startFeed("gateway-1")
	c.waitUntilFollowing(original)
	c.waitUntilFollowing(replacement)
	subscription, witness := c.subscribeAlerts(original, ""), c.subscribeAlerts(replacement, "")
	now := first.env.Clock.Now()
	first.Publish(makeAlert("received", now))
	_, cursor := c.receiveUntil(subscription, "received")
	original.Close()

	second.Publish(makeAlert("late", now.Add(-time.Hour)))
	c.receiveUntil(witness, "received", "late")
	resumed := c.subscribeAlerts(replacement, cursor)
	first.Publish(makeAlert("live", now+1))
	ids, _ := c.receiveUntil(resumed, "late", "live")
	require.Equal(t, []string{"late", "live"}, ids)
}

func TestResumeOnNewGatewayReplaysStoredAlertsOfRemovedSource(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	removed, running := c.startPublisher("capture-0"), c.startPublisher("capture-1")
	c.storeAlerts(removed, "before", 3)
	cursor := c.subscribeAlerts(c.startFeed("gateway-0"), "").GetCursor()
	expected := append(c.storeAlerts(removed, "removed", 3*replayPageSize), c.storeAlerts(running, "running", 5)...)
	killPublisher(removed)
	c.UpdateNode("capture-0", func(node *cluster.Node) { node.State = cluster.NodeRemoved })
	stopStore(c.stores[0])

	// The consumer disconnects again during the replay.
	feed := c.startFeed("gateway-1")
	firstIDs, cursor := c.receiveUntil(c.subscribeAlerts(feed, cursor), expected[0])
	otherIDs, _ := c.receiveUntil(c.subscribeAlerts(feed, cursor), expected[len(firstIDs):]...)
	require.Equal(t, expected, append(firstIDs, otherIDs...))
}

func TestLiveAlertsPassABlockedReplayWithoutAdvancingTheCursor(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2)
	publisher := c.startPublisher("capture-0")
	cursor := c.subscribeAlerts(c.startFeed("gateway-0"), "").GetCursor()
	missed := c.storeAlerts(publisher, "missed", 1)
	feed := c.startFeed("gateway-1")
	blockTraffic(feed.env, "record-0", "record-1")
	subscription := c.subscribeAlerts(feed, cursor)
	c.waitUntil(func() bool { return isConnected(feed, "capture-0") })
	publisher.Publish(makeAlert("live", 1))
	_, liveCursor := c.receiveUntil(subscription, "live")
	require.Equal(t, cursor, liveCursor)
	blockTraffic(feed.env)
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
	publisher := c.startPublisher("capture-0")
	feed := c.startFeed("gateway-0")
	c.waitUntilFollowing(feed)
	subscription := c.subscribeAlerts(feed, "")
	blockTraffic(feed.env, "capture-0")
	publisher.Publish(makeAlert("during", 1))
	c.receiveUntil(subscription, "during")

	blockTraffic(feed.env)
	c.waitUntilFollowing(feed)
	publisher.Publish(makeAlert("after", 2))
	ids, _ := c.receiveUntil(subscription, "after")
	require.Equal(t, []string{"after"}, ids)
}

func TestGatewayRelaysForPeerThatReachesNeitherSourceNorStorage(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2)
	publisher := c.startPublisher("capture-0")
	feed, _ := c.startFeed("gateway-0"), c.startFeed("gateway-1")
	cursor := c.subscribeAlerts(feed, "").GetCursor()
	blockTraffic(feed.env, "capture-0", "record-0", "record-1")
	defer blockTraffic(feed.env)
	c.receiveUntil(c.subscribeAlerts(feed, cursor), c.storeAlerts(publisher, "relayed", 3)...)
}

// publishUntilDelivered repeats a transient event, which is dropped while no stream is established.
func (c *testCluster) publishUntilDelivered(publisher *Publisher, subscription *Subscription, id string) {
	c.t.Helper()
	c.waitUntil(func() bool {
		publisher.Publish(cluster.Event{Type: cluster.EventAnalysis, ID: id})
		deliveries, _ := subscription.Drain(nil)
		return slices.ContainsFunc(deliveries, func(delivery Delivery) bool { return delivery.Event.ID == id })
	})
}

func TestGatewayRelaysTransientEventsUntilDirectStreamReturns(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 0)
	publisher := c.startPublisher("capture-0")
	feed, peer := c.startFeed("gateway-0"), c.startFeed("gateway-1")
	blockTraffic(feed.env, "capture-0")
	subscription, err := feed.Subscribe(Filter{Types: []cluster.EventType{cluster.EventAnalysis}}, "")
	require.NoError(t, err)
	c.publishUntilDelivered(publisher, subscription, "relayed")

	blockTraffic(feed.env)
	peer.Close()
	c.publishUntilDelivered(publisher, subscription, "direct")
}

func TestRecordNodeRelaysTransientEventsOfSourceThatReachesNoGateway(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2)
	publisher := c.startPublisher("capture-0")
	blockTraffic(publisher.env, "gateway-0", "gateway-1", "record-0")
	defer blockTraffic(publisher.env)
	feed, _ := c.startFeed("gateway-0"), c.startFeed("gateway-1")
	subscription, err := feed.Subscribe(Filter{Types: []cluster.EventType{cluster.EventAnalysis}}, "")
	require.NoError(t, err)
	c.publishUntilDelivered(publisher, subscription, "relayed")
}

func TestIsolatedGatewayEndsItsStreams(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2)
	c.startPublisher("capture-0")
	feed, _ := c.startFeed("gateway-0"), c.startFeed("gateway-1")
	subscription := c.subscribeAlerts(feed, "")
	blockTraffic(feed.env, "capture-0", "record-0", "record-1", "gateway-1")
	defer blockTraffic(feed.env)
	c.waitUntil(func() bool {
		_, err := subscription.Drain(nil)
		return errors.Is(err, errIsolated)
	})
}

func TestCursorOfIsolatedGatewayDoesNotSkipUnreachableSource(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2)
	unreachable, reachable := c.startPublisher("capture-0"), c.startPublisher("capture-1")
	isolated, other := c.startFeed("gateway-0"), c.startFeed("gateway-1")
	c.waitUntilFollowing(isolated)
	subscription := c.subscribeAlerts(isolated, "")
	blockTraffic(isolated.env, "capture-0", "record-0", "record-1", "gateway-1")
	defer blockTraffic(isolated.env)
	missed := c.storeAlerts(unreachable, "missed", 1)
	time.Sleep(maxSourceLag + 2*heartbeatInterval)
	_, cursor := c.receiveUntil(subscription, c.storeAlerts(reachable, "received", 1)...)
	c.receiveUntil(c.subscribeAlerts(other, cursor), missed...)
}

func TestAlertFromTwoSourcesIsDeliveredAndListedOnce(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 4)
	owner, standby := c.startPublisher("capture-0"), c.startPublisher("capture-1")
	subscription := c.subscribeAlerts(c.startFeed("gateway-0"), "")
	require.NoError(t, owner.Store(t.Context(), makeAlert("shared", 1)))
	require.NoError(t, standby.Store(t.Context(), makeAlert("shared", 2)))
	owner.Publish(makeAlert("owner", 3))
	standby.Publish(makeAlert("standby", 4))
	ids, _ := c.receiveUntil(subscription, "shared", "owner", "standby")
	require.Len(t, ids, 3)
	c.waitUntilListed("shared", "owner", "standby")
}

func TestSecondIDOfOneIntrusionIsNeitherDeliveredNorListed(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 4)
	successor, formerOwner := c.startPublisher("capture-0"), c.startPublisher("capture-1")
	feed := c.startFeed("gateway-0")
	subscription := c.subscribeAlerts(feed, "")
	cursor := subscription.GetCursor()
	successor.PublishAlert(makeAlert("first", 100), 45)
	c.receiveUntil(subscription, "first")

	otherZone := makeAlert("other zone", 101)
	otherZone.Alert.Zone = 1
	formerOwner.PublishAlert(makeAlert("earlier intrusion", 40), 20)
	formerOwner.PublishAlert(makeAlert("duplicate", 70), 50)
	formerOwner.PublishAlert(otherZone, 81)
	formerOwner.PublishAlert(makeAlert("later intrusion", 130), 110)
	expected := []string{"earlier intrusion", "first", "other zone", "later intrusion"}
	ids, _ := c.receiveUntil(subscription, expected[0], expected[2], expected[3])
	require.Len(t, ids, 3)
	ids, _ = c.receiveUntil(c.subscribeAlerts(feed, cursor), expected...)
	require.ElementsMatch(t, expected, ids)
	c.waitUntil(func() bool { return formerOwner.countPending() == 0 })
	c.waitUntilListed(expected...)
}

func TestAlertsThatSupersedeEachOtherAreBothListed(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1)
	require.NoError(t, c.stores[0].writeRecords("record-1", []record{
		{Event: makeAlert("a", 1), SupersededBy: "b"}, {Event: makeAlert("b", 2), SupersededBy: "a"},
		{Event: makeAlert("c", 3), SupersededBy: "lost"},
	}))
	c.waitUntilListed("a", "b", "c")
}

func TestAlertIsDeliveredAndReplayedAfterClockStepsBack(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2)
	publisher := c.startPublisher("capture-0")
	feed := c.startFeed("gateway-0")
	c.waitUntilFollowing(feed)
	subscription := c.subscribeAlerts(feed, "")
	cursor := subscription.GetCursor()
	publisher.env.Clock.Adjust(-time.Hour, 0)
	expected := c.storeAlerts(publisher, "alert", 2)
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
	require.ErrorIs(t, err, ErrOverflow)
}

func TestSegmentEventsFlowOnlyWhileSubscribed(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 0)
	publisher := c.startPublisher("capture-0")
	feed := c.startFeed("gateway-0")
	c.waitUntilFollowing(feed)
	require.False(t, publisher.HasSubscriber(cluster.EventSegment))
	subscription, err := feed.Subscribe(Filter{
		Types: []cluster.EventType{cluster.EventSegment}, Cameras: []string{"selected"},
	}, "")
	require.NoError(t, err)
	c.waitUntil(func() bool { return publisher.HasSubscriber(cluster.EventSegment) })
	for _, camera := range []string{"other", "selected"} {
		publisher.Publish(cluster.Event{Type: cluster.EventSegment, Camera: camera, ID: camera})
	}
	ids, _ := c.receiveUntil(&consumer{subscription}, "selected")
	require.Equal(t, []string{"selected"}, ids)
	subscription.Close()
	c.waitUntil(func() bool { return !publisher.HasSubscriber(cluster.EventSegment) })
}
