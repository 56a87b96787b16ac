package gateway

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

func (g *testGateway) setEscalationLimit(site string, seconds int) {
	response := g.send(getAdminToken(), http.MethodPut, "/sites/"+site, fmt.Sprintf(`{"escalate_after_seconds":%d}`, seconds))
	require.Equal(g.t, http.StatusOK, response.status, response.body)
}

func receiveEscalation(t *testing.T, consumer testConsumer) api.Escalation {
	escalation, _ := receiveMatch(t, consumer, func(api.Escalation) bool { return true })
	return escalation
}

func TestOpenAlertEscalatesOnceAndThroughAGatewayFailure(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.putCamera("a", "east")
	f.putCamera("b", "west")
	second := f.startGateway(t, "gateway-1")
	f.setEscalationLimit("east", 60)
	consumer := startConsumer(t, second.client, apiclient.EventOptions{Types: []string{api.EventEscalation}})
	now := f.getTime()
	f.storeAlert("b", now)
	handledID, firstID, laterID := f.storeAlert("a", now), f.storeAlert("a", now.Add(10*time.Second)), f.storeAlert("a", now.Add(2*time.Minute))
	_, err := f.client.ResolveFalseAlarm(t.Context(), handledID, "")
	require.NoError(t, err)

	f.advanceClock(71 * time.Second)
	second.advanceClock(71 * time.Second)
	escalation := receiveEscalation(t, consumer)
	require.Equal(t, []any{firstID, "east", now.Add(70 * time.Second)}, []any{escalation.AlertID, escalation.Site, clock.FromStd(escalation.Time)})
	f.stop()
	second.advanceClock(110 * time.Second)
	require.Equal(t, laterID, receiveEscalation(t, consumer).AlertID)

	var summary api.ResponseSummary
	waitUntil(t, "both escalations are stored", func() bool {
		require.NoError(t, json.Unmarshal([]byte(second.get("/reports/response-summary").body), &summary))
		return summary.Sites[0].EscalatedCount == 2
	})
	require.Equal(t, []int{3, 2, 1}, []int{summary.Sites[0].AlertCount, summary.Sites[0].UnhandledCount, summary.Cameras[0].FalseAlarmCount})
	responses, err := apiclient.ListAll[api.ResponseTime](t.Context(), second.client, "/reports/response-times", url.Values{"site": {"east"}})
	require.NoError(t, err)
	require.Equal(t, []any{handledID, "token:bootstrap", (*float64)(nil)}, []any{responses[0].ID, responses[0].FirstActionUser, responses[1].FirstActionSeconds})

	reopened, err := second.client.ReopenAlert(t.Context(), handledID, "")
	require.NoError(t, err)
	require.False(t, reopened.FalseAlarm)
}

func TestEscalationSettingsRefuseBadInputAndKeepTheTimeZone(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.putCamera("a", "east")
	for body, field := range map[string]string{`{}`: "time_zone", `{"escalate_after_seconds":-1}`: "escalate_after_seconds"} {
		response := f.send(getAdminToken(), http.MethodPut, "/sites/east", body)
		require.Equal(t, http.StatusUnprocessableEntity, response.status)
		require.Contains(t, response.body, field)
	}
	f.setEscalationLimit("east", 5)
	require.Contains(t, f.send(getAdminToken(), http.MethodPut, "/sites/east", `{"time_zone":"UTC"}`).body, `"escalate_after_seconds":5`)
	f.setEscalationLimit("east", 0)
	require.JSONEq(t, `{"items":[{"name":"east","time_zone":"UTC","camera_count":1}]}`, f.get("/sites").body)
	response := f.send(getAdminToken(), http.MethodPost, "/alerts/"+f.storeAlert("a", f.getTime())+"/acknowledge", `{"false_alarm":true}`)
	require.Equal(t, http.StatusUnprocessableEntity, response.status)
}

