package cli_test

import (
	"io"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/evidence"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/testutil/clitest"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

// openSSLScript is the one in docs/console.md.
const openSSLScript = `
head -n -2 case.manifest.json > signed
tail -n 2 case.manifest.json | cut -s -d '"' -f 4 | tr a-f A-F | basenc --base16 -d > signature
openssl pkeyutl -verify -pubin -inkey cluster.pem -rawin -in signed -sigfile signature`

func TestExportListsItsGapAndVerifiesOffline(t *testing.T) {
	t.Parallel()
	started, admin := clitest.StartCluster(t, launcher.Options{})
	// A running successor gets a trial session after any stall of the camera, and its failover then leaves no gap.
	successor := started.GetNode("capture-1")
	successor.Kill()
	admin.AddCameras("Harbor")
	admin.WaitForVideo(2 * time.Second)
	started.GetNode("capture-0").Kill()
	require.NoError(t, successor.Start())
	admin.WaitForVideo(5 * time.Second)

	manifest := clitest.RunJSON[struct{ Manifest evidence.Manifest }](admin, "export", camera, "--start", "1h", "-o",
		"case.mp4").Manifest
	gaps := clitest.RunJSON[[]api.Gap](admin, "camera", "gaps", camera)
	require.Equal(t, "capture_failover", gaps[1].Cause)
	for index, gap := range gaps {
		require.Equal(t, evidence.Gap{Interval: api.Interval{Start: gap.Start, End: *gap.End}, Cause: gap.Cause,
			Message: gap.Message}, manifest.Gaps[index])
	}
	var recorded time.Duration
	for _, interval := range manifest.Recorded {
		recorded += interval.End.Sub(interval.Start)
	}
	frames, _ := mediatest.DecodeFile(t, admin.GetPath("case.mp4"))
	require.InDelta(t, recorded.Seconds()*25, len(frames), 2)
	require.Contains(t, admin.RunFailing("export", camera, "--start", "1h", "-o", "case.mp4"), "add --force")
	require.Contains(t, admin.RunFailing("export", camera, "--start", "2h", "--end", "1h", "-o", "empty.mp4"),
		"has no video")
	require.NoFileExists(t, admin.GetPath("empty.mp4"))

	hold := clitest.RunJSON[api.Hold](admin, "hold", camera, "--start", "1m", "--duration", "2m", "--reason", "case 7")
	require.Regexp(t, hold.ID+".*case 7", admin.Run("hold", "list"))
	admin.Run("hold", "release", hold.ID)
	require.Empty(t, clitest.RunJSON[[]api.Hold](admin, "hold", "list"))
	require.Len(t, clitest.RunJSON[[]api.Hold](admin, "hold", camera+", "+camera+",", "--start", "1m"), 1)

	response, err := started.API.Open(t.Context(), "/cameras/"+camera+"/evidence.zip", nil)
	require.NoError(t, err)
	defer response.Body.Close()
	archive, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	admin.WriteFile("download.zip", string(archive))
	admin.WriteFile("cluster.pem", admin.Run("evidence-key"))
	started.GetNode("gateway-0").Kill()
	checkOfflineVerification(t, admin.WithEnvironment("FAIRCAM_TOKEN="))
}

func checkOfflineVerification(t *testing.T, offline clitest.Shell) {
	require.Contains(t, offline.RunFailing("verify", "case.mp4"), "no public key")
	for _, name := range []string{"case.mp4", "case.manifest.json", "download.zip"} {
		require.Regexp(t, "(?s)Verified.*capture_failover", offline.Run("verify", name, "--key", "cluster.pem"))
		original := offline.ReadFile(name)
		changed := []byte(original)
		changed[len(changed)/2] ^= 1
		offline.WriteFile(name, string(changed))
		require.Contains(t, offline.RunFailing("verify", name, "--key", "cluster.pem"), "NOT verified")
		offline.WriteFile(name, original)
	}
	mediatest.RequireProgram(t, "openssl")
	command := exec.Command("sh", "-ec", openSSLScript)
	command.Dir = offline.Directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
