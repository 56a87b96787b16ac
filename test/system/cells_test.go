package system

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/simulation/simulator"
	"github.com/faircam/faircam/internal/testutil/clitest"
	"github.com/faircam/faircam/internal/testutil/linktest"
)

// webhookReceiver notes the IDs of the alerts that it gets.
type webhookReceiver struct{ alertIDs sync.Map }

func (r *webhookReceiver) ServeHTTP(_ http.ResponseWriter, request *http.Request) {
	var message struct{ Data api.Alert }
	if json.NewDecoder(request.Body).Decode(&message) == nil {
		r.alertIDs.Store(message.Data.ID, true)
	}
}

func listAlerts(t *testing.T, target *launcher.Cluster, start time.Time) []api.Alert {
	alerts, err := target.API.ListAlerts(t.Context(), "", start, time.Time{})
	require.NoError(t, err)
	return alerts
}

func waitForNewAlert(t *testing.T, target *launcher.Cluster) api.Alert {
	start := time.Now()
	clitest.WaitUntil(t, "a new alert is stored", func() bool { return len(listAlerts(t, target, start)) > 0 })
	return listAlerts(t, target, start)[0]
}

// During the cut, the cell loses a machine and the hub the gateway that has synchronized it.
func TestCellRecordsAndAlertsThroughACutAndTheHubCatchesUp(t *testing.T) {
	t.Parallel()
	link := linktest.Start(t)
	specs := launcher.NodeCounts{Control: 1, Machines: 3, Gateway: 1}.BuildSpecs()
	specs[len(specs)-1].Args = []string{"--hub-advertise=" + link.Address}
	north, northAdmin := clitest.StartCluster(t, launcher.Options{CellName: "north", Nodes: specs})
	link.Connect(north.GetNode("gateway-0").HubAddress)
	hub, hubAdmin := clitest.StartCluster(t, launcher.Options{Nodes: launcher.NodeCounts{Control: 1, Record: 3, Gateway: 2}.BuildSpecs()})
	receiver := &webhookReceiver{}
	webhook := httptest.NewServer(receiver)
	defer webhook.Close()
	require.NoError(t, hub.API.Call(t.Context(), http.MethodPut, "/outputs/dispatch", nil, api.OutputSpec{URL: webhook.URL}, nil))
	hubAdmin.Run("cell", "add", northAdmin.Run("cell", "token"))
	waitForState := func(state string) {
		clitest.WaitUntil(t, "the cell is "+state, func() bool {
			return clitest.RunJSON[[]api.Cell](hubAdmin, "cell", "list")[0].State == state
		})
	}
	configs := simulator.NewDemoCameras(1)
	configs[0].Behavior.BufferDuration = time.Minute
	cameras, err := simulator.Start(simulator.Options{Seed: 1, ListenAddress: "127.0.0.1:0", Cameras: configs})
	require.NoError(t, err)
	defer cameras.Close()
	source := cameras.ListCameras()[0]
	hubAdmin.Run("camera", "add", "north.gate", "--main-url", source.MainURL, "--sub-url", source.SubURL, "--detector", "synthetic")
	earlier := waitForNewAlert(t, hub)
	require.NotContains(t, hubAdmin.Run("status"), "too_few_machines")

	link.Cut()
	cutAt := time.Now()
	waitForState(api.CellUnreachable)
	require.Contains(t, hubAdmin.RunFailing("camera", "show", "north.gate"), `cell "north" is unreachable`)
	require.Contains(t, hubAdmin.RunFailing("camera", "list"), "--partial")
	hubAdmin.Run("alert", "resolve", earlier.ID)
	hub.GetNode("gateway-0").Kill()
	north.GetNode(clitest.RunJSON[api.Camera](northAdmin, "camera", "show", "north.gate").Owner).Kill()
	during := waitForNewAlert(t, north)
	northAdmin.Run("alert", "ack", during.ID)
	require.False(t, slices.ContainsFunc(listAlerts(t, hub, cutAt), func(alert api.Alert) bool { return alert.ID == during.ID }))

	link.Heal()
	waitForState(api.CellConnected)
	for _, raised := range listAlerts(t, north, time.Time{}) {
		clitest.WaitUntil(t, "the hub's webhook has the alert or one for the same entry", func() bool {
			return slices.ContainsFunc(append(raised.SameAs, raised.ID), func(id string) bool {
				_, isReceived := receiver.alertIDs.Load(id)
				return isReceived
			})
		})
	}
	for _, side := range []*launcher.Cluster{hub, north} {
		clitest.WaitUntil(t, "both sides have both updates", func() bool {
			states := map[string]string{}
			for _, alert := range listAlerts(t, side, time.Time{}) {
				states[alert.ID] = alert.State
			}
			return states[earlier.ID] == api.AlertResolved && states[during.ID] == api.AlertAcknowledged
		})
	}
	require.Equal(t, "north", clitest.RunJSON[api.Status](hubAdmin, "status", "--cell", "north").Cell)

	viewerCount, connectionCount := 8, link.ConnectionCount.Load()
	for range viewerCount {
		video := openURL(t, hub.GetNode("gateway-1").APIURL+api.BasePath+"/cameras/north.gate/live.mp4", hub.AdminToken)
		_, err := io.CopyN(io.Discard, video, 50_000)
		require.NoError(t, err)
	}
	require.Less(t, link.ConnectionCount.Load()-connectionCount, int64(viewerCount/2), "the viewers share no stream")

	playback, err := apiclient.Fetch[api.PlaybackLink](t.Context(), hub.API, http.MethodPost, "/cameras/north.gate/playback-links",
		nil, api.PlaybackLinkRequest{})
	require.NoError(t, err)
	requirePlayable(t, playback.RTSPURL)
}

