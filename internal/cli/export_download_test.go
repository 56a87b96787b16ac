package cli_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/testutil/clitest"
)

func TestExportResumesInItsVideoAndInItsManifest(t *testing.T) {
	t.Parallel()
	started, admin := clitest.StartCluster(t, launcher.Options{})
	admin.AddCameras("Harbor", "Harbor")
	admin.WaitForVideo(2 * time.Second)
	target, err := url.Parse(started.API.GetURL())
	require.NoError(t, err)
	var responseCount atomic.Int32
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(response *http.Response) error {
		if strings.HasSuffix(response.Request.URL.Path, ".pem") {
			return nil
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		var reader io.Reader = bytes.NewReader(body)
		if sizes, index := []int{len(body) / 2, 10, len(body) - 400}, int(responseCount.Add(1))-1; index < len(sizes) {
			reader = io.MultiReader(bytes.NewReader(body[:sizes[index]]), iotest.ErrReader(io.ErrUnexpectedEOF))
		}
		response.Body = io.NopCloser(reader)
		return err
	}
	server := httptest.NewServer(proxy)
	defer server.Close()
	cameras := clitest.RunJSON[[]api.Camera](admin, "camera", "list")
	for _, selection := range []string{cameras[0].ID, cameras[0].ID + "," + cameras[1].ID} {
		responseCount.Store(0)
		admin.WithEnvironment("FAIRCAM_URL="+server.URL).Run("export", selection, "--start", "1h")
		require.EqualValues(t, 4, responseCount.Load())
	}
}

// A changed byte in the interrupted response stands for a recording that late frames have changed since.
func TestResumedExportRestartsIfItsPartsDiffer(t *testing.T) {
	t.Parallel()
	started, admin := clitest.StartCluster(t, launcher.Options{})
	admin.AddCameras("Harbor", "Harbor")
	admin.WaitForVideo(2 * time.Second)
	target, err := url.Parse(started.API.GetURL())
	require.NoError(t, err)
	var faultCount, responseCount atomic.Int32
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(response *http.Response) error {
		query := response.Request.URL.Query()
		if query.Get("offset")+query.Get("video_offset") != "0" || responseCount.Add(1) > faultCount.Load() {
			return nil
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		body[len(body)/4]++
		response.Body = io.NopCloser(io.MultiReader(bytes.NewReader(body[:len(body)/2]), iotest.ErrReader(io.ErrUnexpectedEOF)))
		return err
	}
	server := httptest.NewServer(proxy)
	defer server.Close()
	cameras := clitest.RunJSON[[]api.Camera](admin, "camera", "list")
	proxied := admin.WithEnvironment("FAIRCAM_URL=" + server.URL)
	for _, selection := range []string{cameras[0].ID, cameras[0].ID + "," + cameras[1].ID} {
		responseCount.Store(0)
		faultCount.Store(1)
		proxied.Run("export", selection, "--start", "1h")
		require.EqualValues(t, 2, responseCount.Load())
		faultCount.Store(100)
		require.Contains(t, proxied.RunFailing("export", selection, "--start", "1h", "--force"), "repeat the command")
	}
}
