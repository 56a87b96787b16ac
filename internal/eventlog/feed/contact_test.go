package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
)

// reportDown does what control does after the heartbeats of capture-0 have ended.
func (c *testCluster) reportDown(feed *Feed, state cluster.NodeState) {
	c.WaitUntil(func() bool { return feed.IsSilent("capture-0") })
	c.UpdateNode("capture-0", func(node *cluster.Node) { node.State, node.DownSince = state, feed.env.Clock.Now() })
	feed.updateSources()
}

func findSilentSource(t *testing.T, feed *Feed) string {
	alert, silentSource := feed.FindAlert(t.Context(), "unknown")
	require.Nil(t, alert)
	return silentSource
}

func TestDrainedAndStoppedSourceHasNoUnknownAlert(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2)
	source := c.StartPublisher("capture-0")
	source.Close()
	c.Envs["capture-0"].Close()
	c.UpdateNode("capture-0", func(node *cluster.Node) { node.State, node.DownSince = cluster.NodeActive, 1 })
	feed := c.startFeed("gateway-0")
	require.Equal(t, "capture-0", findSilentSource(t, feed), "the gateway has forgotten what it received")
	c.reportDown(feed, cluster.NodeDraining)
	require.Empty(t, findSilentSource(t, feed))
}

func TestSourceThatStoppedWithEverythingStoredHasNoUnknownAlert(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2)
	source, feed := c.StartPublisher("capture-0"), c.startFeed("gateway-0")
	c.waitUntilFollowing(feed)
	source.Close()
	c.WaitUntil(func() bool {
		search, _ := feed.handleFindAlert(t.Context(), "unknown")
		return len(search.FinalSources) == 1
	})
	c.Envs["capture-0"].Close()
	c.reportDown(feed, cluster.NodeActive)
	restarted := c.startFeed("gateway-1")
	for _, asked := range []*Feed{feed, restarted} {
		c.WaitUntil(func() bool { return findSilentSource(t, asked) == "" })
	}
}

func TestAlertOfAFailedSourceIsAbsentOnlyIfNoGatewayHasIt(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 0)
	source := c.StartPublisher("capture-0")
	c.BlockTraffic("capture-0", "gateway-0")
	defer c.BlockTraffic("capture-0")
	feed, other := c.startFeed("gateway-0"), c.startFeed("gateway-1")
	require.Equal(t, "capture-0", findSilentSource(t, feed), "it is running")
	c.reportDown(feed, cluster.NodeActive)
	source.Publish(eventlogtest.MakeAlert("unstored", other.env.Clock.Now()))
	c.WaitUntil(func() bool {
		alert, _ := feed.FindAlert(t.Context(), "unstored")
		return alert != nil
	})
	c.WaitUntil(func() bool { return findSilentSource(t, feed) == "" })
	c.BlockTraffic("gateway-1", "gateway-0")
	defer c.BlockTraffic("gateway-1")
	require.Equal(t, "capture-0", findSilentSource(t, feed))
}
