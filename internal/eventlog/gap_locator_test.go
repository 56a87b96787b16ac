package eventlog

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

const locatedStoreCount = 8

// startLocatingQuery replaces the cluster's query and returns the result of waitUntilAnnounced.
func (c *testCluster) startLocatingQuery() clock.Time {
	c.query = NewLocatingQuery(c.AddNode(c.t, "locating-reader", cluster.RoleControl), c)
	c.t.Cleanup(c.query.Close)
	return c.waitUntilAnnounced()
}

// waitUntilAnnounced returns the time of its call, once every store has announced what it then held.
func (c *testCluster) waitUntilAnnounced() clock.Time {
	locator := c.query.locator
	now := locator.env.Clock.Now()
	c.waitUntil(func() bool {
		locator.mutex.RLock()
		defer locator.mutex.RUnlock()
		return !slices.ContainsFunc(c.stores, func(store *Store) bool {
			return locator.announced[store.env.Config.Name].Time < now
		})
	})
	return now
}

// storeGap writes a gap event, whose ID is its time, to the stores with the given indexes.
func (c *testCluster) storeGap(camera string, eventTime clock.Time, first, second int) {
	records := []record{
		{Event: cluster.Event{Type: cluster.EventGap, ID: fmt.Sprint(int64(eventTime)), Camera: camera, Time: eventTime}},
	}
	require.NoError(c.t, c.stores[first].writeRecords(c.stores[second].env.Config.Name, records))
	require.NoError(c.t, c.stores[second].writeRecords(c.stores[first].env.Config.Name, records))
}

func selectGaps(camera string, start, end clock.Time) ListOptions {
	return ListOptions{Type: cluster.EventGap, Cameras: []string{camera}, Interval: clock.Interval{Start: start, End: end}}
}

func (c *testCluster) listAskedNodes(options ListOptions, now clock.Time) (names []string) {
	for _, member := range c.query.locator.selectNodes(c.ListNodes(cluster.RoleRecord), options, now) {
		names = append(names, member.Name)
	}
	return names
}

func TestGapQueryAsksOnlyTheHolders(t *testing.T) {
	c := newTestCluster(t, locatedStoreCount)
	c.storeGap("a", 100, 0, 1)
	c.storeGap("a", 200, 0, 1)
	c.storeGap("b", 100, 2, 3)
	c.startLocatingQuery()
	c.storeGap("a", 300, 4, 5)
	now := c.waitUntilAnnounced()

	require.Equal(t, []string{"record-0", "record-1"}, c.listAskedNodes(selectGaps("a", 0, 101), now))
	require.Equal(t, []string{"record-0", "record-1", "record-4", "record-5"},
		c.listAskedNodes(selectGaps("a", 200, 0), now))
	require.Equal(t, []string{"record-4", "record-5"}, c.listAskedNodes(selectGaps("a", 201, 0), now))
	require.Len(t, c.listAskedNodes(selectGaps("c", 0, 0), now), 2)
	require.Len(t, c.listAskedNodes(selectGaps("a", 0, 0), clock.MaxTime), locatedStoreCount,
		"old announcements exclude no node")
	require.Equal(t, []string{"100", "200", "300"}, c.listIDs(t, selectGaps("a", 0, 0)))
	require.Empty(t, c.listIDs(t, selectGaps("c", 0, 0)))
}

func TestLocatedGapQuerySurvivesTheLossOfEachHolder(t *testing.T) {
	c := newTestCluster(t, locatedStoreCount)
	c.storeGap("a", 100, 0, 1)
	c.startLocatingQuery()
	for index := range 2 {
		stopStore(c.stores[index])
		require.Equal(t, []string{"100"}, c.listIDs(t, selectGaps("a", 0, 0)))
		c.stores[index] = c.startStore(c.stores[index].env.Config.Name, StoreOptions{}) // with an empty disk
		c.waitUntilRestored(c.stores[index])
		require.ElementsMatch(t, []string{"record-0", "record-1"},
			c.listAskedNodes(selectGaps("a", 0, 0), c.waitUntilAnnounced()))
	}
}

func TestLocatedGapQueryFailsWhenItMayLackAnEvent(t *testing.T) {
	c := newTestCluster(t, locatedStoreCount)
	c.startLocatingQuery()
	readerClock := c.query.locator.env.Clock
	blockTraffic(c.query.locator.env, "record-6", "record-7")
	c.storeGap("a", 100, 6, 7)
	storedAt := readerClock.Now()
	c.waitUntil(func() bool { return readerClock.Now().Sub(storedAt) >= maxAnnouncementAge })
	_, err := c.query.List(t.Context(), selectGaps("a", 0, 0))
	require.ErrorIs(t, err, ErrIncomplete)
}
