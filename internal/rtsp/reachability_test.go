package rtsp

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCameraThatNeverRepliesIsReachable(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	streamURL := "rtsp://" + listener.Addr().String() + "/main"
	require.NoError(t, CheckReachability(t.Context(), streamURL))
	require.NoError(t, listener.Close())
	require.Error(t, CheckReachability(t.Context(), streamURL))
}
