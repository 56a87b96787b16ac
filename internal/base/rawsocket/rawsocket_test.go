package rawsocket

import (
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func connectPair(t *testing.T) (client, server *Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = dialed.Close() })
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = accepted.Close() })
	return Wrap(dialed).(*Conn), Wrap(accepted).(*Conn)
}

func TestWritesLargerThanSocketBufferArriveIntact(t *testing.T) {
	data := make([]byte, 16<<20)
	_, _ = rand.Read(data)
	for _, split := range []int{0, 1, len(data) / 2, len(data)} {
		client, server := connectPair(t)
		written := make(chan error, 1)
		go func() { written <- errors.Join(WritePair(client, data[:split], data[split:]), client.Close()) }()
		received, err := io.ReadAll(server)
		require.NoError(t, errors.Join(err, <-written))
		require.True(t, slices.Equal(data, received), "split %d", split)
	}
}

func TestErrorsAreThoseOfNetConn(t *testing.T) {
	client, server := connectPair(t)
	require.NoError(t, client.SetDeadline(time.Now().Add(time.Millisecond)))
	_, err := client.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.ErrorContains(t, err, "read tcp")
	require.NoError(t, client.SetDeadline(time.Time{}))

	require.NoError(t, errors.Join(server.Conn.(*net.TCPConn).SetLinger(0), server.Close()))
	_, err = client.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET)
	_, err = client.Write([]byte{1})
	require.ErrorIs(t, err, syscall.EPIPE)
	_, err = server.Write([]byte{1})
	require.ErrorIs(t, err, net.ErrClosed)
}
