package checker

import (
	"archive/tar"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/memorynet"
)

func TestBatchesLeaveAGatewayWhoseReadsAreUnavailable(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		const problem = `{"status":503}`
		listener, g := memorynet.Listen(), newMockGateway(0)
		server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			archive := tar.NewWriter(writer)
			for name := range strings.SplitSeq(request.URL.Query().Get("id"), ",") {
				_ = archive.WriteHeader(&tar.Header{Name: name + api.FailedEntrySuffix, Size: int64(len(problem))})
				_, _ = archive.Write([]byte(problem))
			}
			_ = archive.Close()
		})}
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		url := "http://" + listener.Addr().String()
		gateways, err := NewGateways(apiclient.Options{URLs: []string{url, url}, DialContext: memorynet.DialContext})
		require.NoError(t, err)
		defer gateways.Close()
		o := NewObserver(Config{
			Gateways: gateways, Cameras: []Camera{{ID: testCamera}}, Start: g.start, ClusterStart: g.start,
			Duration: time.Minute, Retention: time.Hour, Logger: slog.New(slog.DiscardHandler),
		})
		watcher := o.watchers[testCamera]
		watcher.addAcknowledgement(g.segments[0].Segment, 0)
		watcher.addAcknowledgement(g.segments[1].Segment, 0)
		require.True(t, o.batcher.slots.TryAcquire(2))
		o.readBatch(t.Context(), o.batcher.takeReads())
		assert.Equal(t, 1, gateways.selectGateway(0))
		assert.Len(t, watcher.listUnreadSegments(), 2)
		assert.Empty(t, watcher.violations)
	})
}
