package eventlog

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
)

const (
	testTimeout      = 20 * time.Second
	testPollInterval = 10 * time.Millisecond
)

type testCluster struct {
	eventlogtest.Control
	t      testing.TB
	stores []*Store
	query  *Query
}

func newTestCluster(t testing.TB, storeCount int) *testCluster {
	c := &testCluster{t: t}
	for index := range storeCount {
		c.stores = append(c.stores, c.startStore(fmt.Sprintf("record-%d", index), StoreOptions{}))
	}
	for _, store := range c.stores {
		c.waitUntilRestored(store)
	}
	c.query = NewQuery(c.AddNode(t, "reader", cluster.RoleCapture), c)
	t.Cleanup(c.query.Close)
	return c
}

func (c *testCluster) startStore(name string, options StoreOptions, nodeOptions ...func(*node.Config)) *Store {
	if options.Directory == "" {
		options.Directory = c.t.TempDir() + "/events"
	}
	store, err := OpenStore(c.AddNode(c.t, name, cluster.RoleRecord, nodeOptions...), c, options)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { stopStore(store) })
	return store
}

func stopStore(store *Store) {
	store.env.Close()
	_ = store.Close()
}

func (c *testCluster) waitUntil(condition func() bool) {
	c.t.Helper()
	require.Eventually(c.t, condition, testTimeout, testPollInterval)
}

func (c *testCluster) waitUntilRestored(store *Store) {
	c.waitUntil(func() bool { return !store.restoring.Load() })
}

func (c *testCluster) startPublisher(name string) *Publisher {
	publisher := NewPublisher(c.AddNode(c.t, name, cluster.RoleCapture), c)
	c.t.Cleanup(func() { killPublisher(publisher) })
	return publisher
}

// killPublisher stops a publisher without storing its pending events.
func killPublisher(publisher *Publisher) {
	publisher.cancel()
	publisher.Close()
	publisher.env.Close()
}

func (c *testCluster) startFeed(name string) *Feed {
	env := c.AddNode(c.t, name, cluster.RoleGateway)
	c.t.Cleanup(NewPublisher(env, c).Close)
	feed := NewFeed(env, c)
	c.t.Cleanup(feed.Close)
	return feed
}

// waitUntilFollowing waits until feed has caught up with every source.
func (c *testCluster) waitUntilFollowing(feed *Feed) {
	feed.updateSources()
	start := feed.env.Clock.Now()
	c.waitUntil(func() bool {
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
	for timeout := time.After(testTimeout); len(missing) > 0; {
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

func makeAlert(id string, captureTime clock.Time) cluster.Event {
	return cluster.Event{Type: cluster.EventAlert, ID: id, Camera: "camera-0", Time: captureTime, Alert: &cluster.Alert{}}
}

// storeAlerts stores count alerts with snapshots and returns their IDs in time order.
func (c *testCluster) storeAlerts(publisher *Publisher, prefix string, count int) (ids []string) {
	for index := range count {
		event := makeAlert(fmt.Sprintf("%s-%d", prefix, index), publisher.env.Clock.Now())
		event.Snapshot = []byte(event.ID)
		publisher.Publish(event)
		ids = append(ids, event.ID)
	}
	c.waitUntil(func() bool { return publisher.countPending() == 0 })
	return ids
}

func (c *testCluster) listIDs(t require.TestingT, options ListOptions) (ids []string) {
	for {
		page, err := c.query.List(c.t.Context(), options)
		require.NoError(t, err)
		require.LessOrEqual(t, len(page.Events), options.getLimit())
		for _, event := range page.Events {
			ids = append(ids, event.ID)
		}
		options.After = page.Next
		if page.Next == nil {
			return ids
		}
	}
}

func (c *testCluster) waitUntilListed(expected ...string) {
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		require.Equal(t, expected, c.listIDs(t, ListOptions{Type: cluster.EventAlert}))
	}, testTimeout, testPollInterval)
}

// countCopies returns the number of running stores that hold an alert.
func (c *testCluster) countCopies(id string) (copyCount int) {
	for _, store := range c.stores {
		var response readResponse
		_ = store.database.runOperation(func() (err error) {
			response, err = store.findRecord(getRequest{Type: cluster.EventAlert, ID: id})
			return err
		})
		copyCount += len(response.Records)
	}
	return copyCount
}

func blockTraffic(env *node.Env, names ...string) {
	env.Partition.SetRules(rpc.PartitionRules{BlockFrom: names, BlockTo: names})
}
