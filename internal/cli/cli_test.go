package cli_test

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/testutil/clitest"
)

const camera = clitest.FirstCamera

func TestCameraAlertAndDrainCommands(t *testing.T) {
	t.Parallel()
	started, admin := clitest.StartCluster(t, launcher.Options{})
	admin.Start("watch.log", "alert", "watch")
	clitest.WaitUntil(t, "watch is connected", func() bool {
		return strings.Contains(admin.ReadFile("watch.log"), "Connected")
	})
	simulated := admin.AddCameras("Harbor")[0]
	updated := clitest.RunJSON[api.Camera](admin, "camera", "set", camera, "--name", "Gate\x1b[2J\n1")
	require.Equal(t, []string{"Harbor", simulated.SubURL, "synthetic"},
		[]string{updated.Site, updated.SubURL, updated.Detector})
	admin.WaitForVideo(time.Second)
	require.Regexp(t, camera+` +Harbor +recording .*Gate\\x1b\[2J\\n1`, admin.Run("camera", "list"))
	require.Empty(t, clitest.RunJSON[[]api.Camera](admin, "camera", "list", "--site", "Central"))
	require.Regexp(t, `(?s)STAGE +QUEUED.*\ndetect +\d`, admin.Run("camera", "show", camera))
	require.Regexp(t, `main .* ok: H.264 \d+x\d+`, admin.Run("camera", "probe", camera))
	output, _, err := admin.Try("camera", "probe", simulated.MainURL+"-misspelled")
	require.Error(t, err)
	require.Contains(t, output, "unsupported_stream")

	var alerts []api.Alert
	clitest.WaitUntil(t, "list and watch show an alert", func() bool {
		alerts = clitest.RunJSON[[]api.Alert](admin, "alert", "list", "--site", "Harbor")
		return len(alerts) > 0 && strings.Contains(admin.ReadFile("watch.log"), alerts[0].ID)
	})
	require.Contains(t, admin.Run("alert", "ack", alerts[0].ID), "is acknowledged")
	admin.Run("alert", "resolve", alerts[0].ID, "--note", "cleaner")
	require.Equal(t, "cleaner", clitest.RunJSON[[]api.Alert](admin, "alerts", "--state", "resolved")[0].Updates[1].Note)
	disarmed := clitest.RunJSON[[]api.DisarmedZone](admin, "camera", "disarm", camera, "--for", "30m")
	require.WithinDuration(t, time.Now().Add(30*time.Minute), disarmed[0].Until, time.Minute)
	require.Empty(t, clitest.RunJSON[[]api.DisarmedZone](admin, "camera", "arm", camera))

	owner := clitest.RunJSON[api.Camera](admin, "camera", "show", camera).Owner
	admin.Run("drain", owner, "--timeout", "1m")
	started.GetNode(owner).Kill()
	admin.WaitForVideo(time.Second)
	require.Equal(t, "active", clitest.RunJSON[[]api.Node](admin, "undrain", owner)[0].State)
	segments, err := started.API.ListSegments(t.Context(), camera, time.Time{}, time.Time{})
	require.NoError(t, err)
	admin.Run("decommission", segments[0].Machines[0], "--timeout", "1m")
	started.GetNode(segments[0].Machines[0]).Kill()
	gaps := clitest.RunJSON[[]api.Gap](admin, "camera", "gaps", camera)
	for _, gap := range gaps { // A slow start can have several causes, but none of those of stored video.
		require.NotContains(t, []string{"data_lost", "unavailable", "expired", "disk_full"}, gap.Cause)
	}
	require.Empty(t, slices.DeleteFunc(gaps, func(gap api.Gap) bool {
		return gap.End != nil && !gap.End.After(segments[0].Start)
	}))
	segments, err = started.API.ListSegments(t.Context(), camera, time.Time{}, time.Time{})
	require.NoError(t, err)
	require.Len(t, segments[0].Machines, 2)
	require.Contains(t, admin.RunFailing("decommission", segments[0].Machines[0]), "add one first")
	require.Contains(t, admin.RunFailing("drain", "recorder"), `"recorder" is no node and no machine`)

	admin.Run("camera", "remove", camera)
	require.Empty(t, clitest.RunJSON[[]api.Camera](admin, "camera", "list"))
	require.Contains(t, admin.Run("export", camera, "--start", segments[0].Start.Format(time.RFC3339Nano), "--duration",
		"1s"), "Wrote "+camera)
}

