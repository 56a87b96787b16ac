package gateway

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// listPages returns all items, and requires that every page but the last is full and that no page is empty.
func listPages[Item any](t *testing.T, client *apiclient.Client, path, query string) []Item {
	t.Helper()
	values, err := url.ParseQuery("limit=2&" + query)
	require.NoError(t, err)
	items := []Item{}
	for {
		page, err := apiclient.Fetch[api.Page[Item]](t.Context(), client, http.MethodGet, path, values, nil)
		require.NoError(t, err, query)
		require.True(t, len(page.Items) > 0 || len(items) == 0, "an empty page of %s", query)
		if items = append(items, page.Items...); page.NextCursor == "" {
			return items
		}
		require.Len(t, page.Items, 2, query)
		values.Set("cursor", page.NextCursor)
	}
}

func listAlertIDs(t *testing.T, client *apiclient.Client, query string) []string {
	t.Helper()
	return convertSlice(listPages[api.Alert](t, client, "/alerts", query),
		func(alert api.Alert) string { return alert.ID })
}

func (f *fixture) storeAlertOfNode(camera, node string, onset clock.Time) string {
	event := newAlert(camera, onset)
	event.Alert.Node, event.Alert.Onset = node, onset
	require.NoError(f.t, f.publisher.Store(f.t.Context(), event))
	return event.ID
}

func TestAlertLinkedByPositionHasItsOwnState(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	first, found := f.storeAlertOfNode("a", "owner", start), newAlert("a", start.Add(2*time.Second))
	found.Alert.Node = "successor"
	require.NoError(t, f.publisher.Store(t.Context(), found))
	acknowledged, err := f.client.AcknowledgeAlert(t.Context(), first, "")
	require.NoError(t, err)
	require.Equal(t, []string{found.ID}, acknowledged.PossiblySameAs)
	require.Empty(t, acknowledged.SameAs, "clients show the alerts in same_as as one")
	require.Empty(t, acknowledged.Updates[0].SameAs)
	require.Equal(t, []string{found.ID}, listAlertIDs(t, f.client, "state=open"))
}

func TestUpdateCoversDirectMatchesOnly(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start, step := f.putCamera("a", ""), 500*time.Millisecond
	consumer := startConsumer(t, f.client, apiclient.EventOptions{Types: []string{api.EventAlert}})
	first := f.storeAlertOfNode("a", "owner", start)
	receiveAlert(t, consumer, first)
	acknowledged, err := f.client.AcknowledgeAlert(t.Context(), first, "on my way")
	require.NoError(t, err)
	// The matches arrive after the acknowledgement. The third alert matches only the second.
	second, third := f.storeAlertOfNode("a", "standby", start.Add(step)),
		f.storeAlertOfNode("a", "owner", start.Add(2*step))
	live, _ := receiveAlert(t, consumer, second)
	require.Contains(t, live.SameAs, first)

	listed := listPages[api.Alert](t, f.client, "/alerts", "")
	require.Equal(t, [][]string{{second}, {first, third}, {second}},
		convertSlice(listed, func(alert api.Alert) []string { return alert.SameAs }))
	require.Equal(t, acknowledged.Updates, listed[1].Updates)
	waitUntil(t, "every member has both the update and the match", func() bool {
		return len(listAlertIDs(t, f.client, "state=acknowledged")) == 2
	})
	require.Equal(t, []string{third}, listAlertIDs(t, f.client, "state=open"))

	// A reopening two matches away does not outrank a later update.
	for _, update := range []func() (api.Alert, error){
		func() (api.Alert, error) { return f.client.ResolveAlert(t.Context(), third, "") },
		func() (api.Alert, error) { return f.client.ReopenAlert(t.Context(), third, "") },
		func() (api.Alert, error) { return f.client.ResolveAlert(t.Context(), first, "") },
	} {
		_, err := update()
		require.NoError(t, err)
	}
	require.Equal(t, []string{first, second}, listAlertIDs(t, f.client, "state=resolved"))
	require.Equal(t, []string{third}, listAlertIDs(t, f.client, "state=unresolved"))
}

func TestRepeatedRequestStoresOneUpdateAndReopeningIsOrdered(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	id := f.storeAlert("a", f.putCamera("a", ""))
	second := f.startGateway(t, "gateway-1")
	second.advanceClock(-time.Hour) // The order does not depend on clocks.
	for index, step := range []struct {
		gateway              *testGateway
		action, body, state  string
		expectedUpdatesCount int
	}{
		{f.testGateway, "reopen", `{}`, api.AlertOpen, 0},
		{f.testGateway, "resolve", `{"idempotency_key":"k1"}`, api.AlertResolved, 1},
		{second, "resolve", `{"idempotency_key":"k1"}`, api.AlertResolved, 1},
		{second, "reopen", `{"idempotency_key":"k2"}`, api.AlertOpen, 2},
		{f.testGateway, "resolve", `{"idempotency_key":"k1"}`, api.AlertOpen, 2},
		{second, "acknowledge", `{"note":"again"}`, api.AlertAcknowledged, 3},
		{f.testGateway, "acknowledge", `{"note":"again"}`, api.AlertAcknowledged, 3},
		{f.testGateway, "reopen", `{"idempotency_key":"k2"}`, api.AlertAcknowledged, 3},
	} {
		response := step.gateway.send(getAdminToken(), http.MethodPost, "/alerts/"+id+"/"+step.action, step.body)
		var alert api.Alert
		require.NoError(t, json.Unmarshal([]byte(response.body), &alert), response.body)
		require.Equal(t, []any{step.state, step.expectedUpdatesCount}, []any{alert.State, len(alert.Updates)}, index)
		require.Equal(t, []string{id}, listAlertIDs(t, f.client, "state="+step.state), index)
	}
}

