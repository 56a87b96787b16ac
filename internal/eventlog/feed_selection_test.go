package eventlog

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

// waitUntilSelected waits until the publisher's only transient stream has cameraCount selected cameras.
func (c *testCluster) waitUntilSelected(publisher *Publisher, cameraCount int) {
	c.t.Helper()
	c.waitUntil(func() bool {
		publisher.mutex.Lock()
		defer publisher.mutex.Unlock()
		for _, filter := range publisher.transientFollowers {
			return len(publisher.transientFollowers) == 1 && len(filter.Cameras) == cameraCount
		}
		return false
	})
}

func TestPublisherSendsSegmentEventsOfSubscribedCamerasOnly(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 0)
	publisher, feed := c.startPublisher("capture-0"), c.startFeed("gateway-0")
	subscribe := func(cameras ...string) *Subscription {
		subscription, err := feed.Subscribe(Filter{Types: []cluster.EventType{cluster.EventSegment}, Cameras: cameras}, "")
		require.NoError(t, err)
		return subscription
	}
	waitUntilDelivered := func(subscription *Subscription, camera string) {
		c.waitUntil(func() bool {
			publisher.Publish(cluster.Event{Type: cluster.EventSegment, Camera: camera})
			deliveries, _ := subscription.Drain(nil)
			return slices.ContainsFunc(deliveries, func(delivery Delivery) bool { return delivery.Event.Camera == camera })
		})
	}

	first := subscribe("a")
	c.waitUntilSelected(publisher, 1)
	second := subscribe("a", "b")
	c.waitUntilSelected(publisher, 2)
	waitUntilDelivered(second, "b")

	unfiltered := subscribe()
	waitUntilDelivered(unfiltered, "c")
	unfiltered.Close()
	second.Close()
	c.waitUntilSelected(publisher, 1)
	waitUntilDelivered(first, "a")

	var many []string
	for index := range maxSelectedCameras {
		many = append(many, fmt.Sprint("camera-", index))
	}
	waitUntilDelivered(subscribe(many...), "camera-7")
	c.waitUntilSelected(publisher, 0)
}

func TestSelectionFiltersOneStreamAndIgnoresOlderVersions(t *testing.T) {
	selected, other := newFollower[cluster.Event](), newFollower[cluster.Event]()
	publisher := &Publisher{transientFollowers: map[*follower[cluster.Event]]*transientFilter{
		selected: {cluster.EventSegment, selectRequest{StreamID: "selected"}}, other: {cluster.EventSegment, selectRequest{}},
	}}
	for _, request := range []selectRequest{
		{"selected", 2, map[string]bool{"a": true}}, {"selected", 1, map[string]bool{"b": true}},
	} {
		_, err := publisher.handleSelect(t.Context(), request)
		require.NoError(t, err)
	}
	_, err := publisher.handleSelect(t.Context(), selectRequest{StreamID: "unknown", Version: 1})
	require.ErrorContains(t, err, "unknown")

	events := []cluster.Event{{Type: cluster.EventSegment, Camera: "a"}, {Type: cluster.EventSegment, Camera: "b"}}
	for _, event := range events {
		publisher.Publish(event)
	}
	require.Equal(t, events[:1], selected.items)
	require.Equal(t, events, other.items)
}
