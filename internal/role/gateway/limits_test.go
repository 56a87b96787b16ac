package gateway

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/role/gateway/auth"
)

func TestOneClientCannotTakeEverySlot(t *testing.T) {
	limit := newSlotLimit(nil, "video", 100)
	var counts []int
	for index := range 6 {
		count := 0
		for limit.acquireSlot(clientKey{principal: fmt.Sprint(index)}) {
			count++
		}
		counts = append(counts, count)
	}
	require.Equal(t, []int{75, 8, 8, 8, 1, 0}, counts)
	limit.releaseSlot(clientKey{principal: "0"})
	require.True(t, limit.acquireSlot(clientKey{principal: "5"}))
}

func TestConnectionsAboveTheLimitAreClosedUntilOneEnds(t *testing.T) {
	f := newFixture(t, func(config *Config) { config.APIMaxConnections = 1 })
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	isServed := func() bool {
		response, err := client.Get(f.url + "/healthz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}
	first, err := net.Dial("tcp", strings.TrimPrefix(f.url, "http://"))
	require.NoError(t, err)
	require.False(t, isServed())
	require.False(t, isServed(), "a refused connection must not release a slot")
	require.NoError(t, first.Close())
	waitUntil(t, "a connection is accepted", isServed)
}

func TestRequestsAboveTheLimitAreRefusedUntilOneEnds(t *testing.T) {
	f := newFixture(t, func(config *Config) { config.APIMaxConnections = 1 })
	require.True(t, f.server.router.requestSlots.acquireSlot(clientKey{}))
	refused := f.get("/cameras")
	require.Equal(t, http.StatusServiceUnavailable, refused.status)
	require.Contains(t, refused.body, "--api-max-connections")
	f.server.router.requestSlots.releaseSlot(clientKey{})
	for range 2 {
		require.Equal(t, http.StatusOK, f.get("/cameras").status)
	}
}

func TestOneClientsResponsesHaveBoundedMemory(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func(config *Config) { config.MaxVideoStreams = 10 })
	f.recordFrames("a", newOpaqueFrames(f.putCamera("a", ""), itemsPerListSlot*frameInterval, 10), 1)
	call := &request{
		route: &route{servesRecordings: true}, httpRequest: &http.Request{RemoteAddr: "127.0.0.1:1"},
		principal: auth.Principal{Name: "token:bootstrap"},
	}
	for f.server.lists.reserveShortList(call, unreservedItemCount) == nil {
		require.LessOrEqual(t, call.listSlotCount*itemsPerListSlot, maxShortListItemCount)
	}
	require.Equal(t, http.StatusServiceUnavailable, f.get("/cameras/a/segments").status)
	require.Equal(t, http.StatusOK, f.send(f.createToken("viewer").Token, http.MethodGet, "/cameras/a/segments", "").status)
	f.server.lists.releaseLists(call)
	require.Equal(t, http.StatusOK, f.get("/cameras/a/segments").status)

	call.camera.Spec.BitrateMbps = 10 * mbpsPerSlot
	require.NoError(t, f.server.streams.videoSlots.runInSlot(call, func() error {
		require.Contains(t, f.get("/cameras/a/video.mp4").body, "video_streams")
		return nil
	}))
}

func TestIdleHTTP2ResponseOutlastsTheWriteTimeout(t *testing.T) {
	t.Parallel()
	const writeTimeout = time.Second
	listener := httptest.NewUnstartedServer(http.HandlerFunc(func(output http.ResponseWriter, _ *http.Request) {
		writer := newResponseWriter(output, writeTimeout)
		_ = writer.FlushError()
		time.Sleep(2 * writeTimeout)
		_, _ = writer.Write([]byte("frame"))
	}))
	listener.EnableHTTP2 = true
	listener.StartTLS()
	defer listener.Close()
	response, err := listener.Client().Get(listener.URL)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, "frame", string(body))
}
