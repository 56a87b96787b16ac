package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

func TestAlertIsStaleByItsTimeErrorAndKeepsItsLink(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	event := newAlert("a", f.putCamera("a", "").Add(-2*time.Second))
	event.Alert.TimeError, event.Alert.PossiblySameAs = 9*time.Second, "earlier"
	consumer := startConsumer(t, f.client, apiclient.EventOptions{Types: []string{api.EventAlert}})
	require.NoError(t, f.publisher.Store(t.Context(), event))
	delivered, _ := receiveAlert(t, consumer, event.ID)
	for _, alert := range []api.Alert{delivered, listPages[api.Alert](t, f.client, "/alerts", "")[0]} {
		require.True(t, alert.Stale)
		require.Equal(t, []string{"earlier"}, alert.PossiblySameAs)
	}
}

func TestFormerOwnersAlertInDisarmedZoneIsNotOpen(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.putCamera("a", "")
	_, err := apiclient.Fetch[any](t.Context(), f.client, http.MethodPut, "/cameras/a/zones/0/disarm", nil,
		map[string]int{"duration_seconds": 3600})
	require.NoError(t, err)
	f.storeAlert("a", f.getTime())
	openIDs := listAlertIDs(t, f.client, "state=open")
	knownbug.ExpectFailure(t, "disarmed-alert-listed", func(t knownbug.T) { require.Empty(t, openIDs) })
}
