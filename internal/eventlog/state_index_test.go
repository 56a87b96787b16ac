package eventlog

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// These tests have one store, so every call waits for it.

func (c *testCluster) listIndexedIDs(index StateIndex, cameras ...string) []string {
	return c.listIDs(c.t, ListOptions{Type: cluster.EventAlert, StateIndex: index, Cameras: cameras})
}

func TestStateIndexesOmitOnlyRemovedAlerts(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1)
	alerts := []record{
		{Event: makeAlert("resolved", 1)}, {Event: makeAlert("acknowledged", 2)}, {Event: makeAlert("open", 3)},
		{Event: makeAlert("other", 4)},
	}
	alerts[3].Event.Camera = "camera-1"
	require.NoError(t, c.stores[0].writeRecords("partner", alerts))
	update := cluster.Event{Type: cluster.EventAlertUpdate, ID: "update", Camera: "camera-0", Time: 1}
	c.query.RemoveFromIndexes(t.Context(), []IndexRemoval{
		{Alert: getKey(&alerts[0].Event), Indexes: stateIndexes, Update: &update},
		{Alert: getKey(&alerts[1].Event), Indexes: []StateIndex{OpenAlerts}},
	})
	require.NoError(t, c.stores[0].writeRecords("partner", alerts)) // a repeated write adds no entry

	require.Equal(t, []string{"open", "other"}, c.listIndexedIDs(OpenAlerts))
	require.Equal(t, []string{"acknowledged", "open"}, c.listIndexedIDs(UnresolvedAlerts, "camera-0"))
	require.Equal(t, []string{"other", "open", "acknowledged"},
		c.listIDs(t, ListOptions{Type: cluster.EventAlert, StateIndex: UnresolvedAlerts, Descending: true, Limit: 1}))
	require.Len(t, c.listIndexedIDs(""), len(alerts))
	require.Equal(t, []string{"update"}, c.listIDs(t, ListOptions{Type: cluster.EventAlertUpdate}))

	require.NoError(t, c.stores[0].expireAll(t.Context(), c.stores[0].env.Clock.Now()))
	for _, table := range []byte{stateTable, timeTable, cameraTable} {
		names, err := c.stores[0].listNames(table)
		require.NoError(t, err)
		require.Empty(t, names, "table %c", table)
	}
}

func TestSupersededAlertStaysHiddenAfterItsReplacementIsResolved(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1)
	alerts := []record{
		{Event: makeAlert("replacement", 1)}, {Event: makeAlert("superseded", 2), SupersededBy: "replacement"},
		{Event: makeAlert("a", 3), SupersededBy: "b"}, {Event: makeAlert("b", 4), SupersededBy: "a"},
		{Event: makeAlert("c", 5), SupersededBy: "lost"},
	}
	require.NoError(t, c.stores[0].writeRecords("partner", alerts))
	c.query.RemoveFromIndexes(t.Context(), []IndexRemoval{
		{Alert: getKey(&alerts[0].Event), Indexes: stateIndexes}, {Alert: getKey(&alerts[2].Event), Indexes: stateIndexes},
	})
	require.Equal(t, []string{"b", "c"}, c.listIndexedIDs(OpenAlerts))
}

func TestWindowsSkipTheEventsBetweenThem(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1)
	var alerts []record
	for index := range 10 {
		alerts = append(alerts, record{Event: makeAlert(fmt.Sprint(index), clock.Time(index))})
	}
	alerts[2].Event.Camera = "camera-1"
	require.NoError(t, c.stores[0].writeRecords("partner", alerts))
	for _, limit := range []int{1, 2, 10} {
		require.Equal(t, []string{"1", "3", "7", "8"}, c.listIDs(t, ListOptions{
			Type: cluster.EventAlert, Cameras: []string{"camera-0"}, Limit: limit,
			Windows: []clock.Interval{{Start: 1, End: 4}, {Start: 7, End: 9}},
		}))
	}
}

func TestFormatVersion1GetsStateIndexes(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1)
	var alerts []record
	for index := range 300 { // long IDs make the upgrade commit more than one batch
		alerts = append(alerts, record{Event: makeAlert(fmt.Sprintf("%0250d", index), clock.Time(index))})
	}
	store := c.stores[0]
	require.NoError(t, store.writeRecords("partner", alerts))
	require.NoError(t, store.database.commitBatch(func(batch *pebble.Batch) error {
		table := databaseKey{stateTable}
		return errors.Join(batch.DeleteRange(table, table.getPrefixEnd(), nil), batch.Set(versionKey, []byte{1}, nil))
	}))
	restartStore := func() {
		stopStore(store)
		store = c.startStore("record-0", store.options)
		c.waitUntilRestored(store)
	}
	restartStore()
	ids := c.listIndexedIDs("")
	require.Len(t, ids, len(alerts))
	require.Equal(t, ids, c.listIndexedIDs(OpenAlerts))
	require.Equal(t, ids, c.listIndexedIDs(UnresolvedAlerts, "camera-0"))

	c.query.RemoveFromIndexes(t.Context(), []IndexRemoval{{Alert: getKey(&alerts[0].Event), Indexes: stateIndexes}})
	restartStore()
	require.Equal(t, ids[1:], c.listIndexedIDs(OpenAlerts), "the upgrade runs once")
}
