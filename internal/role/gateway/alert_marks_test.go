package gateway

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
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

func (f *fixture) disarmCamera(id string) {
	_, err := apiclient.Fetch[any](f.t.Context(), f.client, http.MethodPut, "/cameras/"+id+"/zones/0/disarm", nil,
		map[string]int{"duration_seconds": 3600})
	require.NoError(f.t, err)
}

func TestFormerOwnersAlertInDisarmedZoneIsNotOpen(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	armedAt := f.putCamera("a", "")
	f.disarmCamera("a")
	earlier := f.storeAlertOfNode("a", "former", armedAt.Add(-time.Second))
	silenced := f.storeAlertOfNode("a", "former", f.getTime())
	waitUntil(t, "the alert is resolved", func() bool { return slices.Contains(listAlertIDs(t, f.client, "state=resolved"), silenced) })
	require.Equal(t, []string{earlier}, listAlertIDs(t, f.client, "state=open"))
}

func TestCutOffOwnersAlertInDisarmedZoneIsNotOpen(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.putCamera("a", "")
	f.putCamera("b", "")
	f.disarmCamera("a")
	f.disarmCamera("b")
	f.storeAlertOfNode("a", "capture-0", f.getTime())
	later := f.storeAlertOfNode("b", "former", f.getTime())
	waitUntil(t, "the later alert is resolved", func() bool { return slices.Contains(listAlertIDs(t, f.client, "state=resolved"), later) })
	openIDs := listAlertIDs(t, f.client, "state=open")
	knownbug.ExpectFailure(t, "disarmed-alert-listed", func(t knownbug.T) { require.Empty(t, openIDs) })
}

// A cut-off owner that misses the whole disarm raises no second alert at the arming.
func TestOutputSendsOwnersAlertInDisarmedZone(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.putCamera("a", "")
	f.disarmCamera("a")
	bodies := make(chan string, 100)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		bodies <- string(body)
	}))
	defer receiver.Close()
	response := f.send(getAdminToken(), http.MethodPut, "/outputs/dispatch", `{"types":["alert"],"url":"`+receiver.URL+`"}`)
	require.Equal(t, http.StatusOK, response.status, response.body)
	expectedID := f.storeAlertOfNode("a", "capture-0", f.getTime())
	waitUntil(t, "the owner's alert is sent", func() bool { return len(bodies) > 0 && strings.Contains(<-bodies, expectedID) })
}
