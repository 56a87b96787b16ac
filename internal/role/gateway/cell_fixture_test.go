package gateway

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/cluster/pki"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/testutil/linktest"
	"github.com/faircam/faircam/internal/testutil/loopbacktest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

// testCell is a fixture whose hub reaches it through link.
type testCell struct {
	*fixture
	name string
	link *linktest.Link
}

// newAuthority returns the secrets of another cluster that accepts getAdminToken.
func newAuthority(t *testing.T, cellName string) *pki.Authority {
	authority, _, err := pki.NewCellAuthority(cellName)
	require.NoError(t, err)
	shared, _ := nodetest.GetAuthority()
	authority.AdminTokenHash = shared.AdminTokenHash
	return authority
}

func newTestCell(t *testing.T, name string) testCell {
	link, address := linktest.Start(t), loopbacktest.ReserveAddress(t)
	link.Connect(address)
	return testCell{name: name, link: link, fixture: newFixtureOf(t, newAuthority(t, name), func(config *Config) {
		config.HubListen, config.HubAdvertise = address, link.Address
	})}
}

func (c testCell) createCellToken() string {
	token, err := c.client.CreateCellToken(c.t.Context())
	require.NoError(c.t, err)
	return token.Token
}

func (g *testGateway) addCell(name, token string, mayReplace bool) error {
	_, err := g.client.AddCell(g.t.Context(), name, api.CellEnrollment{Token: token, Replace: mayReplace})
	return err
}

// startCell enrolls a new cell that has a camera NAME.SITE for each of sites.
func (g *testGateway) startCell(t *testing.T, name string, sites ...string) testCell {
	started := newTestCell(t, name)
	for _, site := range sites {
		started.putCamera(name+"."+site, site)
	}
	require.NoError(t, g.addCell(name, started.createCellToken(), false))
	g.waitForCell(name, api.CellConnected)
	return started
}

func (g *testGateway) waitForCell(name, state string) (found api.Cell) {
	waitUntil(g.t, "cell "+name+" is "+state, func() bool {
		cells, err := g.client.ListCells(g.t.Context())
		require.NoError(g.t, err)
		found = cells[slices.IndexFunc(cells, func(listed api.Cell) bool { return listed.Name == name })]
		incompleteCells := g.server.hub.ListIncompleteCells(auth.Grant{})
		return found.State == state && slices.Contains(incompleteCells, name) == (state != api.CellConnected)
	})
	return found
}

func (g *testGateway) waitForProblem(cellName, kind string) (found api.Health) {
	waitUntil(g.t, "the status has the problem "+kind, func() bool {
		status, err := g.client.GetStatus(g.t.Context())
		require.NoError(g.t, err)
		return slices.ContainsFunc(status.Problems, func(problem api.Health) bool {
			found = problem
			return problem.Cell == cellName && problem.Kind == kind
		})
	})
	return found
}

// waitForAlert waits until the alert is stored with state.
func (g *testGateway) waitForAlert(id, state string) (found api.Alert) {
	waitUntil(g.t, "alert "+id+" is "+state, func() bool {
		alerts, err := apiclient.ListAll[api.Alert](g.t.Context(), g.client, "/alerts", nil)
		require.NoError(g.t, err)
		return slices.ContainsFunc(alerts, func(alert api.Alert) bool {
			found = alert
			return alert.ID == id && alert.State == state
		})
	})
	return found
}

func requireProblem(t *testing.T, err error, status int, text string) {
	t.Helper()
	require.ErrorContains(t, err, text)
	require.Equal(t, status, apiclient.GetStatusCode(err), err)
}
