package cli_test

import (
	"archive/zip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/testutil/clitest"
)

func TestMalformedZonesAreRefused(t *testing.T) {
	t.Parallel()
	_, admin := clitest.StartCluster(t, launcher.Options{})
	admin.AddCameras("Harbor")
	id := clitest.RunJSON[[]api.Camera](admin, "camera", "list")[0].ID
	for _, zones := range []string{"[[[0.1],[1,0],[1,1]]]", "[[[0,0,1],[1,0],[1,1]]]", "[[[0,null],[1,0],[1,1]]]"} {
		require.Contains(t, admin.RunFailing("camera", "set", id, "--zones", zones), "[x, y] points")
	}
	require.Contains(t, admin.RunFailing("camera", "set", id, "--zone-settings", `[{"name":"a"}],[{"name":"b"}]`), "one JSON list")
	admin.Run("camera", "set", id, "--zones", "[[[0,0],[1,0],[1,1]]]", "--zone-settings", `[{"name":"a"}] `)
	admin.Run("camera", "set", id, "--zones", "[]", "--zone-settings", "[]")
	require.Empty(t, clitest.RunJSON[[]api.Camera](admin, "camera", "list")[0].Zones)
}

func TestUnpackedCaseIsVerified(t *testing.T) {
	t.Parallel()
	_, admin := clitest.StartCluster(t, launcher.Options{})
	admin.AddCameras("Harbor", "Harbor")
	admin.WaitForVideo(2 * time.Second)
	cameras, directory := clitest.RunJSON[[]api.Camera](admin, "camera", "list"), t.TempDir()
	admin.Run("export", cameras[0].ID+","+cameras[1].ID, "--start", "1h", "--output", filepath.Join(directory, "a.zip"))
	archive, err := zip.OpenReader(filepath.Join(directory, "a.zip"))
	require.NoError(t, err)
	defer archive.Close()
	require.NoError(t, os.CopyFS(directory, archive))
	manifestPath, videoPath := filepath.Join(directory, archive.File[2].Name), filepath.Join(directory, archive.File[1].Name)
	require.Contains(t, admin.Run("verify", manifestPath), "Verified")
	require.NoError(t, os.Truncate(videoPath, 1))
	require.Contains(t, admin.RunFailing("verify", manifestPath), "it was changed")
	require.NoError(t, os.Remove(videoPath))
	require.Contains(t, admin.RunFailing("verify", manifestPath), archive.File[1].Name)
}
