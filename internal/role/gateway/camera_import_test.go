package gateway

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/api/cameracsv"
)

func importFile(t *testing.T, client *apiclient.Client, text string, options cameracsv.ImportOptions) (cameracsv.ImportResult, error) {
	return apiclient.Fetch[cameracsv.ImportResult](t.Context(), client, http.MethodPost, "/camera-imports", nil,
		cameracsv.ImportRequest{File: []byte(text), ImportOptions: options})
}

func TestImportAppliesAFileOnlyWithinTheCallersSites(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	const file = "\uFEFFID;Site;Main URL;Username;Color\r\na;east;rtsp://192.0.2.1/a;admin;red\r\nb;west;rtsp://192.0.2.1/b;;\r\n"
	_, err := importFile(t, f.newClient(f.createToken("operator").Token), file, cameracsv.ImportOptions{})
	requireProblem(t, err, http.StatusForbidden, "requires role admin")
	east := f.newClient(f.createToken("admin", "east").Token)
	_, err = importFile(t, east, "a,b\n", cameracsv.ImportOptions{})
	requireProblem(t, err, http.StatusUnprocessableEntity, "is a header")

	result, err := importFile(t, east, file, cameracsv.ImportOptions{})
	require.NoError(t, err)
	require.False(t, result.Applied)
	require.Equal(t, []string{"Color"}, result.IgnoredColumns)
	require.Len(t, result.Errors, 1)
	require.ErrorContains(t, result.Errors[0], `row 3, column B (site) is "west": use one of the sites`)
	require.Empty(t, f.server.control.ListCameras())

	result, err = importFile(t, east, file, cameracsv.ImportOptions{Partial: true, Password: new("secret")})
	require.NoError(t, err)
	require.Equal(t, []any{true, 1}, []any{result.Applied, result.Created})
	stored, _ := f.server.control.GetCamera("a")
	require.Equal(t, "secret", stored.Spec.Password)
	waitUntil(t, "the audit log has the camera and the summary", func() bool {
		entries := f.get("/audit?action=put_cameras").body
		return strings.Contains(entries, `"camera":"a"`) && strings.Contains(entries, "created: [a]")
	})
}

func TestHubImportsBesideACellThatDoesNotAnswer(t *testing.T) {
	t.Parallel()
	central := newFixture(t)
	north, south := central.startCell(t, "north", "east"), central.startCell(t, "south", "west")
	south.link.Cut()
	central.waitForCell("south", api.CellUnreachable)
	result, err := importFile(t, central.client, "id,name,main_url\nnorth.east,Gate,rtsp://192.0.2.1/c\nnorth.new,,rtsp://192.0.2.1/a\n"+
		"south.west,,rtsp://192.0.2.1/b\n", cameracsv.ImportOptions{Partial: true})
	require.NoError(t, err)
	require.Equal(t, []int{1, 1, 1}, []int{result.Created, result.Updated, len(result.Errors)}, result.Errors)
	require.ErrorContains(t, result.Errors[0], `"south.west": its cell does not answer`)
	updated, err := north.client.GetCamera(t.Context(), "north.east")
	require.NoError(t, err)
	require.Equal(t, []string{"Gate", "east"}, []string{updated.Name, updated.Site})
}
