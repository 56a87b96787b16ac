package gateway

import (
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
)

// expectedAccess is written independently of the route declarations. Every other GET needs a viewer,
// and every other method an admin of all sites.
var expectedAccess = map[string]string{
	"sign_in":               "public",
	"get_identity_provider": "public",
	"start_single_sign_on":  "public",
	"list_groups":           "admin of all sites",
	"sign_out":              "viewer",
	"change_password":       "viewer",
	"put_layout":            "viewer",
	"create_playback_link":  "viewer",
	"acknowledge_alert":     "operator",
	"resolve_alert":         "operator",
	"annotate_alert":        "operator",
	"reopen_alert":          "operator",
	"create_case_holds":     "operator",
	"create_hold":           "operator",
	"disarm_zone":           "operator",
	"arm_zone":              "operator",
	"get_ptz":               "ptz_operator",
	"steer_camera":          "ptz_operator",
	"tune_substream":        "admin",
	"probe_camera":          "operator",
	"discover_devices":      "admin",
	"probe_spec":            "admin",
	"put_camera":            "admin",
	"import_cameras":        "admin",
	"put_cameras":           "admin",
	"remove_camera":         "admin",
	"release_hold":          "admin",
	"list_audit_entries":    "admin",
	"list_users":            "admin of all sites",
	"get_user":              "admin of all sites",
	"list_outputs":          "admin of all sites",
	"list_output_refusals":  "admin of all sites",
	"list_tokens":           "admin of all sites",
}

var accessLevels = []string{"public", "viewer", "operator", "ptz_operator", "admin", "admin of all sites"}

type documentedOperation struct {
	OperationID string
	Parameters  []struct{ Name string }
	method      string
	path        string
}

func listDocumentedOperations(f *fixture) []documentedOperation {
	var document struct {
		Paths map[string]map[string]documentedOperation
	}
	require.NoError(f.t, json.Unmarshal([]byte(f.get("/openapi.json").body), &document))
	var operations []documentedOperation
	for path, methods := range document.Paths {
		for method, operation := range methods {
			operation.method, operation.path = strings.ToUpper(method), path
			operations = append(operations, operation)
		}
	}
	require.Greater(f.t, len(operations), len(expectedAccess))
	return operations
}

func (o documentedOperation) getExpectedLevel() int {
	if access, found := expectedAccess[o.OperationID]; found {
		return slices.Index(accessLevels, access)
	} else if o.method == http.MethodGet {
		return slices.Index(accessLevels, "viewer")
	}
	return len(accessLevels) - 1
}

func (o documentedOperation) buildPath(camera, alertID string) string {
	path := strings.NewReplacer("{id}", camera, "{alert_id}", alertID).Replace(o.path)
	return regexp.MustCompile(`{\w+}`).ReplaceAllString(path, "0")
}

func TestEveryRouteRefusesMissingTokensWrongRolesAndOtherSites(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	const otherCamera = "west-platform"
	start := f.putCamera(otherCamera, "west")
	f.putCamera("east-platform", "east")
	f.advanceClock(time.Minute)
	f.recordFrames(otherCamera, newOpaqueFrames(start, time.Second, 100), 25)
	otherAlert, ownAlert := f.storeAlert(otherCamera, start), f.storeAlert("east-platform", start)
	_, err := f.client.CreateHold(t.Context(), otherCamera,
		api.HoldRequest{Start: start.Std(), End: start.Add(time.Second).Std()})
	require.NoError(t, err)
	revoked := f.createToken("admin")
	require.NoError(t, f.client.RevokeToken(t.Context(), revoked.ID))
	tokens := map[string]string{}
	for _, role := range accessLevels[1:5] {
		tokens[role] = f.createToken(role, "east").Token
	}
	operatorOfAllSites := f.createToken("operator").Token

	checkOperation := func(operation documentedOperation) {
		name, level, ownPath := operation.OperationID, operation.getExpectedLevel(),
			operation.buildPath("east-platform", ownAlert)
		getStatus := func(token, path string) int { return f.send(token, operation.method, path, "").status }
		if accessLevels[level] == "public" {
			return
		}
		for _, token := range []string{"", "wrong", revoked.Token} {
			assert.Equal(t, http.StatusUnauthorized, getStatus(token, ownPath), "%s with token %q", name, token)
		}
		assert.Equal(t, http.StatusUnauthorized, getStatus("", ownPath+"?signature=wrong"), name)
		assert.Equal(t, level > slices.Index(accessLevels, "operator"),
			getStatus(operatorOfAllSites, ownPath) == http.StatusForbidden, name)
		for role, token := range tokens {
			response := f.send(token, operation.method, ownPath, "")
			assert.NotEqual(t, http.StatusUnauthorized, response.status, "%s as %s", name, role)
			assert.Equal(t, slices.Index(accessLevels, role) < level, response.status == http.StatusForbidden, "%s as %s: %s",
				name, role, response.body)
			assert.NotRegexp(t, `\bwest\b`, response.body, "%s as %s", name, role)
		}
		if otherPath := operation.buildPath(otherCamera, otherAlert); otherPath != ownPath {
			assert.Equal(t, http.StatusForbidden, getStatus(tokens["admin"], otherPath), "%s on another site", name)
		}
		if slices.Contains(operation.Parameters, struct{ Name string }{"camera"}) {
			assert.Equal(t, http.StatusForbidden, getStatus(tokens["admin"], ownPath+"?camera=east-platform,"+otherCamera),
				"%s on another site", name)
		}
		assert.NotContains(t, f.send(tokens["admin"], operation.method, ownPath+"?site=west", "").body, otherCamera, name)
	}
	var checks sync.WaitGroup // Most of the time is that for which live and export routes wait for video.
	for _, operation := range listDocumentedOperations(f) {
		checks.Go(func() { checkOperation(operation) })
	}
	checks.Wait()
}

