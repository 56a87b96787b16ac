package rawio

import (
	"errors"
	"net"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// pipeSize counts against fs.pipe-user-pages-soft, which is 64 MiB by default.
const pipeSize = 512 << 10

// WriteByReference writes header and then body, whose pages the socket references instead of copying
// them. The peer receives what body holds when the kernel reads it, which can be after this call and
// even after Close. Where vmsplice(2) is unavailable, body is copied.
func WriteByReference(conn net.Conn, header, body []byte) error {
	if c, isWrapped := conn.(*tcpConn); isWrapped && len(body) > 0 {
		if isSupported, err := c.spliceBody(header, body); isSupported {
			return err
		}
	}
	return WriteBuffers(conn, header, body)
}

func (c *tcpConn) spliceBody(header, body []byte) (isSupported bool, err error) {
	c.writer.mutex.Lock()
	defer c.writer.mutex.Unlock()
	s := &c.splicer
	s.header, s.body = header, body
	defer func() { s.header, s.body = nil, nil }()
	if !s.openPipe() || s.fillPipe() != nil {
		s.closePipe()
		return false, nil
	}
	var sendErr error
	err = c.writer.poll(func(socket uintptr) (isDone bool) {
		sendErr = s.sendRemaining(socket)
		return !errors.Is(sendErr, unix.EAGAIN)
	})
	if err == nil && sendErr != nil {
		err = &net.OpError{
			Op: "write", Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError("splice", sendErr),
		}
	}
	if err != nil {
		s.closePipe()
	}
	return true, err
}

func (c *tcpConn) Close() error {
	err := c.TCPConn.Close() // This ends any write that holds the mutex.
	c.writer.mutex.Lock()
	defer c.writer.mutex.Unlock()
	c.splicer.closePipe()
	return err
}

// splicer moves page references from memory to a socket, through a pipe that is empty between writes.
type splicer struct {
	pipe             [2]int
	isOpen, isClosed bool

	header    []byte // not sent yet
	pipedSize int
	body      []byte // not in the pipe yet
}

func (s *splicer) openPipe() bool {
	if !s.isOpen && !s.isClosed && unix.Pipe2(s.pipe[:], unix.O_CLOEXEC|unix.O_NONBLOCK) == nil {
		s.isOpen = true
		_, _ = unix.FcntlInt(uintptr(s.pipe[1]), unix.F_SETPIPE_SZ, pipeSize) // A smaller pipe only takes more calls.
	}
	return s.isOpen
}

func (s *splicer) closePipe() {
	if s.isOpen {
		_, _ = unix.Close(s.pipe[0]), unix.Close(s.pipe[1])
	}
	s.isOpen, s.isClosed = false, true
}

// sendRemaining returns EAGAIN when the socket is full.
func (s *splicer) sendRemaining(socket uintptr) (err error) {
	for err == nil || errors.Is(err, unix.EINTR) {
		switch {
		case len(s.header) > 0:
			err = s.sendHeader(socket)
		case s.pipedSize > 0:
			err = s.drainPipe(socket)
		case len(s.body) > 0:
			err = s.fillPipe()
		default:
			return nil
		}
	}
	return err
}

func (s *splicer) sendHeader(socket uintptr) error {
	count, err := convertResult(unix.RawSyscall6(unix.SYS_SENDTO,
		socket, uintptr(unsafe.Pointer(unsafe.SliceData(s.header))), uintptr(len(s.header)), unix.MSG_MORE, 0, 0))
	s.header = s.header[count:]
	return err
}

func (s *splicer) fillPipe() error {
	vector := unix.Iovec{Base: unsafe.SliceData(s.body)}
	vector.SetLen(len(s.body))
	count, err := convertResult(unix.RawSyscall6(unix.SYS_VMSPLICE, uintptr(s.pipe[1]), uintptr(unsafe.Pointer(&vector)),
		1, unix.SPLICE_F_NONBLOCK, 0, 0))
	s.body, s.pipedSize = s.body[count:], count
	return err
}

func (s *splicer) drainPipe(socket uintptr) error {
	flags := uintptr(unix.SPLICE_F_NONBLOCK)
	if len(s.body) > 0 {
		flags |= unix.SPLICE_F_MORE
	}
	count, err := convertResult(unix.RawSyscall6(unix.SYS_SPLICE, uintptr(s.pipe[0]), 0, socket, 0, uintptr(s.pipedSize),
		flags))
	s.pipedSize -= count
	return err
}

func convertResult(count, _ uintptr, errno unix.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
