package gateway

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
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
	require.True(t, f.server.requestSlots.acquireSlot(clientKey{}))
	refused := f.get("/cameras")
	require.Equal(t, http.StatusServiceUnavailable, refused.status)
	require.Contains(t, refused.body, "--api-max-connections")
	f.server.requestSlots.releaseSlot(clientKey{})
	for range 2 {
		require.Equal(t, http.StatusOK, f.get("/cameras").status)
	}
}
