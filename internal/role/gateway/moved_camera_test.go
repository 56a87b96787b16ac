package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clitest"
)

func TestFeedResumesAfterOneOfItsCamerasHasLeftTheSite(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.putCamera("a", "east")
	f.putCamera("b", "east")
	f.putCamera("foreign", "west")
	token := f.createToken("viewer", "east").Token
	options := apiclient.EventOptions{Types: []string{api.EventAlert}, Cameras: []string{"a", "b"}}
	live := startConsumer(t, f.newClient(token), options)
	_, options.LastEventID = receiveAlert(t, live, f.storeAlert("b", f.getTime()))
	f.putCamera("a", "west")
	f.advanceClock(time.Second)
	hiddenID, expectedID := f.storeAlert("a", f.getTime()), f.storeAlert("b", f.getTime())

	receiveMatch(t, startConsumer(t, f.newClient(token), options), func(alert api.Alert) bool {
		require.NotEqual(t, hiddenID, alert.ID)
		return alert.ID == expectedID
	})
	for _, query := range []string{"camera=a,b", "camera=foreign&cursor=" + options.LastEventID} {
		require.Equal(t, http.StatusForbidden, f.send(token, http.MethodGet, "/events?"+query, "").status, query)
	}
}

func TestExportAcrossAMoveIsInTheAuditLogOfBothSites(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	admittedAt, _ := f.moveCamera()
	f.recordFrames("a", newOpaqueFrames(admittedAt, 2*time.Second, 100), 25)
	f.advanceClock(time.Minute)
	require.Equal(t, http.StatusOK, f.get("/cameras/a/evidence.zip").status)
	for _, site := range []string{"east", "west"} {
		client := f.newClient(f.createToken("admin", site).Token)
		clitest.WaitUntil(t, site+" has one entry", func() bool {
			return len(listPages[api.AuditEntry](t, client, "/audit", "action=export_evidence_zip")) == 1
		})
	}
}

func TestReleaseOfAHoldAcrossAMoveIsInTheAuditLogOfBothSites(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	admittedAt, _ := f.moveCamera()
	hold := cluster.Hold{ID: "hold", Interval: clock.Interval{Start: admittedAt, End: f.getTime().Add(time.Minute)}}
	require.NoError(t, f.server.control.PutHold(t.Context(), "a", hold))
	require.NoError(t, f.client.ReleaseHold(t.Context(), "a", hold.ID))
	for _, site := range []string{"east", "west"} {
		client := f.newClient(f.createToken("admin", site).Token)
		clitest.WaitUntil(t, site+" has one entry", func() bool {
			return len(listPages[api.AuditEntry](t, client, "/audit", "action=release_hold")) == 1
		})
	}
}

func TestFormerSiteListsAMovedCameraAsItWas(t *testing.T) {
	t.Parallel()
	central := newFixture(t)
	north := central.startCell(t, "north", "east", "south")
	for _, spec := range []api.CameraSpec{{Site: "east", Name: "Platform 1"}, {Site: "west", Name: "Cash room"}} {
		spec.MainURL = cameraURL
		_, err := central.client.PutCamera(t.Context(), "north.east", spec)
		require.NoError(t, err)
	}
	require.NoError(t, central.server.hub.RefreshCameras(t.Context(), "north"))
	for _, gateway := range []*testGateway{north.testGateway, central.testGateway} {
		listCameras := func(site, query string) string {
			return gateway.send(gateway.createToken("viewer", site).Token, http.MethodGet, "/cameras?"+query, "").body
		}
		listed := listCameras("east", "include_removed=true&site=east")
		require.Regexp(t, `"id":"north.east".*"name":"Platform 1","site":"east".*"state":"removed","cause":"site_changed"`, listed)
		require.NotRegexp(t, `\bwest|Cash|rtsp:|capture-`, listed)
		require.NotContains(t, listCameras("east", "")+listCameras("south", "include_removed=true"), "north.east")
	}
}
