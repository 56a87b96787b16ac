package rpc

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes bounds the FIFO in the kernel, which would otherwise grow to 4 MiB behind the link scheduler.
const maxUnsentBytes = 128 << 10

// setSocketOptions bounds the send queue, and TCP's exponential backoff, which would keep the connection
// silent long after a partition heals. A kernel that lacks an option keeps its default.
func setSocketOptions(conn net.Conn) {
	tcpConn, isTCP := conn.(syscall.Conn)
	if !isTCP {
		return
	}
	if raw, err := tcpConn.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT,
				int(keepaliveInterval.Milliseconds()))
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS,
				int(MaxRetransmissionInterval.Milliseconds()))
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		})
	}
}

// setReceiveLowWatermark reports whether it has set SO_RCVLOWAT.
func setReceiveLowWatermark(conn net.Conn, byteCount int) (isSet bool) {
	if tcpConn, isTCP := conn.(syscall.Conn); isTCP {
		if raw, err := tcpConn.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) {
				isSet = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, byteCount) == nil
			})
		}
	}
	return isSet
}

// readFully is io.ReadFull with one wakeup instead of one for each packet: SO_RCVLOWAT holds back the
// poller until the remaining bytes have arrived or the receive window is full.
func readFully(conn net.Conn, output []byte) error {
	tcpConn, isTCP := conn.(syscall.Conn)
	if !isTCP {
		_, err := io.ReadFull(conn, output)
		return err
	}
	raw, err := tcpConn.SyscallConn()
	if err != nil {
		return err
	}
	var readErr error
	watermark := 1
	err = raw.Read(func(descriptor uintptr) (isDone bool) {
		output, readErr = readAvailable(descriptor, output)
		if required := max(len(output), 1); readErr == nil && required != watermark {
			watermark = required
			readErr = os.NewSyscallError("setsockopt", unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT,
				watermark))
		}
		return len(output) == 0 || readErr != nil
	})
	return cmp.Or(err, readErr)
}

// readAvailable reads until the socket would block, and returns the unfilled part of output.
func readAvailable(descriptor uintptr, output []byte) ([]byte, error) {
	for len(output) > 0 {
		switch count, err := unix.Read(int(descriptor), output); {
		case count > 0:
			output = output[count:]
		case err == nil:
			return output, io.ErrUnexpectedEOF
		case errors.Is(err, unix.EAGAIN):
			return output, nil
		default:
			return output, os.NewSyscallError("read", err)
		}
	}
	return nil, nil
}
