package simulator

import (
	"cmp"
	"net"

	"golang.org/x/sys/unix"
)

// maxUnsentSize bounds the bytes that the kernel queues beyond the client's receive window. Without
// it, a socket buffers several megabytes, which is far more than a camera does.
const maxUnsentSize = 64 << 10

func limitUnsentBytes(conn net.Conn) error {
	socket, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return nil
	}
	rawSocket, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := rawSocket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSize)
	})
	return cmp.Or(controlErr, err)
}
