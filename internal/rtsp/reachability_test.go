package rtsp

import (
	"net"
	"testing"

	"github.com/faircam/faircam/internal/loopback/loopbacktest"
	"github.com/stretchr/testify/require"
)

func TestCameraThatNeverRepliesIsReachable(t *testing.T) {
	listener, err := net.Listen("tcp", loopbacktest.ReserveAddress(t))
	require.NoError(t, err)
	streamURL := "rtsp://" + listener.Addr().String() + "/main"
	require.NoError(t, CheckReachability(t.Context(), streamURL))
	require.NoError(t, listener.Close())
	require.Error(t, CheckReachability(t.Context(), streamURL))
}
