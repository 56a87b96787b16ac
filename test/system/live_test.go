package system

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/testutil/clitest"
)

func openURL(t *testing.T, url, token string) io.ReadCloser {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	require.Equal(t, http.StatusOK, response.StatusCode, url)
	return response.Body
}

func readBody(t *testing.T, url, token string) []byte {
	body, err := io.ReadAll(openURL(t, url, token))
	require.NoError(t, err)
	return body
}

func requirePlayable(t *testing.T, url string) {
	output, err := exec.Command("ffmpeg", "-v", "error", "-probesize", "32", "-i", url, "-frames:v", "30", "-f",
		"framemd5", "-").Output()
	require.NoError(t, err, url)
	require.Equal(t, 30, strings.Count(string(output), "\n0,"), url)
}

func TestWallPlaysItsSiteUntilItsTokenIsRevoked(t *testing.T) {
	t.Parallel()
	started, admin := clitest.StartCluster(t, launcher.Options{})
	admin.AddCameras("Harbor", "Airport")
	admin.WaitForVideo(time.Second)
	token, err := started.API.CreateToken(t.Context(), api.TokenRequest{
		Name: "wall", Role: "viewer", Sites: []string{"Harbor"},
	})
	require.NoError(t, err)
	wall, err := apiclient.New(apiclient.Options{URLs: []string{started.APIURL}, Token: token.Token})
	require.NoError(t, err)
	defer wall.Close()
	link, err := apiclient.Fetch[api.PlaybackLink](t.Context(), wall, http.MethodPost, "/cameras/cam-001/playback-links",
		nil, api.PlaybackLinkRequest{UntilRevoked: true})
	require.NoError(t, err)
	address, _, _ := strings.Cut(link.RTSPURL, "?")
	withPassword := strings.Replace(address, "://", "://wall:"+token.Token+"@", 1)
	for _, url := range []string{
		link.LiveMP4URL, link.LiveMP4URL + "&stream=sub", link.RTSPURL, strings.Replace(withPassword, "/main", "/sub", 1),
	} {
		requirePlayable(t, url)
	}
	for url, expected := range map[string]string{
		address: "401", strings.Replace(withPassword, "cam-001", "cam-002", 1): "403",
		strings.Replace(link.RTSPURL, "cam-001", "cam-002", 1): "403",
	} {
		output, _ := exec.Command("ffprobe", "-v", "error", url).CombinedOutput()
		require.Contains(t, string(output), expected, url)
	}
	require.Contains(t, admin.Run("audit", "--json"), "view_live_stream")

	stream := openURL(t, link.LiveMP4URL, "")
	admin.Run("token", "revoke", token.ID)
	_, err = io.Copy(io.Discard, stream)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestLiveSocketFollowsAFailover(t *testing.T) {
	t.Parallel()
	started, admin := clitest.StartCluster(t, launcher.Options{})
	admin.AddCameras("Harbor")
	admin.WaitForVideo(time.Second)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	//nolint:bodyclose // Dial closes it.
	socket, _, err := websocket.Dial(ctx, started.APIURL+api.BasePath+"/live", &websocket.DialOptions{
		HTTPHeader: http.Header{"Authorization": {"Bearer " + started.AdminToken}},
	})
	require.NoError(t, err)
	defer func() { _ = socket.CloseNow() }()
	socket.SetReadLimit(-1)
	require.NoError(t, socket.Write(ctx, websocket.MessageText, []byte(`{"subscribe":{"id":7,"camera":"cam-001"}}`)))
	var previous time.Time
	receiveUntil := func(end time.Time) {
		for previous.Before(end) {
			kind, message, err := socket.Read(ctx)
			require.NoError(t, err)
			if kind == websocket.MessageBinary {
				captureTime := time.UnixMicro(int64(binary.BigEndian.Uint64(message[5:])))
				require.True(t, captureTime.After(previous))
				require.True(t, message[4] == 1 || captureTime.Sub(previous) < 70*time.Millisecond, "a frame follows a missing one")
				previous = captureTime
			}
		}
	}
	receiveUntil(time.Now().Add(time.Second))
	started.GetNode(clitest.RunJSON[api.Camera](admin, "camera", "show", clitest.FirstCamera).Owner).Kill()
	receiveUntil(time.Now().Add(time.Second))

	// An error says whether the subscription continues.
	readIsOpen := func(id int) bool {
		for {
			var notice struct {
				ID     int    `json:"id"`
				Error  string `json:"error"`
				IsOpen bool   `json:"is_open"`
			}
			kind, message, err := socket.Read(ctx)
			require.NoError(t, err)
			if kind == websocket.MessageText {
				require.NoError(t, json.Unmarshal(message, &notice))
			}
			if notice.ID == id && notice.Error != "" {
				return notice.IsOpen
			}
		}
	}
	require.NoError(t, socket.Write(ctx, websocket.MessageText, []byte(`{"subscribe":{"id":8,"camera":"unknown"}}`)))
	require.False(t, readIsOpen(8))
	started.GetNode(clitest.RunJSON[api.Camera](admin, "camera", "show", clitest.FirstCamera).Owner).Kill()
	require.True(t, readIsOpen(7))
}
