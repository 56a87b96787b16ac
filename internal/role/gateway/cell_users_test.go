package gateway

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
)

func (g *testGateway) signIn(name string) int {
	return g.send("", http.MethodPost, "/session", fmt.Sprintf(`{"username":%q,"password":"password of %[1]s"}`, name)).status
}

func (g *testGateway) putUser(name string, sites ...string) (api.User, error) {
	return apiclient.Fetch[api.User](g.t.Context(), g.client, http.MethodPut, "/users/"+name, nil,
		api.UserSpec{Role: "operator", Sites: sites, Password: new("password of " + name)})
}

func (g *testGateway) waitForUserSites(cellName string, sites ...string) {
	waitUntil(g.t, "the cell has its users", func() bool {
		listed := g.waitForCell(cellName, api.CellConnected)
		return slices.Equal(listed.UserSites, sites) && !listed.UsersPending
	})
}

func (g *testGateway) allowSite(cellName, site string) {
	require.Equal(g.t, http.StatusNoContent, g.send(getAdminToken(), http.MethodPut, "/cells/"+cellName+"/sites/"+site, "").status)
}

func TestStationStaffSignInDuringACutUntilTheirRevocationArrives(t *testing.T) {
	t.Parallel()
	central := newFixture(t)
	for name, sites := range map[string][]string{"mei": {"east", "far"}, "global": nil, "far": {"far"}, "local": {"east"}} {
		_, err := central.putUser(name, sites...)
		require.NoError(t, err)
	}
	north := newTestCell(t, "north")
	north.putCamera("north.gate", "east")
	_, err := north.putUser("local")
	require.NoError(t, err)
	require.NoError(t, central.addCell("north", north.createCellToken(), false))
	central.allowSite("north", "east")
	central.waitForUserSites("north", "east")
	users, err := north.client.ListUsers(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"local [] false", "mei [east] true"},
		convertSlice(users, func(user api.User) string { return fmt.Sprint(user.Name, " ", user.Sites, user.ManagedByHub) }))
	_, err = north.putUser("mei")
	requireProblem(t, err, http.StatusConflict, "managed by the hub")
	added, err := central.putUser("new", "east")
	require.NoError(t, err)
	require.Empty(t, added.PendingCells)
	require.Equal(t, http.StatusOK, north.signIn("new"))

	north.link.Cut()
	central.waitForCell("north", api.CellUnreachable)
	require.Equal(t, "north", central.send(getAdminToken(), http.MethodDelete, "/users/mei", "").header.Get(api.PendingCellsHeader))
	require.Equal(t, http.StatusUnauthorized, central.signIn("mei"))
	require.Equal(t, http.StatusOK, north.signIn("mei"))
	require.NoError(t, north.client.DeleteUser(t.Context(), "new"))
	require.Contains(t, central.get("/audit").body, `"incomplete_cells":["north"]`)

	north.link.Heal()
	central.waitForUserSites("north", "east")
	require.Equal(t, http.StatusUnauthorized, north.signIn("mei"))
	require.Equal(t, http.StatusOK, north.signIn("new"))
	waitUntil(t, "the hub has the entry of the sign-in during the cut", func() bool {
		return strings.Contains(central.get("/audit?user=mei&action=sign_in").body, `"gateway":"north/gateway-0"`)
	})

	require.Equal(t, http.StatusNoContent, central.send(getAdminToken(), http.MethodDelete, "/cells/north", "").status)
	require.Equal(t, http.StatusUnauthorized, north.signIn("new"))
	require.Equal(t, http.StatusOK, north.signIn("local"))
}

func TestCellGetsOnlyTheUsersOfSitesThatAHubAdminHasAllowed(t *testing.T) {
	t.Parallel()
	central := newFixture(t)
	central.putCamera("own", "centre")
	central.startCell(t, "north", "east")
	central.allowSite("north", "east")
	central.waitForUserSites("north", "east")
	_, err := central.putUser("mei", "east", "centre", "unclaimed")
	require.NoError(t, err)
	south := central.startCell(t, "south", "centre", "east", "unclaimed")
	central.waitForUserSites("south")
	require.Equal(t, http.StatusUnauthorized, south.signIn("mei"))
	central.allowSite("south", "east")
	central.waitForUserSites("south", "east")
	require.Equal(t, http.StatusOK, south.signIn("mei"))
	require.Equal(t, http.StatusNoContent, south.send(getAdminToken(), http.MethodDelete, "/cell/hub", "").status)
	require.Equal(t, http.StatusUnauthorized, south.signIn("mei"))
}
