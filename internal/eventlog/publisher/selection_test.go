package publisher_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog/feed"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
)

func TestEachSelectionOfAGatewayReachesThePublisher(t *testing.T) {
	t.Parallel()
	c := eventlogtest.NewCluster(t, 0)
	source := c.StartPublisher("capture-0")
	gateway := feed.New(c.AddNode(t, "gateway-0", cluster.RoleGateway).GetEventEnvironment(), c)
	t.Cleanup(gateway.Close)
	subscribe := func(cameras ...string) *feed.Subscription {
		filter := feed.Filter{Types: []cluster.EventType{cluster.EventSegment}, Cameras: cameras}
		subscription, err := gateway.Subscribe(filter, "")
		require.NoError(t, err)
		return subscription
	}
	waitUntilSelected := func(cameraCount int) {
		t.Helper()
		c.WaitUntil(func() bool { return slices.Equal(source.ListSelectionSizes(), []int{cameraCount}) })
	}

	subscribe("a")
	waitUntilSelected(1)
	second := subscribe("a", "b")
	waitUntilSelected(2)
	unfiltered := subscribe()
	waitUntilSelected(0)
	unfiltered.Close()
	second.Close()
	waitUntilSelected(1)

	var many []string
	for index := range 2048 { // With "a", this is one more than a gateway selects.
		many = append(many, fmt.Sprint("camera-", index))
	}
	subscribe(many...)
	waitUntilSelected(0)
}
