package rtsp

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/testutil/memorynet"
)

func TestServerThatNeedsAllItsTracksIsReceived(t *testing.T) {
	runInVirtualTime(t, map[string]int{"silent": 200, "refusing": 455}, func(t *testing.T, status int) {
		listener, done := memorynet.Listen(), make(chan struct{})
		go func() {
			defer close(done)
			(&scriptedCamera{incompletePlayStatus: status}).serve(listener)
		}()
		options := Options{URL: "rtsp://" + listener.Addr().String() + "/main", DialSocket: dialMemory}
		var failures []error
		require.NoError(t, receiveUntilCanceled(t.Context(), NewClient(options), &failures,
			func(media.Frame, cluster.GapCause) error { return context.Canceled }))
		require.Len(t, failures, 1)
		_, err := Probe(t.Context(), options)
		require.NoError(t, err)
		require.NoError(t, listener.Close())
		<-done
	})
}
