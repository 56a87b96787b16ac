package eventlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

func TestAlertDeliveredBeforeAGatewayRestartStaysListed(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2)
	owner, successor := c.startPublisher("capture-0"), c.startPublisher("capture-1")
	stopped := c.startFeed("gateway-0")
	c.waitUntilFollowing(stopped)
	subscription := c.subscribeAlerts(stopped, "")
	owner.PublishAlert(makeAlert("first", 100), 80)
	c.receiveUntil(subscription, "first")
	c.waitUntil(func() bool { return owner.countPending() == 0 })
	stopped.Close()

	started := c.startFeed("gateway-1")
	c.query.SetFeed(started)
	subscription = c.subscribeAlerts(started, "")
	successor.PublishAlert(makeAlert("second", 150), 95)
	c.receiveUntil(subscription, "second")
	c.waitUntil(func() bool { return successor.countPending() == 0 })
	require.Equal(t, []string{"first", "second"}, c.listIDs(t, ListOptions{Type: cluster.EventAlert}))
}