func TestReportsHaveOnlyTheCallersSites(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	admission := f.putCamera("a", "east")
	f.putCamera("b", "west")
	f.storeAlert("b", f.getTime())
	f.advanceClock(time.Minute)
	f.recordFrames("a", append(newOpaqueFrames(admission, 4*time.Second, 10), newOpaqueFrames(admission.Add(7*time.Second), 3*time.Second, 10)...), 25)
	require.NoError(t, f.storeClosedGap(admission.Add(4*time.Second), admission.Add(7*time.Second), cluster.CauseCameraUnreachable))
	token := f.createToken("viewer", "east").Token
	rows, err := apiclient.ListAll[api.Availability](t.Context(), f.newClient(token), "/reports/availability",
		apiclient.BuildRangeQuery(admission.Add(time.Second).Std(), admission.Add(9*time.Second).Std()))
	require.NoError(t, err)
	require.Equal(t, []api.Availability{{Camera: "a", Site: "east", RecordedSeconds: 5, GapSeconds: map[string]float64{"camera_unreachable": 3}}}, rows)
	for _, report := range []string{"availability", "response-times", "response-summary"} {
		require.Contains(t, f.get("/reports/"+report+"?site=west").body, "west")
		response := f.send(token, http.MethodGet, "/reports/"+report+"?site=west", "")
		require.Equal(t, http.StatusOK, response.status)
		require.NotContains(t, response.body, "west")
	}
}

func TestHubReportsAndEscalatesForItsCells(t *testing.T) {
	t.Parallel()
	central := newFixture(t)
	central.putCamera("a", "west")
	north := central.startCell(t, "north", "east")
	rows, err := apiclient.ListAll[api.Availability](t.Context(), central.client, "/reports/availability", url.Values{"limit": {"1"}})
	require.NoError(t, err)
	require.Equal(t, []string{"a ", "north.east north"}, convertSlice(rows, func(row api.Availability) string { return row.Camera + " " + row.Cell }))

	rows, err = apiclient.ListAll[api.Availability](t.Context(), central.client, "/reports/availability", url.Values{"camera": {"north.east"}})
	require.NoError(t, err)
	require.Len(t, rows, 1)

	options := apiclient.EventOptions{Types: []string{api.EventEscalation}}
	consumers := []testConsumer{startConsumer(t, central.client, options), startConsumer(t, north.client, options)}
	central.setEscalationLimit("east", 1)
	id := north.storeAlert("north.east", north.getTime())
	for _, consumer := range consumers {
		require.Equal(t, id, receiveEscalation(t, consumer).AlertID)
	}
}

// BenchmarkAvailability reads a month of 6,000 cameras that each have two gaps a day.
func BenchmarkAvailability(b *testing.B) {
	const day, camerasPerEvent = 24 * time.Hour, 1000
	f := newFixture(b)
	first := clock.FromStd(f.getTime().Std().Truncate(day).Add(-31 * day))
	for eventIndex := range 31 * 6 {
		start := first.Add(time.Duration(eventIndex/6) * day)
		gaps := [][]any{
			{start, start.Add(time.Second), cluster.CauseCaptureFailover, time.Second},
			{start.Add(time.Hour), start.Add(2 * time.Hour), cluster.CauseCameraUnreachable, time.Hour},
		}
		var entries [][]any
		for index := range camerasPerEvent {
			number := eventIndex%6*camerasPerEvent + index
			entries = append(entries, []any{fmt.Sprint("camera-", number), fmt.Sprint("Station ", number/80), start, start.Add(day), gaps})
		}
		data, err := cbor.Marshal(entries)
		require.NoError(b, err)
		require.NoError(b, f.server.publisher.Store(b.Context(), cluster.Event{Type: cluster.EventAvailability, ID: fmt.Sprint(eventIndex), Time: start, Data: data}))
	}
	for b.Loop() {
		rows, err := apiclient.ListAll[api.Availability](b.Context(), f.client, "/reports/availability", url.Values{"limit": {"10000"}})
		require.NoError(b, err)
		require.Len(b, rows, 6000)
		require.InDelta(b, 31*(23*3600-1), rows[0].RecordedSeconds, 0.001)
	}
}

