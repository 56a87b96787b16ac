package gateway

import (
	"net/http"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/role/gateway/cameraspec"
	"github.com/faircam/faircam/internal/role/gateway/federation/hub"
)

func TestHubListsAreCompleteOrNameWhatTheyLack(t *testing.T) {
	t.Parallel()
	central := newFixture(t)
	for _, id := range []string{"a", "north", "north-a", "north_a", "z"} {
		central.putCamera(id, "centre")
	}
	north, branch := central.startCell(t, "north", "east", "shared", "west"), central.startCell(t, "north-b", "shared", "south")
	all := []string{"a", "north", "north-a", "north-b.shared", "north-b.south", "north.east", "north.shared", "north.west", "north_a", "z"}
	listCameras := func(client *apiclient.Client, query string) ([]string, []string, error) {
		values, _ := url.ParseQuery(query)
		list, err := apiclient.MergePages[api.Camera](t.Context(), client, "/cameras", values)
		return convertSlice(list.Items, func(camera api.Camera) string { return camera.ID }), list.UnreachableCells, err
	}
	requireCameras := func(client *apiclient.Client, query string, expected []string, expectedCells ...string) {
		t.Helper()
		for _, limit := range []string{"1", "2", "3", "5", "10"} {
			ids, cells, err := listCameras(client, query+"&limit="+limit)
			require.NoError(t, err)
			require.Equal(t, expected, ids, limit)
			require.Equal(t, expectedCells, cells, limit)
		}
	}
	requireCameras(central.client, "", all)
	requireCameras(central.client, "site=shared", []string{"north-b.shared", "north.shared"})
	requireCameras(central.client, "camera=z,north.west,north.none,north-b.south", []string{"north-b.south", "north.west", "z"})
	_, err := north.client.PutCamera(t.Context(), "north.west", api.CameraSpec{MainURL: cameraURL, Site: "west", Name: "Entrée Sud"})
	require.NoError(t, err)
	require.NoError(t, central.server.hub.RefreshCameras(t.Context(), "north"))
	requireCameras(central.client, "search=SUD+west,entree", []string{"north.west"})
	requireCameras(central.client, "search=north-", []string{"north-a", "north-b.shared", "north-b.south"})
	require.False(t, central.server.hub.MayHaveCamera("north-b", hub.CameraFilter{Search: cameraspec.ParseSearch("entree")}), "it is not asked")
	hold, err := central.client.CreateHold(t.Context(), "north.west",
		api.HoldRequest{Start: north.getTime().Std(), End: north.getTime().Add(time.Second).Std()})
	require.NoError(t, err)
	require.Contains(t, central.get("/holds").body, hold.ID)
	require.NotContains(t, central.get("/holds?camera=north.east,north-b.south,a").body, hold.ID)
	require.Contains(t, central.send(getAdminToken(), http.MethodPut, "/sites/shared", `{"time_zone":"Asia/Jakarta"}`).body, `"camera_count":2`)
	for _, side := range []*fixture{north.fixture, branch.fixture, central} {
		require.Contains(t, side.get("/sites").body, `"name":"shared","time_zone":"Asia/Jakarta"`)
	}
	require.Equal(t, http.StatusNoContent, central.send(getAdminToken(), http.MethodDelete, "/sites/shared", "").status)
	require.NotContains(t, north.get("/sites").body, "Jakarta")
	coverage, err := central.client.GetCoverage(t.Context())
	require.NoError(t, err)
	require.Equal(t, []int{len(all), 5}, []int{coverage.Cameras.Total, len(coverage.Sites)})

	branch.link.Cut()
	central.waitForCell("north-b", api.CellUnreachable)
	for _, path := range []string{"/cameras", "/holds", "/sites", "/losses"} {
		require.Equal(t, http.StatusServiceUnavailable, central.get(path).status, path)
		require.Contains(t, central.get(path+"?partial=true").body, `"unreachable_cells":["north-b"]`, path)
	}
	requireCameras(central.client, "partial=true&search=entree", []string{"north.west"}, "north-b")
	requireCameras(central.client, "partial=true", slices.Concat(all[:3], all[5:]), "north-b")
	requireCameras(central.newClient(central.createToken("viewer", "east").Token), "", []string{"north.east"})
	coverage, err = central.client.GetCoverage(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"north-b"}, coverage.UnreachableCells)
	require.Equal(t, []int{len(all), 2}, []int{coverage.Cameras.Total, coverage.Cameras.Unreachable})
	require.True(t, slices.ContainsFunc(coverage.Groups, func(group api.CoverageGroup) bool {
		return group.Cause == api.CauseCellUnreachable && slices.Equal(group.Cameras, []string{"north-b.south"})
	}))
	north.putCamera("north.loose", "")
	require.NoError(t, central.server.hub.RefreshCameras(t.Context(), "north"))
	requireCameras(central.client, "partial=true&without_site=true", []string{"north.loose"}, "north-b")
}
