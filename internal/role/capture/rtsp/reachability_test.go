package rtsp

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/testutil/loopbacktest"
)

func TestCameraThatNeverRepliesIsReachable(t *testing.T) {
	listener, err := net.Listen("tcp", loopbacktest.ReserveAddress(t))
	require.NoError(t, err)
	streamURL := "rtsp://" + listener.Addr().String() + "/main"
	require.NoError(t, CheckReachability(t.Context(), streamURL))
	require.NoError(t, listener.Close())
	require.Error(t, CheckReachability(t.Context(), streamURL))
}
