package inference

import (
	"context"
	"net"
	"net/http"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/detector/companion"
)

func TestDialOfUnresponsiveServerTimesOut(t *testing.T) {
	t.Parallel()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	socket, err := listener.SyscallConn()
	require.NoError(t, err)
	// With a backlog of 0, Linux answers no SYN after the first connection.
	require.NoError(t, socket.Control(func(descriptor uintptr) { require.NoError(t, syscall.Listen(int(descriptor), 0)) }))
	client, err := newClient(Config{URL: "http://" + listener.Addr().String()})
	require.NoError(t, err)
	dial := client.http.Transport.(*http.Transport).DialContext
	require.NotNil(t, dial, "the default dialer has no timeout")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	defer time.AfterFunc(4*companion.CallTimeout, cancel).Stop() // A cancellation is not a timeout error.
	for err == nil {
		var connection net.Conn
		if connection, err = dial(ctx, "tcp", listener.Addr().String()); err == nil {
			defer connection.Close()
		}
	}
	require.True(t, os.IsTimeout(err), err)
}