// BenchmarkUnarchivedAvailability reads a day of 6,000 cameras, each with a gap, from the record nodes.
func BenchmarkUnarchivedAvailability(b *testing.B) {
	const cameraCount = 6000
	f := newFixture(b)
	cameras := make([]api.CameraInput, cameraCount)
	for index := range cameras {
		cameras[index] = api.CameraInput{ID: fmt.Sprint("camera-", index), CameraSpec: api.CameraSpec{
			MainURL: cameraURL, Site: fmt.Sprint("Station ", index/80), BitrateMbps: 0.01,
		}}
	}
	results, err := f.client.PutCameras(b.Context(), cameras)
	require.NoError(b, err)
	require.Nil(b, results[cameraCount-1].Problem)
	start := f.getTime()
	var writers errgroup.Group
	writers.SetLimit(64)
	for _, camera := range cameras {
		writers.Go(func() error {
			waitUntil(b, "the camera has an owner", func() bool {
				stored, _ := f.captureView.GetCamera(camera.ID)
				return stored.Owner != ""
			})
			f.recordFrames(camera.ID, slices.Concat(newOpaqueFrames(start, time.Second, 10),
				newOpaqueFrames(start.Add(2*time.Second), time.Second, 10)), 25)
			f.storeGap(camera.ID, start.Add(time.Second), cluster.CauseCameraStalled)
			return nil
		})
	}
	require.NoError(b, writers.Wait())
	for b.Loop() {
		rows, err := apiclient.ListAll[api.Availability](b.Context(), f.client, "/reports/availability", nil)
		require.NoError(b, err)
		require.Len(b, rows, cameraCount)
		require.Equal(b, []float64{2, 1}, []float64{rows[0].RecordedSeconds, rows[0].GapSeconds["camera_stalled"]})
	}
}

// BenchmarkResponseSummary reads a month of 100,000 alerts on 6,000 cameras, each with an operator's update.
func BenchmarkResponseSummary(b *testing.B) {
	const alertCount = 100_000
	f := newFixture(b)
	f.setEscalationLimit("east", 60)
	var writers errgroup.Group
	writers.SetLimit(1000)
	for index := range alertCount {
		alert := newAlert(fmt.Sprint("camera-", index%6000), f.getTime().Add(-time.Duration(index)*25*time.Second))
		alert.Origin = &cluster.EventOrigin{Site: fmt.Sprint("Station ", index%6000/80)}
		update, err := makeUpdateEvent(&alert, alert.Origin.Site, api.AlertUpdate{
			ID: rand.Text(), AlertID: alert.ID, Camera: alert.Camera, State: api.AlertResolved, User: "mei", Time: alert.Time.Add(time.Minute).Std(),
		})
		require.NoError(b, err)
		writers.Go(func() error { return f.server.publisher.Store(b.Context(), update, alert) })
	}
	require.NoError(b, writers.Wait())
	for b.Loop() {
		summary, err := apiclient.Fetch[api.ResponseSummary](b.Context(), f.client, http.MethodGet, "/reports/response-summary", nil, nil)
		require.NoError(b, err)
		require.Equal(b, alertCount, summary.Users[0].AlertCount)
	}
}

func TestEscalationsOutlastTheirLimit(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	id := f.storeAlert("a", f.putCamera("a", "east"))
	response := f.send(getAdminToken(), http.MethodPut, "/sites/East", `{"escalate_after_seconds":60}`)
	require.Contains(t, response.body, `\"east\" is in use`, "a mistyped site would never escalate")
	f.setEscalationLimit("east", 60)
	f.advanceClock(time.Minute)
	isEscalated := func() bool { return strings.Contains(f.get("/alerts/"+id).body, "escalated_at") }
	waitUntil(t, "the alert is escalated", isEscalated)
	f.setEscalationLimit("east", 0)
	require.True(t, isEscalated())
	require.NotContains(t, f.get("/sites").body, "escalate_after_seconds")
}
