package rtsp

import (
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/simulation/simulator"
)

// The tests in this file use real sockets and the real clock. Their assertions hold at any host speed.

func TestFramesArriveIntactOverTCP(t *testing.T) {
	t.Parallel()
	runConcurrently(t, map[string]cameraCase{
		"large_packets": packetizationCases["large_packets"],
		"small_packets": packetizationCases["small_packets"],
		"tls":           credentialCases["tls"],
		"frozen_video":  {fault: fault{Kind: simulator.FaultFreezeVideo, Duration: 3 * time.Second}},
	}, func(t *testing.T, test cameraCase) {
		test.behavior.BufferDuration = time.Minute // The camera discards nothing before the test's timeout.
		runConcurrently(t, readModes, func(t *testing.T, setMode func(*Options)) {
			server, options := serveCamera(t, nil, test.stream, test.behavior)
			setMode(&options)
			result := recordFrames(t, options, 5*time.Second, func() { test.injectFault(t, server) })
			if len(result.failures) == 0 {
				require.Empty(t, result.losses)
			} else if err := result.failures[0]; !errors.Is(err, errSilent) { // A slow host can cause only these two timeouts.
				require.ErrorIs(t, err, os.ErrDeadlineExceeded)
				require.ErrorContains(t, err, "write tcp")
			}
		})
	})
}

func connectSockets(t *testing.T) (client *tcpSocket, server *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := dialTCP(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = dialed.Close() })
	server, err = listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { _ = server.Close() })
	return dialed.(*tcpSocket), server
}

// pollSocket returns the first result of a non-blocking read other than "no data".
func pollSocket(t *testing.T, client Socket) (data string, err error) {
	buffer, count := make([]byte, 16), 0
	require.Eventually(t, func() bool {
		count, err = client.Read(buffer)
		return !errors.Is(err, os.ErrDeadlineExceeded)
	}, time.Minute, time.Millisecond)
	return string(buffer[:count]), err
}

func TestNonBlockingReadIgnoresLowWatermarkAndDeadline(t *testing.T) {
	for expected, lingerSeconds := range map[error]int{io.EOF: -1, syscall.ECONNRESET: 0} {
		client, server := connectSockets(t)
		client.SetNonBlocking(true)
		client.SuppressWakeups(true)
		_, err := client.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)

		require.NoError(t, client.SetReadDeadline(time.Unix(1, 0)))
		_, err = io.WriteString(server, "a")
		require.NoError(t, err)
		data, err := pollSocket(t, client)
		require.NoError(t, err)
		require.Equal(t, "a", data)

		require.NoError(t, errors.Join(server.SetLinger(lingerSeconds), server.Close()))
		_, err = pollSocket(t, client)
		require.ErrorIs(t, err, expected)
	}
}

func TestSuppressWakeupsSetsAndRestoresLowWatermark(t *testing.T) {
	client, _ := connectSockets(t)
	for _, suppressed := range []bool{true, true, false, true, false} {
		expected := 1
		if suppressed && runtime.GOOS == "linux" {
			expected = batchLowWatermark
		}
		client.SuppressWakeups(suppressed)
		var actual int
		var err error
		require.NoError(t, client.raw.Control(func(descriptor uintptr) {
			actual, err = syscall.GetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT)
		}))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
