package gateway

import (
	"context"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

const (
	cachedAlertCount    = 4096
	cachedSnapshotCount = 128
	// An alert is delivered before it is stored, so a new alert's snapshot is retried for this long.
	snapshotStoreTimeout = 3 * time.Second
)

// alertCache holds recent alerts and snapshots. Every console asks for a new alert's snapshot at the
// same moment, and each lookup by ID would otherwise ask the event group. That group can lack an alert that this
// gateway has delivered, because delivery does not wait for storage.
type alertCache struct {
	query         *eventlog.Client
	clock         *clock.Clock
	alerts        *lru.Cache[string, *cluster.Event]
	snapshots     *lru.Cache[string, []byte]
	snapshotReads singleflight.Group
}

func newAlertCache(query *eventlog.Client, clusterClock *clock.Clock) *alertCache {
	cache := &alertCache{query: query, clock: clusterClock}
	cache.alerts, _ = lru.New[string, *cluster.Event](cachedAlertCount) // fails only for a size below 1
	cache.snapshots, _ = lru.New[string, []byte](cachedSnapshotCount)
	return cache
}

func (c *alertCache) addAlert(event *cluster.Event) { c.alerts.Add(event.ID, event) }

func (c *alertCache) getAlert(ctx context.Context, id string) (cluster.Event, error) {
	if event, found := c.alerts.Get(id); found {
		return *event, nil
	}
	ctx, cancel := context.WithTimeout(ctx, defaultRouteTimeout)
	defer cancel()
	event, err := c.query.GetAlert(ctx, id)
	if err == nil {
		c.addAlert(&event)
	}
	return event, err
}

// getSnapshot calls read once for all concurrent callers.
func (c *alertCache) getSnapshot(ctx context.Context, alert cluster.Event,
	read func(context.Context, cluster.Event) ([]byte, error)) ([]byte, error) {
	if snapshot, found := c.snapshots.Get(alert.ID); found {
		return snapshot, nil
	}
	snapshot, err, _ := c.snapshotReads.Do(alert.ID, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), defaultRouteTimeout)
		defer cancel()
		snapshot, err := read(ctx, alert)
		if err == nil {
			c.snapshots.Add(alert.ID, snapshot)
		}
		return snapshot, err
	})
	return snapshot.([]byte), err
}

// readSnapshot asks the nodes that the alert names, and every record node only once those should have the snapshot.
func (c *alertCache) readSnapshot(ctx context.Context, alert cluster.Event) ([]byte, error) {
	snapshot, err := c.query.ReadSnapshot(ctx, &alert, false)
	for err != nil && len(alert.Alert.SnapshotNodes) > 0 &&
		c.clock.Now().Sub(alert.Alert.RaisedAt).Abs() < snapshotStoreTimeout &&
		concurrency.Sleep(ctx, eventlog.RetryInterval) {
		snapshot, err = c.query.ReadSnapshot(ctx, &alert, false)
	}
	if err != nil {
		snapshot, err = c.query.ReadSnapshot(ctx, &alert, true)
	}
	return snapshot, err
}
