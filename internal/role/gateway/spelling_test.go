package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

func TestUsersAndOutputsCanHaveBothNamesOfACorrectedSite(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	checkSites := func(sites string, expectedStatus int) {
		for path, field := range map[string]string{"/users/ana": `"role":"viewer"`, "/outputs/hook": `"url":"http://127.0.0.1:1/"`} {
			response := f.send(getAdminToken(), http.MethodPut, path, `{`+field+`,"sites":[`+sites+`]}`)
			require.Equal(t, expectedStatus, response.status, "%s %s: %s", path, sites, response.body)
		}
	}
	putCamera := func(site string) {
		f.putCamera("a", site)
		waitUntil(t, "the gateway lists the site", func() bool {
			cameras := f.server.cameras.List()
			return len(cameras) == 1 && cameras[0].Spec.Site == site
		})
	}
	putCamera("central")
	checkSites(`"Central"`, http.StatusUnprocessableEntity)
	checkSites(`"Depot","depot"`, http.StatusUnprocessableEntity)
	checkSites(`"Central","central"`, http.StatusOK)
	putCamera("Central")
	checkSites(`"Central","central"`, http.StatusOK)
	checkSites(`"central"`, http.StatusOK)
	checkSites(`"CENTRAL"`, http.StatusUnprocessableEntity)
}

func TestRemovedCameraCannotBringBackASecondSpelling(t *testing.T) {
	removed := cluster.Camera{ID: "a", RemovedAt: 1, Spec: cluster.CameraSpec{Site: "central"}}
	for site, isAccepted := range map[string]bool{"Central": false, "central": true, "Depot": true} {
		names := cameraNames{cameras: []*cluster.Camera{&removed, {ID: "b", Spec: cluster.CameraSpec{Site: site}}}}
		require.Equal(t, isAccepted, names.checkCamera("a", "central", &removed) == nil, site)
	}
}
