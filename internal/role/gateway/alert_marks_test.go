package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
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
