package rtsp

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"syscall"
)

// batchLowWatermark keeps the kernel from waking the network poller for each packet. Linux also grows
// the receive buffer to hold this many bytes.
const batchLowWatermark = 512 << 10

// Socket is a connection whose reads can be made non-blocking, also underneath TLS.
type Socket interface {
	net.Conn
	// SetNonBlocking makes Read return os.ErrDeadlineExceeded at once when there is no data.
	SetNonBlocking(nonBlocking bool)
	// SuppressWakeups keeps arriving data from waking the process. Reads must then be non-blocking.
	SuppressWakeups(suppressed bool)
}

type tcpSocket struct {
	*net.TCPConn
	raw               syscall.RawConn
	nonBlocking       bool
	wakeupsSuppressed bool

	// readOnce is bound once, with its argument and results in fields, so that Read does not allocate.
	readOnce    func(descriptor uintptr)
	destination []byte
	readCount   int
	readErr     error
}

func dialTCP(ctx context.Context, address string) (Socket, error) {
	dialer := net.Dialer{KeepAlive: -1} // The watchdog notices a dead peer much sooner.
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	s := &tcpSocket{TCPConn: conn.(*net.TCPConn)}
	if s.raw, err = s.SyscallConn(); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	s.readOnce = func(descriptor uintptr) {
		s.readCount, s.readErr = syscall.Read(int(descriptor), s.destination)
		s.readCount = max(s.readCount, 0)
	}
	return s, nil
}

func (s *tcpSocket) SetNonBlocking(nonBlocking bool) { s.nonBlocking = nonBlocking }

func (s *tcpSocket) Read(destination []byte) (int, error) {
	if !s.nonBlocking {
		return s.TCPConn.Read(destination)
	}
	s.destination = destination
	err := s.raw.Control(s.readOnce)
	s.destination = nil
	switch {
	case err != nil:
		return 0, err
	case s.readCount > 0:
		return s.readCount, nil
	case s.readErr == nil:
		return 0, io.EOF
	case errors.Is(s.readErr, syscall.EAGAIN):
		return 0, os.ErrDeadlineExceeded
	default:
		return 0, os.NewSyscallError("read", s.readErr)
	}
}

// SuppressWakeups raises or restores SO_RCVLOWAT. Only Linux still returns fewer bytes to a non-blocking read.
func (s *tcpSocket) SuppressWakeups(suppressed bool) {
	if suppressed == s.wakeupsSuppressed || runtime.GOOS != "linux" {
		return
	}
	s.wakeupsSuppressed = suppressed
	_ = s.raw.Control(func(descriptor uintptr) {
		watermark := 1
		if suppressed {
			watermark = batchLowWatermark
		}
		_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, watermark)
	})
}
