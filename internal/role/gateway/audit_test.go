package gateway

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
	eventpublisher "github.com/faircam/faircam/internal/eventlog/publisher"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
)

func TestAuditLogHasEachDownloadImportedChangeAndRefusedToken(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "east")
	f.recordFrames("a", newOpaqueFrames(start, 3*time.Second, 100), 25)
	for _, listed := range listPages[api.Segment](t, f.client, "/cameras/a/segments", "") {
		f.get("/cameras/a/segments/" + listed.ID)
		f.get("/alerts/" + f.storeAlert("a", convertTime(listed.Start)) + "/frame.mp4")
	}
	_, err := f.client.PutCameras(t.Context(),
		[]api.CameraInput{{ID: "a", CameraSpec: api.CameraSpec{MainURL: cameraURL, Site: "east"}}})
	require.NoError(t, err)
	f.send("revoked", http.MethodGet, "/holds", "")
	for query, expected := range map[string]int{
		"action=read_segment": 3, "action=view_snapshot_frame": 3, "action=put_cameras&camera=a&site=east": 1,
		"action=list_holds": 1,
	} {
		waitUntil(t, query, func() bool { return len(listPages[api.AuditEntry](t, f.client, "/audit", query)) == expected })
	}
}

func TestChangeIsConfirmedOnlyWithADurableAuditEntry(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	env := f.control.NewEnv(t, "gateway-1", cluster.RoleGateway)
	// Without a record node in its view, this publisher can store nothing.
	publisher := eventpublisher.New(env.GetEventEnvironment(), &eventlogtest.Control{})
	defer publisher.Close()
	services := f.server.dependencies
	services.publisher = publisher
	isolated, err := newServer(env, getDefaults[Config](t), services)
	require.NoError(t, err)
	listener := httptest.NewServer(isolated.router)
	defer listener.Close()
	gateway := &testGateway{t: t, url: listener.URL}
	createToken := func() int {
		return gateway.send(getAdminToken(), http.MethodPost, "/tokens", `{"name":"wall","role":"viewer"}`).status
	}
	require.Equal(t, http.StatusCreated, createToken())
	directory := filepath.Join(env.Config.DataDir, "event-outbox")
	saved, err := os.ReadFile(filepath.Join(directory, "00000000000000000000"))
	require.NoError(t, err)
	require.Contains(t, string(saved), "create_token")
	require.NoError(t, os.Rename(directory, directory+".failed"))
	require.Equal(t, http.StatusServiceUnavailable, createToken())
}

func TestObjectOfAPathWithoutAName(t *testing.T) {
	require.Equal(t, "losses acknowledge", describeObject(api.BasePath+"/losses/acknowledge"))
}
