package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

func TestDrainedAndStoppedSourceHasNoUnknownAlert(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2)
	source, feed := c.StartPublisher("capture-0"), c.startFeed("gateway-0")
	c.waitUntilFollowing(feed)
	source.Close()
	c.Envs["capture-0"].Close()
	c.UpdateNode("capture-0", func(node *cluster.Node) {
		node.State, node.DownSince = cluster.NodeDraining, feed.env.Clock.Now()
	})
	feed.updateSources()
	c.WaitUntil(func() bool { return feed.IsSilent("capture-0") })
	_, silentSource := feed.FindAlert("unknown")
	knownbug.ExpectFailure(t, "unknown-alert-stopped-node", func(t knownbug.T) { require.Empty(t, silentSource) })
}
