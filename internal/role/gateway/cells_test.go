package gateway

import (
	"cmp"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

func TestAlertsAndUpdatesOfACutReachBothSides(t *testing.T) {
	t.Parallel()
	central := newFixture(t)
	north := central.startCell(t, "north", "east")
	consumer := startConsumer(t, central.client, apiclient.EventOptions{Types: []string{api.EventAlert}})
	earlier := north.storeAlert("north.east", north.getTime())
	delivered, _ := receiveAlert(t, consumer, earlier)
	require.Equal(t, []string{"north", "east"}, []string{delivered.Cell, delivered.Site})
	require.Equal(t, "image of north.east", central.get("/alerts/"+earlier+"/snapshot.jpg").body)

	north.link.Cut()
	central.waitForCell("north", api.CellUnreachable)
	central.waitForProblem("north", "cell_unreachable")
	require.Contains(t, central.get("/alerts?camera=north.east").body, `"incomplete_cells":["north"]`)
	require.NotContains(t, central.send(central.createToken("viewer", "west").Token, http.MethodGet, "/alerts", "").body, "north")
	require.Equal(t, http.StatusServiceUnavailable, central.get("/cameras/north.east").status)
	_, err := central.client.ResolveAlert(t.Context(), earlier, "at the hub")
	require.NoError(t, err)
	_, err = north.client.AcknowledgeAlert(t.Context(), earlier, "in the cell")
	require.NoError(t, err)
	backlog := north.storeAlert("north.east", north.getTime().Add(-time.Hour))

	north.link.Heal()
	delivered, _ = receiveAlert(t, consumer, backlog)
	require.True(t, delivered.Stale)
	for _, side := range []*fixture{central, north.fixture} {
		waitUntil(t, "both updates are stored", func() bool { return len(side.waitForAlert(earlier, api.AlertResolved).Updates) == 2 })
	}
	central.waitForCell("north", api.CellConnected)
	require.NotContains(t, central.get("/alerts").body, "incomplete_cells")
	require.Equal(t, http.StatusNotFound, central.get("/alerts?camera=north.mistyped").status)
	require.Equal(t, http.StatusNoContent, central.send(getAdminToken(), http.MethodDelete, "/cells/north", "").status)
	require.Contains(t, central.get("/alerts?camera=north.east").body, backlog)
}

func TestRestartedHubImportsWhatItMissed(t *testing.T) {
	t.Parallel()
	central := newFixture(t)
	north := newTestCell(t, "north")
	north.putCamera("north.east", "east")
	token := north.createCellToken()
	beforeEnrollment := north.storeAlert("north.east", north.getTime())
	north.advanceClock(2 * api.StaleAge) // The live stream no longer has that alert.
	require.NoError(t, central.addCell("north", token, false))
	central.waitForAlert(beforeEnrollment, api.AlertOpen)

	central.stop()
	missed := north.storeAlert("north.east", north.getTime().Add(-time.Hour))
	north.advanceClock(2 * api.StaleAge)
	central.startGateway(t, "gateway-1").waitForAlert(missed, api.AlertOpen)
}

func TestHubJudgesStaleAlertsOnTheCellsClock(t *testing.T) {
	t.Parallel()
	central := newFixture(t)
	north := central.startCell(t, "north", "east")
	consumer := startConsumer(t, central.client, apiclient.EventOptions{Types: []string{api.EventAlert}})
	for _, step := range []time.Duration{time.Hour, -2 * time.Hour} {
		north.advanceClock(step)
		offset := north.getTime().Sub(central.getTime())
		waitUntil(t, "the offset is measured", func() bool {
			return (central.server.hub.GetCellTime("north").Sub(central.getTime()) - offset).Abs() < time.Second
		})
		for age, isStale := range map[time.Duration]bool{0: false, time.Minute: true} {
			captureTime := north.getTime().Add(-age)
			alert, _ := receiveAlert(t, consumer, north.storeAlert("north.east", captureTime))
			require.Equal(t, isStale, alert.Stale, "offset %s, age %s", offset, age)
			require.True(t, alert.CaptureTime.Equal(captureTime.Std()))
		}
		central.waitForProblem("north", "cell_clock_skew")
	}
}

func TestEnrollmentRefusals(t *testing.T) {
	t.Parallel()
	central, other, north := newFixture(t), newFixtureOf(t, newAuthority(t, "")), newTestCell(t, "north")
	outdated, token := north.createCellToken(), north.createCellToken()
	requireProblem(t, central.addCell("north", outdated, false), http.StatusConflict, "not the latest")
	requireProblem(t, central.addCell("south", token, false), http.StatusUnprocessableEntity, `that of cell "north"`)
	requireProblem(t, central.addCell("north", token[:len(token)-9], false), http.StatusUnprocessableEntity, "not a complete")
	requireProblem(t, north.addCell("north", token, false), http.StatusConflict, "a cell is no hub")
	_, err := central.client.CreateCellToken(t.Context())
	requireProblem(t, err, http.StatusConflict, "is no cell")
	_, err = north.client.PutCamera(t.Context(), "gate", api.CameraSpec{MainURL: cameraURL})
	requireProblem(t, err, http.StatusUnprocessableEntity, `use "north.gate"`)

	for range 2 { // The reply can be lost.
		require.NoError(t, central.addCell("north", token, false))
	}
	requireProblem(t, other.addCell("north", token, false), http.StatusConflict, "at another hub")
	central.waitForCell("north", api.CellConnected)

	for source, target := range map[*fixture]*fixture{central: north.fixture, north.fixture: central} {
		source.putCamera(cmp.Or(source.server.directory.cellName, "own")+".gate", "east")
		consumer := startConsumer(t, source.client, apiclient.EventOptions{Types: []string{api.EventAlert}})
		_, cursor := receiveAlert(t, consumer, source.storeAlert("north.gate", source.getTime()))
		require.Equal(t, http.StatusOK, source.get("/events?cursor="+cursor).status)
		require.Equal(t, http.StatusUnprocessableEntity, target.get("/events?cursor="+cursor).status)
	}

	require.NoError(t, other.addCell("north", north.createCellToken(), false))
	waitUntil(t, "the former hub is told why", func() bool {
		return strings.Contains(central.waitForCell("north", api.CellUnreachable).Message, "has another hub")
	})
	require.Equal(t, http.StatusNoContent, north.send(getAdminToken(), http.MethodDelete, "/cell/hub", "").status)
	other.waitForCell("north", api.CellUnreachable)
}

func TestCellThatWasCreatedAgainNeedsReplace(t *testing.T) {
	t.Parallel()
	central := newFixture(t)
	north, successor := central.startCell(t, "north", "east"), newTestCell(t, "north")
	north.link.Connect(successor.link.Address)
	north.stop()
	waitUntil(t, "the hub says why", func() bool {
		return strings.Contains(central.waitForCell("north", api.CellUnreachable).Message, "cell add --replace")
	})
	token := successor.createCellToken()
	requireProblem(t, central.addCell("north", token, false), http.StatusConflict, "--replace")
	require.NoError(t, central.addCell("north", token, true))
	successor.putCamera("north.east", "east")
	central.waitForAlert(successor.storeAlert("north.east", successor.getTime()), api.AlertOpen)
}

func TestHubCameraAndCellOfOnePrefixExcludeEachOther(t *testing.T) {
	t.Parallel()
	central := newFixture(t)
	central.putCamera("south.gate", "east")
	control := central.server.control
	_, err := control.PutDocument(t.Context(), controlclient.CellKind, "south", []byte{0xa0}, 0)
	require.ErrorContains(t, err, `camera "south.gate" of the hub`)
	central.stop()
	_, err = control.PutDocument(t.Context(), controlclient.CellKind, "north", []byte{0xa0}, 0)
	require.NoError(t, err)
	_, err = control.PutCamera(t.Context(), controlclient.CameraPut{ID: "north.gate"})
	require.ErrorContains(t, err, `cell "north" exclude each other`)
}

func TestHubRefusesEventsOfAnotherCellsCamera(t *testing.T) {
	t.Parallel()
	central := newFixture(t)
	north := central.startCell(t, "north", "east")
	foreign := north.storeAlert("south.east", north.getTime())
	central.waitForAlert(north.storeAlert("north.east", north.getTime()), api.AlertOpen)
	require.Contains(t, central.waitForProblem("north", "cell_event_refused").Message, "south.east")
	require.NotContains(t, central.get("/alerts").body, foreign)
}

func TestAuditEntriesDoNotWaitForTheBacklogRate(t *testing.T) {
	t.Parallel()
	central := newFixture(t, func(config *Config) { config.CellBacklogRate = 0.001 })
	north := central.startCell(t, "north")
	for _, id := range []string{"north.first", "north.second", "north.third"} {
		north.putCamera(id, "east")
	}
	waitUntil(t, "the hub has the last entry", func() bool { return strings.Contains(central.get("/audit").body, "north.third") })
}

func TestHubNamesSmallCellsWithoutBecomingUnhealthy(t *testing.T) {
	t.Parallel()
	central := newFixture(t)
	for _, name := range []string{"north", "south"} {
		central.startCell(t, name)
		require.True(t, central.waitForProblem(name, "cell_needs_third_machine").Notice)
	}
	_, err := central.server.env.Metrics.Gather()
	require.NoError(t, err, "each cell's problem has its own series")
	waitUntil(t, "only failures make the hub unhealthy", func() bool {
		status, err := central.client.GetStatus(t.Context())
		return err == nil && status.Healthy
	})
}

func TestAlertsOfTheLiveStreamUseNoneOfTheBacklogRate(t *testing.T) {
	t.Parallel()
	const alertCount = 30
	central := newFixture(t)
	north := central.startCell(t, "north", "east")
	for range alertCount {
		north.storeAlert("north.east", north.getTime())
	}
	storedAt := central.getTime().Std()
	waitUntil(t, "the durable stream has passed them", func() bool {
		return central.waitForCell("north", api.CellConnected).CompleteUntil.After(storedAt)
	})
	alerts, err := central.client.ListAlerts(t.Context(), "", time.Time{}, time.Time{})
	require.NoError(t, err)
	require.Len(t, alerts, alertCount)
	families, err := central.server.env.Metrics.Gather()
	require.NoError(t, err)
	counts := map[string]float64{}
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == "faircam_hub_events_total" {
				counts[metric.GetLabel()[0].GetValue()] = metric.GetCounter().GetValue()
			}
		}
	}
	require.Less(t, counts["durable"], float64(alertCount), "each was stored a second time: %v", counts)
}
