package output

import (
	"context"
	"net"
	"net/http"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
)

func TestWebhookDialsEndWithTheirAttempts(t *testing.T) {
	t.Parallel()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	// Linux drops the SYNs of a listener whose backlog is full.
	socket, err := listener.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(descriptor uintptr) { require.NoError(t, syscall.Listen(int(descriptor), 0)) }))
	dial := newWebhookSender(api.OutputSpec{}).client.Transport.(*http.Transport).DialContext
	require.NotNil(t, dial, "the default dialer has no timeout")
	ctx, cancel := context.WithTimeout(t.Context(), 6*attemptTimeout)
	defer cancel()
	for err == nil {
		var connection net.Conn
		if connection, err = dial(ctx, "tcp", listener.Addr().String()); err == nil {
			defer connection.Close()
		}
	}
	require.True(t, os.IsTimeout(err), err)
	require.NoError(t, ctx.Err())
}
