package gateway

import (
	"bufio"
	"context"
	"net/http"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/base/clock"
)

type testConsumer struct {
	events chan apiclient.Event
	result chan error
}

func startConsumer(t *testing.T, client *apiclient.Client, options apiclient.EventOptions) testConsumer {
	consumer, connected := testConsumer{make(chan apiclient.Event, 1000), make(chan error, 1)}, make(chan struct{}, 1000)
	options.OnConnect, options.IdleTimeout = func() { connected <- struct{}{} }, testTimeout
	go func() {
		consumer.result <- client.StreamEvents(t.Context(), options, func(event apiclient.Event) error {
			consumer.events <- event
			return nil
		})
	}()
	receiveValue(t, connected)
	return consumer
}

func receiveValue[T any](t *testing.T, channel <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(testTimeout):
		t.Fatal("timeout while receiving")
	}
	return value
}

// receiveMatch skips other events, since delivery is at least once. It returns the item and its cursor.
func receiveMatch[T any](t *testing.T, consumer testConsumer, matches func(T) bool) (T, string) {
	t.Helper()
	for {
		event := receiveValue(t, consumer.events)
		item, err := apiclient.DecodeEvent[T](event)
		require.NoError(t, err)
		if matches(item) {
			return item, event.ID
		}
	}
}

func receiveAlert(t *testing.T, consumer testConsumer, id string) (api.Alert, string) {
	t.Helper()
	return receiveMatch(t, consumer, func(alert api.Alert) bool { return alert.ID == id })
}

func TestFeedResumesOnAnotherGatewayAndJudgesStaleAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.putCamera("a", "east")
	second := f.startGateway(t, "gateway-1")
	options := apiclient.EventOptions{Types: []string{api.EventAlert}}
	live := startConsumer(t, f.client, options)
	_, options.LastEventID = receiveAlert(t, live, f.storeAlert("a", f.getTime()))
	alert, _ := receiveAlert(t, live, f.storeAlert("a", f.getTime()))
	require.Equal(t, []any{false, "east", "normal"}, []any{alert.Stale, alert.Site, alert.Priority})
	late, _ := receiveAlert(t, live, f.storeAlert("a", f.getTime().Add(-15*time.Second)))
	require.True(t, late.Stale)

	for _, gateway := range []*testGateway{f.testGateway, second} {
		gateway.advanceClock(api.StaleAge)
		resumed := startConsumer(t, gateway.client, options)
		for pending := []string{alert.ID, late.ID}; len(pending) > 0; {
			replayed, _ := receiveMatch(t, resumed, func(alert api.Alert) bool { return slices.Contains(pending, alert.ID) })
			require.True(t, replayed.Stale)
			pending = slices.DeleteFunc(pending, func(id string) bool { return id == replayed.ID })
		}
		require.NotContains(t, gateway.get("/alerts").body, `"stale":false`)
		gateway.stop()
	}
}

func TestFeedIsLimitedBySiteAndEndsWithItsToken(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.putCamera("ours", "east")
	f.putCamera("theirs", "west")
	token := f.createToken("viewer", "east")
	consumer := startConsumer(t, f.newClient(token.Token), apiclient.EventOptions{})
	f.storeGap("theirs", f.getTime(), "camera_stalled")
	f.storeAlert("theirs", f.getTime())
	id := f.storeAlert("ours", f.getTime())
	checkItem := func(alert api.Alert) bool {
		require.NotEqual(t, "theirs", alert.Camera)
		return alert.ID == id
	}
	receiveMatch(t, consumer, checkItem)
	require.NoError(t, f.client.RevokeToken(t.Context(), token.ID))
	require.Equal(t, 401, apiclient.GetStatusCode(receiveValue(t, consumer.result)))
	for len(consumer.events) > 0 {
		require.NotContains(t, string((<-consumer.events).Data), "theirs")
	}
}

