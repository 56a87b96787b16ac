package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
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
	knownbug.ExpectFailure(t, "segment-events", func(t knownbug.T) { require.Equal(t, "during", deliveries[0].Event.ID) })
}
