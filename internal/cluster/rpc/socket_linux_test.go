package rpc

import (
	"context"
	"errors"
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/faircam/faircam/internal/base/tick"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

// dialStalledPeer returns a connection whose peer reads nothing, and its descriptor.
func dialStalledPeer(t *testing.T) (conn *FrameConn, descriptor int) {
	server, client := startServer(t, nil)
	echoProtocol.Handle(server, FromAnyRole, func(ctx context.Context, _ *FrameConn) { <-ctx.Done() })
	conn, err := echoProtocol.Dial(t.Context(), client, server.Address())
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	raw, err := conn.frameTransport.(*networkFrames).socket.Conn.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(value uintptr) { descriptor = int(value) }))
	return conn, descriptor
}

func TestKernelSendQueueIsBounded(t *testing.T) {
	conn, descriptor := dialStalledPeer(t)
	require.NoError(t, conn.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
	require.ErrorIs(t, conn.WriteFrame(0, make([]byte, MaxFrameSize)), os.ErrDeadlineExceeded)
	unsentBytes, err := unix.IoctlGetInt(descriptor, unix.SIOCOUTQNSD)
	require.NoError(t, err)
	require.Less(t, unsentBytes, 2*maxUnsentBytes)
}

func TestRetransmissionIntervalIsBounded(t *testing.T) {
	_, descriptor := dialStalledPeer(t)
	milliseconds, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS)
	if errors.Is(err, unix.ENOPROTOOPT) {
		t.Skip("TCP_RTO_MAX_MS needs Linux 6.15")
	}
	require.EqualValues(t, MaxRetransmissionInterval.Milliseconds(), milliseconds)
}

// Without TCP_RTO_MAX_MS, the kernel doubles the interval from 200 ms until the user timeout ends the connection.
func TestRetransmissionIntervalIsBoundedOnEarlierKernels(t *testing.T) {
	_, descriptor := dialStalledPeer(t)
	remainingMillis, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
	require.NoError(t, err)
	require.Positive(t, remainingMillis)
	longestMillis := 0
	for intervalMillis := 200; remainingMillis > 0; intervalMillis *= 2 {
		longestMillis = max(longestMillis, min(intervalMillis, remainingMillis))
		remainingMillis -= intervalMillis
	}
	knownbug.ExpectFailure(t, "slow-heal-on-old-kernels", func(t knownbug.T) {
		require.LessOrEqual(t, time.Duration(longestMillis)*time.Millisecond, MaxRetransmissionInterval)
	})
}

func TestDeferredReadEndsAtATickALargeBacklogADeadlineOrAClose(t *testing.T) {
	const never = 1000 * time.Hour
	server, client := startServer(t, nil)
	echoProtocol.Handle(server, FromAnyRole, func(_ context.Context, conn *FrameConn) {
		for kind, payload, err := conn.ReadFrame(); err == nil && kind != 0; kind, payload, err = conn.ReadFrame() {
			_ = conn.WriteFrame(kind, payload.Bytes)
		}
	})
	conn, err := echoProtocol.Dial(t.Context(), client, server.Address())
	require.NoError(t, err)
	defer conn.Close()
	startRead := func() <-chan error {
		result := make(chan error, 1)
		go func() {
			_, _, err := conn.ReadFrame()
			result <- err
		}()
		return result
	}
	conn.DeferReads(never)
	result := startRead()
	require.NoError(t, conn.WriteFrame(1, []byte("small")))
	conn.DeferReads(tick.Interval)
	require.NoError(t, <-result, "a waiting read follows the new period")

	conn.DeferReads(never)
	result = startRead()
	require.NoError(t, conn.WriteFrame(1, []byte("small")))
	require.NoError(t, conn.WriteFrame(1, make([]byte, 2*deferredBytes)))
	require.NoError(t, <-result, "the backlog wakes the reader")
	conn.DeferReads(tick.Interval)
	require.NoError(t, <-startRead())

	conn.DeferReads(never)
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(time.Millisecond)))
	require.ErrorIs(t, <-startRead(), os.ErrDeadlineExceeded)

	require.NoError(t, conn.SetReadDeadline(time.Time{}))
	result = startRead()
	require.NoError(t, conn.WriteFrame(0))
	require.ErrorIs(t, <-result, io.EOF)
}