func TestOperatorsShareAlertState(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "east")
	f.putCamera("b", "west")
	ids := []string{f.storeAlert("a", start), f.storeAlert("b", start+1), f.storeAlert("a", start+2)}
	second := f.startGateway(t, "gateway-1")
	consumer := startConsumer(t, second.client, apiclient.EventOptions{Types: []string{api.EventAlertUpdate}})

	_, err := f.client.ResolveAlert(t.Context(), ids[0], "a pigeon\n\ndata: text")
	require.NoError(t, err)
	update, _ := receiveMatch(t, consumer, func(update api.AlertUpdate) bool { return update.AlertID == ids[0] })
	require.Equal(t, "a pigeon\n\ndata: text", update.Note)
	alert, err := second.client.AcknowledgeAlert(t.Context(), ids[0], "")
	require.NoError(t, err)
	require.Equal(t, []any{api.AlertResolved, 2, update}, []any{alert.State, len(alert.Updates), alert.Updates[0]})
	require.Equal(t, "image of a", second.get(alert.SnapshotURL[len(api.BasePath):]).body)

	for query, expected := range map[string][]string{
		"": ids, "order=desc": {ids[2], ids[1], ids[0]}, "state=unresolved": ids[1:], "site=west": ids[1:2], "site=north": {},
		"priority=high": {}, "camera=a&state=open": ids[2:],
		"start=" + (start + 1).String() + "&end=" + (start + 2).String(): ids[1:2],
	} {
		values, err := url.ParseQuery("limit=1&" + query)
		require.NoError(t, err)
		alerts, err := apiclient.ListAll[api.Alert](t.Context(), f.client, "/alerts", values)
		require.NoError(t, err)
		require.Equal(t, expected, convertSlice(alerts, func(alert api.Alert) string { return alert.ID }), query)
	}
}

func TestFilterOnManyCamerasListsEveryMatch(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	batch := newCameraBatch(202)
	batch[0].Priority = "high"
	_, err := f.client.PutCameras(t.Context(), batch)
	require.NoError(t, err)
	var expected []string
	for index := range 30 {
		if index < 5 || index > 25 {
			expected = append(expected, f.storeAlert(batch[index+1].ID, f.getTime()))
		} else {
			f.storeAlert(batch[0].ID, f.getTime())
		}
	}
	alerts, err := apiclient.ListAll[api.Alert](t.Context(), f.client, "/alerts",
		url.Values{"limit": {"2"}, "priority": {"normal"}})
	require.NoError(t, err)
	require.Equal(t, expected, convertSlice(alerts, func(alert api.Alert) string { return alert.ID }))
}

func TestListOfResolvedAlertsSkipsOpenOnes(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	var ids []string
	for offset := range clock.Time(12) {
		ids = append(ids, f.storeAlert("a", start+offset*clock.Time(time.Minute)))
	}
	for _, index := range []int{3, 8} {
		_, err := f.client.ResolveAlert(t.Context(), ids[index], "")
		require.NoError(t, err)
	}
	getID := func(alert api.Alert) string { return alert.ID }
	for order, expected := range map[string][]string{"asc": {ids[3], ids[8]}, "desc": {ids[8], ids[3]}} {
		query := url.Values{"state": {"resolved"}, "order": {order}, "limit": {"1"}}
		first, err := apiclient.Fetch[api.Page[api.Alert]](t.Context(), f.client, http.MethodGet, "/alerts", query, nil)
		require.NoError(t, err)
		require.Equal(t, expected[:1], convertSlice(first.Items, getID))
		alerts, err := apiclient.ListAll[api.Alert](t.Context(), f.client, "/alerts", query)
		require.NoError(t, err)
		require.Equal(t, expected, convertSlice(alerts, getID))
	}
}

func TestFeedReportsChangeOfItsSites(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	putUser := func(sites string) {
		response := f.send(getAdminToken(), http.MethodPut, "/users/ana",
			`{"role":"viewer","password":"long enough","sites":`+sites+`}`)
		require.Equal(t, http.StatusOK, response.status, response.body)
	}
	putUser(`["east","west"]`)
	token, err := f.client.CreateToken(t.Context(), api.TokenRequest{Name: "wall", Role: "viewer", User: "ana"})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	response, err := f.newClient(token.Token).Open(ctx, "/events", url.Values{"state": {"true"}})
	require.NoError(t, err)
	defer response.Body.Close()
	scanner := bufio.NewScanner(response.Body)
	waitForSites := func(sites string) {
		for scanner.Text() != `data: {"complete":true,"role":"viewer","sites":`+sites+`}` {
			require.True(t, scanner.Scan())
		}
	}
	waitForSites(`["east","west"]`)
	putUser(`["east"]`)
	waitForSites(`["east"]`)
}

func TestCameraFilterAppliesToHealthEventsOfSeveralCameras(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	consumer := startConsumer(t, f.client, apiclient.EventOptions{Types: []string{api.EventHealth}, Cameras: []string{"a"}})
	for _, cameras := range [][]string{{"b", "c"}, {"a", "b"}, nil} {
		f.server.eventFeed.broadcastHealth(api.Health{Kind: "test", Cameras: cameras})
	}
	for _, expected := range [][]string{{"a", "b"}, nil} {
		receiveMatch(t, consumer, func(health api.Health) bool {
			if health.Kind == "test" {
				require.Equal(t, expected, health.Cameras)
			}
			return health.Kind == "test"
		})
	}
}