func TestUpStartsAHubWhoseArchiveOutlivesItsCells(t *testing.T) {
	t.Parallel()
	admin, _, stop := clitest.NewShell(t).StartUp("--cells=2", "--machines=2")
	defer stop()
	clitest.WaitUntil(t, "the hub has an alert of each cell", func() bool {
		cells := map[string]bool{}
		for _, alert := range clitest.RunJSON[[]api.Alert](admin, "alert", "list") {
			cells[alert.Cell] = true
		}
		return cells["cell-0"] && cells["cell-1"]
	})
	require.Equal(t, "cell-1", clitest.RunJSON[api.Camera](admin, "camera", "show", "cell-1.cam-001").Cell)
	require.Len(t, clitest.RunJSON[[]api.Camera](admin, "camera", "list"), 2)
	clitest.WaitUntil(t, "the hub's status has the cells' load", func() bool {
		return clitest.RunJSON[api.Status](admin, "status").IngestMbps > 0
	})
	admin.Run("export", "cell-1.cam-001", "--start", "1m", "--output", "export.mp4")
	require.Contains(t, admin.RunFailing("verify", "export.mp4"), "--cell NAME")
	admin.Run("verify", "export.mp4", "--cell", "cell-1")

	// The first archive is stopped in its download, which must leave no file that fails to verify.
	admin.Run("hold", "add", "cell-1.cam-001", "--start", "20s", "--end", "now")
	time.Sleep(time.Second) // The hold's last whole second must have ended.
	archive := []string{"archive", "--directory", "archive", "--once", "--alert-priority", "normal", "--alert-margin", "1s"}
	listFiles := func(pattern string) []string {
		paths, _ := filepath.Glob(admin.GetPath("archive/" + pattern)) // The patterns are valid.
		return paths
	}
	stopArchive := admin.Start("archive.log", "archive", "--directory", "archive", "--cell-mbps", "0.01")
	clitest.WaitUntil(t, "a download runs", func() bool { return len(listFiles("_downloads/*")) > 0 })
	stopArchive()
	clitest.WaitUntil(t, "both cells have files", func() bool {
		_, _, err := admin.Try(archive...) // It fails while the newest video is not acknowledged.
		return err == nil && len(listFiles("cell-0.*/*.zip")) > 0 && len(listFiles("cell-1.*/*.zip")) > 0
	})
	stop()
	for _, cell := range []string{"cell-0", "cell-1"} {
		for _, path := range listFiles(cell + ".*/*.zip") {
			admin.Run("verify", path, "--key", listFiles("_keys/" + cell + "-*")[0])
		}
	}
}
