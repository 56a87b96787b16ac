package gateway

import (
	"encoding/json"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

func TestListByStateRemovesUpdatedAlertsFromTheIndexes(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	// The updates bypass the gateway, as if it had crashed before their removals. Each has the time of another copy.
	storeAlert := func(offset time.Duration, states ...string) string {
		id := f.storeAlert("a", start.Add(offset))
		for _, state := range states {
			data, err := json.Marshal(api.AlertUpdate{AlertID: id, State: state})
			require.NoError(t, err)
			require.NoError(t, f.publisher.Store(t.Context(), cluster.Event{
				Type: cluster.EventAlertUpdate, ID: id + state, Camera: "a", Time: start.Add(offset + time.Second), Data: data,
			}))
		}
		return id
	}
	oldest, acknowledged := storeAlert(-48*time.Hour), storeAlert(-24*time.Hour, api.AlertAcknowledged)
	resolved, newest := storeAlert(-3*time.Second, api.AlertResolved, api.AlertAcknowledged), storeAlert(0)
	expectedIDs := map[string][]string{
		api.AlertOpen: {oldest, newest}, api.AlertAcknowledged: {acknowledged}, api.AlertResolved: {resolved},
		alertUnresolved: {oldest, acknowledged, newest},
	}
	requireLists := func() {
		for state, expected := range expectedIDs {
			for _, limit := range []string{"1", "10"} {
				alerts, err := apiclient.ListAll[api.Alert](t.Context(), f.client, "/alerts",
					url.Values{"state": {state}, "limit": {limit}})
				require.NoError(t, err)
				require.Equal(t, expected, convertSlice(alerts, func(alert api.Alert) string { return alert.ID }), state)
			}
		}
	}
	countEntries := func(index eventlog.StateIndex) int {
		page, err := f.server.events.List(t.Context(), eventlog.ListOptions{Type: cluster.EventAlert, StateIndex: index})
		require.NoError(t, err)
		return len(page.Events)
	}
	waitUntil(t, "the indexes have no updated alert", func() bool {
		requireLists()
		return countEntries(eventlog.OpenAlerts) == 2 && countEntries(eventlog.UnresolvedAlerts) == 3
	})
	requireLists()

	waitUntil(t, "an update through the gateway removes its alert without a list", func() bool {
		_, err := f.client.ResolveAlert(t.Context(), oldest, "")
		require.NoError(t, err)
		return countEntries(eventlog.OpenAlerts) == 1 && countEntries(eventlog.UnresolvedAlerts) == 2
	})
}