func TestAuditFiltersFillPagesAndEntriesNameTheirObject(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	var ids []string
	for _, camera := range []string{"a", "b", "c"} {
		for range 3 {
			ids = append(ids, f.storeAlert(camera, f.putCamera(camera, "east")))
		}
		_, err := f.client.AcknowledgeAlert(t.Context(), ids[len(ids)-1], "")
		require.NoError(t, err)
	}
	getObjects := func(query string) []string {
		return convertSlice(listPages[api.AuditEntry](t, f.client, "/audit", query), func(entry api.AuditEntry) string {
			return entry.Object
		})
	}
	require.Equal(t, []string{"alert " + ids[2], "alert " + ids[5], "alert " + ids[8]},
		getObjects("action=acknowledge_alert&site=east"))
	require.Equal(t, []string{"camera b", "camera b", "camera b"}, getObjects("action=put_camera&camera=b"))
	require.Empty(t, getObjects("user=nobody"))
	require.Empty(t, getObjects("start="+f.getTime().Add(time.Hour).String()))

	// A console loads the picture of every new alert. Looking at an old one is logged for its camera.
	for _, camera := range []string{"a", "b", "c"} {
		require.Equal(t, http.StatusOK, f.get("/alerts/"+f.storeAlert(camera, f.getTime())+"/snapshot.jpg").status)
	}
	f.advanceClock(time.Minute)
	require.Equal(t, http.StatusOK, f.get("/alerts/"+ids[8]+"/snapshot.jpg").status)
	waitUntil(t, "the views are logged", func() bool {
		return slices.Contains(getObjects("action=view_snapshot"), "alert "+ids[8])
	})
	require.LessOrEqual(t, len(getObjects("action=view_snapshot")), 2)
}

func TestLinkedAlertsOfTheFirstReleaseShareTheirState(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	delivered, withheld := f.storeAlert("a", start), newAlert("a", start+1)
	withheld.Alert = &cluster.Alert{SameAs: delivered}
	require.NoError(t, f.publisher.Store(t.Context(), withheld))
	_, err := f.client.ResolveAlert(t.Context(), delivered, "")
	require.NoError(t, err)
	require.Equal(t, []string{delivered, withheld.ID}, listAlertIDs(t, f.client, "state=resolved"))
}

func TestDeliveringGatewayAcknowledgesAnAlertThatIsNotStored(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	event, other := newAlert("a", f.putCamera("a", "")), f.startGateway(t, "gateway-1")
	event.Snapshot = nil
	consumer := startConsumer(t, f.client, apiclient.EventOptions{Types: []string{api.EventAlert}})
	f.server.feed.Broadcast(event)
	receiveAlert(t, consumer, event.ID)

	_, err := other.client.AcknowledgeAlert(t.Context(), event.ID, "")
	require.Equal(t, http.StatusNotFound, apiclient.GetStatusCode(err))
	require.ErrorContains(t, err, "is not stored")
	_, err = f.client.AcknowledgeAlert(t.Context(), event.ID, "")
	require.NoError(t, err)
	require.Equal(t, []string{event.ID}, listAlertIDs(t, other.client, "state=acknowledged"))
}

func TestNoteWithReopenCountUndoesNoLaterReopening(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	path := "/alerts/" + f.storeAlert("a", f.putCamera("a", ""))
	sendAction := func(action, note string, query url.Values) api.Alert {
		alert, err := apiclient.Fetch[api.Alert](t.Context(), f.client, http.MethodPost, path+"/"+action, query,
			api.AlertNote{Note: note})
		require.NoError(t, err)
		return alert
	}
	for reopenCount, action := range []string{"resolve", "acknowledge"} {
		query := url.Values{"reopen_count": {strconv.Itoa(reopenCount)}}
		require.NotEqual(t, api.AlertOpen, sendAction(action, "", query).State)
		sendAction("reopen", "", nil)
		alert := sendAction(action, action, query)
		require.Equal(t, api.AlertOpen, alert.State)
		require.Contains(t, convertSlice(alert.Updates, func(update api.AlertUpdate) string { return update.Note }), action)
		require.Equal(t, []string{alert.ID}, listAlertIDs(t, f.client, "state=open"))
	}
}

func TestReopeningAnOpenAlertKeepsItsNote(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	id := f.storeAlert("a", f.putCamera("a", ""))
	alert, err := f.client.ReopenAlert(t.Context(), id, "seen again")
	require.NoError(t, err)
	require.Len(t, alert.Updates, 1)
	require.Equal(t, []any{api.AlertOpen, 0, "seen again"}, []any{alert.State, alert.ReopenCount, alert.Updates[0].Note})
	_, err = f.client.AcknowledgeAlert(t.Context(), id, "")
	require.NoError(t, err)
	require.Equal(t, []string{id}, listAlertIDs(t, f.client, "state="+api.AlertAcknowledged))
}

func TestNoteLeavesAnAlertInEachState(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	id := f.storeAlert("a", f.putCamera("a", "east"))
	_, err := f.client.AnnotateAlert(t.Context(), id, " ")
	requireProblem(t, err, http.StatusUnprocessableEntity, "body.note")
	for _, change := range []func(context.Context, string, string) (api.Alert, error){
		f.client.ReopenAlert, f.client.AcknowledgeAlert, f.client.ResolveFalseAlarm, f.client.ReopenAlert,
	} {
		before, err := change(t.Context(), id, "")
		require.NoError(t, err)
		after, err := f.client.AnnotateAlert(t.Context(), id, "a cleaner")
		require.NoError(t, err)
		require.Len(t, after.Updates, len(before.Updates)+1)
		require.Equal(t, []any{before.State, before.ReopenCount, before.FalseAlarm}, []any{after.State, after.ReopenCount, after.FalseAlarm})
	}
}
