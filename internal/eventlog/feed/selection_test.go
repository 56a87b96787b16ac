package feed

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

// waitUntilSelected waits until feed selects cameraCount cameras.
func (c *testCluster) waitUntilSelected(feed *Feed, cameraCount int) {
	c.t.Helper()
	c.WaitUntil(func() bool {
		feed.mutex.Lock()
		defer feed.mutex.Unlock()
		return len(feed.selection.cameras) == cameraCount
	})
}

func TestPublisherSendsSegmentEventsOfSubscribedCamerasOnly(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 0)
	publisher, feed := c.StartPublisher("capture-0"), c.startFeed("gateway-0")
	subscribe := func(cameras ...string) *Subscription {
		subscription, err := feed.Subscribe(Filter{Types: []cluster.EventType{cluster.EventSegment}, Cameras: cameras}, "")
		require.NoError(t, err)
		return subscription
	}
	waitUntilDelivered := func(subscription *Subscription, camera string) {
		c.WaitUntil(func() bool {
			publisher.Publish(cluster.Event{Type: cluster.EventSegment, Camera: camera})
			deliveries, _ := subscription.Drain(nil)
			return slices.ContainsFunc(deliveries, func(delivery Delivery) bool { return delivery.Event.Camera == camera })
		})
	}

	first := subscribe("a")
	c.waitUntilSelected(feed, 1)
	second := subscribe("a", "b")
	c.waitUntilSelected(feed, 2)
	waitUntilDelivered(second, "b")

	unfiltered := subscribe()
	waitUntilDelivered(unfiltered, "c")
	unfiltered.Close()
	second.Close()
	c.waitUntilSelected(feed, 1)
	waitUntilDelivered(first, "a")

	var many []string
	for index := range maxSelectedCameras {
		many = append(many, fmt.Sprint("camera-", index))
	}
	waitUntilDelivered(subscribe(many...), "camera-7")
	c.waitUntilSelected(feed, 0)
}

func TestPublisherSendsAnalysisEventsThatNameASubscribedCamera(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 0)
	c.setClusterVersion(cluster.FormatVersion2)
	publisher, feed := c.StartPublisher("capture-0"), c.startFeed("gateway-0")
	filter := Filter{Types: []cluster.EventType{cluster.EventAnalysis}, Cameras: []string{"a"}}
	subscription, err := feed.Subscribe(filter, "")
	require.NoError(t, err)
	// In this version a stream starts with all events, so the pair is repeated until only its second event arrives.
	var attemptCount int
	deliveredIDs := map[string]bool{}
	c.WaitUntil(func() bool {
		deliveries, _ := subscription.Drain(nil)
		for _, delivery := range deliveries {
			deliveredIDs[delivery.Event.ID] = true
		}
		for attempt := range attemptCount {
			if deliveredIDs[fmt.Sprint("named-", attempt)] && !deliveredIDs[fmt.Sprint("other-", attempt)] &&
				deliveredIDs[fmt.Sprint("named-", attempt-1)] {
				return true
			}
		}
		publisher.Publish(cluster.Event{
			Type: cluster.EventAnalysis, ID: fmt.Sprint("other-", attemptCount), Cameras: []string{"b"},
		})
		publisher.Publish(cluster.Event{
			Type: cluster.EventAnalysis, ID: fmt.Sprint("named-", attemptCount), Cameras: []string{"b", "a"},
		})
		attemptCount++
		return false
	})
}