func TestAdminOfOneSiteCannotMoveCamerasAcrossSites(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.putCamera("theirs", "west")
	results, err := f.newClient(f.createToken("admin", "east").Token).PutCameras(t.Context(), []api.CameraInput{
		{ID: "theirs", CameraSpec: api.CameraSpec{MainURL: cameraURL, Site: "east"}},
		{ID: "given", CameraSpec: api.CameraSpec{MainURL: cameraURL, Site: "west"}},
		{ID: "ours", CameraSpec: api.CameraSpec{MainURL: cameraURL, Site: "east"}},
	})
	require.NoError(t, err)
	require.Equal(t, []any{403, 403, api.OutcomeCreated}, []any{
		results[0].Problem.Status, results[1].Problem.Status, results[2].Outcome,
	})
}

func TestSessionCookie(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	_, err := f.client.PutUser(t.Context(), "Mei", api.UserSpec{Role: "operator", Password: new("long enough")})
	require.NoError(t, err)
	require.NotContains(t, f.get("/users").body, "argon2")
	require.Equal(t, http.StatusUnauthorized,
		f.send("", http.MethodPost, "/session", `{"username":"mei","password":"wrong guess"}`).status)
	second := f.startGateway(t, "gateway-1")

	for _, body := range []string{
		`{"username":"MEI","password":"long enough"}`, fmt.Sprintf(`{"token":%q}`, getAdminToken()),
	} {
		cookie, err := http.ParseSetCookie(f.send("", http.MethodPost, "/session", body).header.Get("Set-Cookie"))
		require.NoError(t, err)
		require.True(t, cookie.HttpOnly && cookie.SameSite == http.SameSiteStrictMode)
		header := http.Header{"Cookie": {cookie.Name + "=" + cookie.Value}}
		for _, crossOrigin := range []http.Header{{"Sec-Fetch-Site": {"same-site"}}, {"Origin": {"http://127.0.0.1:1"}}} {
			require.Equal(t, http.StatusForbidden,
				second.send("", http.MethodDelete, "/session", "", header, crossOrigin).status)
		}
		require.Equal(t, http.StatusOK, second.send("", http.MethodGet, "/session", "", header).status)
		require.Equal(t, http.StatusNoContent, second.send("", http.MethodDelete, "/session", "", header).status)
		waitUntil(t, "the other gateway refuses the session", func() bool {
			return f.send("", http.MethodGet, "/session", "", header).status == http.StatusUnauthorized
		})
	}
	require.NotRegexp(t, "long enough|wrong guess|"+getAdminToken(), f.get("/audit").body)
}

func TestAuditLogRecordsChangesViewsAndRefusals(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("platform", "east")
	f.advanceClock(time.Minute)
	f.recordFrames("platform", newOpaqueFrames(start, 2*time.Second, 100), 25)
	segments, err := f.client.ListSegments(t.Context(), "platform", time.Time{}, time.Time{})
	require.NoError(t, err)
	viewer := f.createToken("viewer").Token
	for _, path := range []string{
		"segments/" + segments[0].ID, "segments/" + segments[1].ID, "segments/" + segments[1].ID, "video.mp4",
	} {
		require.Equal(t, http.StatusOK, f.send(viewer, http.MethodGet, "/cameras/platform/"+path, "").status)
	}
	f.send(viewer, http.MethodDelete, "/cameras/platform", "")

	var entries []api.AuditEntry
	waitUntil(t, "the entries are stored", func() bool {
		entries, err = f.client.ListAuditEntries(t.Context(), time.Time{}, time.Time{})
		return err == nil && len(entries) >= 6
	})
	require.Equal(t, []string{
		"token:bootstrap put_camera platform 200", "token:bootstrap create_token  201",
		"token:viewer read_segment platform 200", "token:viewer read_segment platform 200",
		"token:viewer export_video platform 200", "token:viewer remove_camera platform 403",
	}, convertSlice(entries, func(e api.AuditEntry) string {
		return fmt.Sprintf("%s %s %s %d", e.User, e.Action, e.Camera, e.Status)
	}))
	require.Contains(t, entries[0].Detail, `site="east"`)
	require.Contains(t, entries[4].Detail, start.String())
}

func TestAnotherAdminRevokesTheBootstrapToken(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	require.Equal(t, http.StatusConflict, f.send(getAdminToken(), http.MethodDelete, "/tokens/bootstrap", "").status)
	admin := f.newClient(f.createToken("admin").Token)
	require.NoError(t, admin.RevokeToken(t.Context(), "bootstrap"))
	require.Equal(t, http.StatusUnauthorized, f.get("/status").status)
	tokens, err := admin.ListTokens(t.Context())
	require.NoError(t, err)
	require.Len(t, tokens, 1)
	require.Empty(t, tokens[0].Token)
}
