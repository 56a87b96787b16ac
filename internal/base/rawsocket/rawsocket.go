// Package rawsocket reads and writes non-blocking sockets without telling the Go scheduler.
//
// The first ordinary system call after an idle period wakes the runtime's monitor thread, which then polls until the
// process is idle again. That triples the context switches of a small message, and serves only calls that can block
// (journal/wakeups.md).
package rawsocket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// Conn is a TCP connection whose Read and Write use raw system calls.
type Conn struct {
	net.Conn
	raw            syscall.RawConn
	reader, writer operation
}

// operation has the arguments and results of a call in fields, so that no closure is allocated for it.
type operation struct {
	mutex         sync.Mutex
	attempt       func(descriptor uintptr) (isDone bool)
	first, second []byte
	count         int
	err           error
}

// Wrap returns a *Conn for a TCP connection, and any other connection unchanged.
func Wrap(conn net.Conn) net.Conn {
	tcpConn, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return conn
	}
	raw, err := tcpConn.SyscallConn()
	if err != nil {
		return conn
	}
	c := &Conn{Conn: conn, raw: raw}
	c.reader.attempt, c.writer.attempt = c.reader.attemptRead, c.writer.attemptWrite
	return c
}

// SyscallConn implements syscall.Conn.
func (c *Conn) SyscallConn() (syscall.RawConn, error) { return c.raw, nil }

func (c *Conn) Read(output []byte) (int, error) {
	if len(output) == 0 {
		return 0, nil
	}
	count, err := c.runOperation("read", &c.reader, output, nil)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

func (c *Conn) Write(data []byte) (int, error) { return c.runOperation("write", &c.writer, data, nil) }

// WritePair writes first and then second to conn, with one system call if the socket has room.
func WritePair(conn net.Conn, first, second []byte) (err error) {
	if c, isRaw := conn.(*Conn); isRaw {
		_, err = c.runOperation("write", &c.writer, first, second)
	} else {
		_, err = (&net.Buffers{first, second}).WriteTo(conn)
	}
	return err
}

func (c *Conn) runOperation(name string, o *operation, first, second []byte) (count int, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.first, o.second, o.count, o.err = first, second, 0, nil
	if o == &c.reader {
		err = c.raw.Read(o.attempt)
	} else {
		err = c.raw.Write(o.attempt)
	}
	o.first, o.second = nil, nil
	if failure, isNetworkError := errors.AsType[*net.OpError](err); isNetworkError {
		failure.Op = name
	} else if o.err != nil {
		err = &net.OpError{
			Op: name, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(name, o.err),
		}
	}
	return o.count, err
}

func (o *operation) attemptRead(descriptor uintptr) bool {
	count, err := Read(descriptor, o.first)
	if errors.Is(err, syscall.EAGAIN) {
		return false
	}
	o.count, o.err = count, err
	return true
}

func (o *operation) attemptWrite(descriptor uintptr) bool {
	for len(o.first)+len(o.second) > 0 && o.err == nil {
		count, err := writePair(descriptor, o.first, o.second)
		if errors.Is(err, syscall.EAGAIN) {
			return false
		}
		firstCount := min(count, len(o.first))
		o.first, o.second, o.count, o.err = o.first[firstCount:], o.second[count-firstCount:], o.count+count, err
	}
	return true
}
