package feed

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog/publisher"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
)

type testCluster struct {
	*eventlogtest.Cluster
	t testing.TB
}

func newTestCluster(t testing.TB, storeCount int) *testCluster {
	c := &testCluster{eventlogtest.NewCluster(t, storeCount), t}
	c.setClusterVersion(cluster.FormatVersion)
	return c
}

func (c *testCluster) setClusterVersion(version int) {
	c.Update(func(state *eventlogtest.State) { state.Settings.ClusterVersion = version })
}

func (c *testCluster) startFeed(name string) *Feed {
	env := c.AddNode(c.t, name, cluster.RoleGateway)
	c.Envs[name] = env
	c.t.Cleanup(publisher.New(env.GetEventEnvironment(), c).Close)
	feed := New(env.GetEventEnvironment(), c)
	c.t.Cleanup(feed.Close)
	return feed
}

// waitUntilFollowing waits until feed has caught up with every source.
func (c *testCluster) waitUntilFollowing(feed *Feed) {
	feed.updateSources()
	start := feed.env.Clock.Now()
	c.WaitUntil(func() bool {
		feed.mutex.Lock()
		defer feed.mutex.Unlock()
		for _, source := range feed.sources {
			if source.watermark < start {
				return false
			}
		}
		return true
	})
}

// consumer holds a subscription that receiveUntil replaces when its gateway ends it, as a client would.
type consumer struct{ *Subscription }

func (c *testCluster) subscribeAlerts(feed *Feed, cursor string) *consumer {
	subscription, err := feed.Subscribe(Filter{Types: []cluster.EventType{cluster.EventAlert}}, cursor)
	require.NoError(c.t, err)
	return &consumer{subscription}
}

// receiveUntil returns the IDs that subscription delivers until it has delivered all of expected.
func (c *testCluster) receiveUntil(subscription *consumer, expected ...string) (ids []string, cursor string) {
	c.t.Helper()
	missing := map[string]bool{}
	for _, id := range expected {
		missing[id] = true
	}
	for timeout := time.After(eventlogtest.Timeout); len(missing) > 0; {
		select {
		case <-subscription.Ready():
		case <-timeout:
			require.FailNow(c.t, "events not delivered", "%d of %d are missing", len(missing), len(expected))
		}
		deliveries, err := subscription.Drain(nil)
		if errors.Is(err, errIsolated) {
			*subscription = *c.subscribeAlerts(subscription.feed, subscription.GetCursor())
			continue
		}
		require.NoError(c.t, err)
		for _, delivery := range deliveries {
			require.Nil(c.t, delivery.Event.Snapshot)
			ids, cursor = append(ids, delivery.Event.ID), delivery.Cursor
			delete(missing, delivery.Event.ID)
		}
	}
	return ids, cursor
}

var makeAlert = eventlogtest.MakeAlert
