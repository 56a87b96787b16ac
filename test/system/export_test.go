package system

import (
	"archive/zip"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/evidence"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/testutil/clitest"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

func TestCaseHasOneManifestForAllItsCameras(t *testing.T) {
	t.Parallel()
	_, admin := clitest.StartCluster(t, launcher.Options{})
	admin.AddCameras("Harbor", "Harbor")
	admin.Run("camera", "add", "dark", "--main-url", "rtsp://127.0.0.1:1/main")
	admin.WaitForVideo(3 * time.Second)
	require.Len(t, clitest.RunJSON[[]api.Hold](admin, "hold", "cam-001,cam-002", "--start", "1m", "--reason", "case 7"), 2)
	admin.Run("export", "cam-001,cam-002,dark", "--start", "1m", "--end", "1s", "-o", "case.zip")
	verified := clitest.RunJSON[struct{ Case evidence.Case }](admin, "verify", "case.zip").Case
	require.Len(t, verified.Cameras, 3)
	require.Equal(t, evidence.CauseNotAdmitted, verified.Cameras[2].Gaps[0].Cause)
	require.Equal(t, "camera_unreachable", verified.Cameras[2].Gaps[1].Cause)
	archive, err := zip.OpenReader(admin.GetPath("case.zip"))
	require.NoError(t, err)
	defer archive.Close()
	video, err := fs.ReadFile(archive, verified.Cameras[1].Video.File)
	require.NoError(t, err)
	frames, _ := mediatest.DecodeBytes(t, video)
	require.NotEmpty(t, frames)
	changed := []byte(admin.ReadFile("case.zip"))
	changed[len(changed)*3/4] ^= 1
	admin.WriteFile("case.zip", string(changed))
	require.Contains(t, admin.RunFailing("verify", "case.zip"), "NOT verified")
}

// cutWriter aborts its response after remainingSize bytes.
type cutWriter struct {
	http.ResponseWriter
	remainingSize int
}

func (w *cutWriter) Write(data []byte) (int, error) {
	w.remainingSize -= len(data)
	if w.remainingSize < 0 {
		panic(http.ErrAbortHandler)
	}
	return w.ResponseWriter.Write(data)
}

func TestExportContinuesAfterInterruptions(t *testing.T) {
	t.Parallel()
	started, admin := clitest.StartCluster(t, launcher.Options{})
	admin.AddCameras("Harbor")
	admin.WaitForVideo(4 * time.Second)
	arguments := []string{
		"export", clitest.FirstCamera, "--start", "1h", "--end", time.Now().Add(-time.Second).Format(time.RFC3339), "-o",
	}
	admin.Run(append(arguments, "whole.mp4")...)
	whole := admin.ReadFile("whole.mp4")
	gateway, err := url.Parse(started.APIURL)
	require.NoError(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		httputil.NewSingleHostReverseProxy(gateway).ServeHTTP(&cutWriter{writer, len(whole) / 2}, request)
	}))
	defer proxy.Close()
	admin.WithGateway(proxy.URL, started.AdminToken).Run(append(arguments, "resumed.mp4")...)
	require.True(t, whole == admin.ReadFile("resumed.mp4"))
}