func TestAccessCommands(t *testing.T) {
	t.Parallel()
	started, admin := clitest.StartCluster(t, launcher.Options{})
	admin.AddCameras("Harbor, east", "Central")
	admin.WithInput("correct horse\r\n").Run("user", "add", "mei", "--site", "Harbor, east", "--password-stdin")
	user := clitest.RunJSON[api.User](admin, "user", "set", "mei", "--role", "operator")
	require.Equal(t, []string{"Harbor, east"}, user.Sites, "a change of role must not widen the sites")
	require.NoError(t,
		started.API.Call(t.Context(), "POST", "/session", nil, api.SignIn{Username: "mei", Password: "correct horse"}, nil))
	require.Contains(t, admin.RunFailing("user", "add", "li", "--site", ""), "--site is empty")

	operator := admin.WithEnvironment("FAIRCAM_TOKEN=" + admin.Run("token", "create", "laptop", "--user", "mei",
		"--lifetime", "30d"))
	require.Len(t, clitest.RunJSON[[]api.Camera](operator, "camera", "list"), 1)
	require.Contains(t, operator.RunFailing("camera", "remove", camera), "requires role admin")
	clitest.WaitUntil(t, "the refusal is logged", func() bool {
		return strings.Contains(admin.Run("audit", "--user", "mei"), "remove_camera  403")
	})
	_, notes, err := admin.Try("user", "set", "mei", "--site", "Harbor, east", "--site", "Central")
	require.NoError(t, err)
	require.Contains(t, notes, "(laptop) stays limited to Harbor, east")
	require.Len(t, clitest.RunJSON[[]api.Camera](operator, "camera", "list"), 1, "a token never gains a site")
	for _, token := range clitest.RunJSON[[]api.Token](admin, "token", "list") {
		if token.Name == "laptop" {
			admin.Run("token", "revoke", token.ID)
		}
	}
	require.Contains(t, operator.RunFailing("status"), "check FAIRCAM_TOKEN")
	admin.Run("user", "remove", "mei")
	require.Equal(t, "[]\n", admin.Run("user", "list", "--json"))

	require.Contains(t, admin.WithEnvironment("FAIRCAM_TOKEN=").RunFailing("status"), "set FAIRCAM_TOKEN")
	started.GetNode("gateway-0").Kill()
	require.Contains(t, admin.RunFailing("status"), "FAIRCAM_URL names a gateway")
}

func TestNotesOfSiteAndOutputCommands(t *testing.T) {
	t.Parallel()
	_, admin := clitest.StartCluster(t, launcher.Options{})
	admin.AddCameras("Harbor")
	readNotes := func(arguments ...string) string {
		_, notes, err := admin.WithInput("secret\n").Try(arguments...)
		require.NoError(t, err, notes)
		return notes
	}
	clitest.WaitUntil(t, "a site with a camera gets no note", func() bool {
		return readNotes("site", "set", "Harbor", "--time-zone", "UTC") == ""
	})
	require.Contains(t, readNotes("site", "set", "harbor", "--time-zone", "UTC"), `No camera has site "harbor"`)

	first, second := httptest.NewServer(http.NotFoundHandler()), httptest.NewServer(http.NotFoundHandler())
	defer first.Close()
	defer second.Close()
	require.Empty(t, readNotes("output", "add", "hook", first.URL, "--username", "mei", "--password-stdin"))
	require.Empty(t, readNotes("output", "set", "hook", first.URL+"/other"))
	require.Empty(t, readNotes("output", "set", "hook", second.URL, "--password-stdin"))
	require.Contains(t, readNotes("output", "set", "hook", first.URL), "The output has no password now")
}
