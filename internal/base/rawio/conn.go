// Package rawio reads and writes non-blocking sockets without notifying the Go scheduler.
//
// An ordinary system call wakes the runtime's monitor thread in case the call blocks. In a process that
// is often idle, that adds two thread wakeups to each message (journal/metro-local.md).
package rawio

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
)

// tcpConn is a TCP connection whose reads and writes are raw system calls. They do not allocate.
type tcpConn struct {
	*net.TCPConn
	reader, writer transfer
}

// WrapConn returns a connection that replaces conn. Any other than a *net.TCPConn is returned unchanged.
func WrapConn(conn net.Conn) net.Conn {
	wrapped, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return conn
	}
	raw, _ := wrapped.SyscallConn() // fails only for a nil connection
	c := &tcpConn{TCPConn: wrapped}
	c.reader.poll, c.reader.attempt = raw.Read, c.reader.readOnce
	c.writer.poll, c.writer.attempt = raw.Write, c.writer.writeRemaining
	return c
}

// WriteBuffers writes buffers to conn, with one vectored write where possible.
func WriteBuffers(conn net.Conn, buffers ...[]byte) (err error) {
	if c, isWrapped := conn.(*tcpConn); isWrapped {
		_, err = c.runTransfer(&c.writer, "writev", buffers...)
	} else {
		_, err = new(net.Buffers(slices.Clone(buffers))).WriteTo(conn)
	}
	return err
}

// Read is read(2) on a descriptor that must be non-blocking. It retries after EINTR.
func Read(descriptor uintptr, output []byte) (int, error) {
	for {
		if count, err := readDescriptor(int(descriptor), output); !errors.Is(err, syscall.EINTR) {
			return max(count, 0), err
		}
	}
}

func (c *tcpConn) Read(output []byte) (int, error) { return c.runTransfer(&c.reader, "read", output) }

func (c *tcpConn) Write(data []byte) (int, error) { return c.runTransfer(&c.writer, "write", data) }

// runTransfer returns errors of the same form as net.TCPConn's.
func (c *tcpConn) runTransfer(t *transfer, operation string, buffers ...[]byte) (int, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.storage = append(t.storage[:0], buffers...)
	defer clear(t.storage)
	t.remaining, t.count, t.err = t.storage, 0, nil
	t.consumeBytes(0)
	if len(t.remaining) == 0 {
		return 0, nil
	}
	err := t.poll(t.attempt)
	if pollError, ok := errors.AsType[*net.OpError](err); ok {
		pollError.Op = operation
	}
	switch {
	case t.err == nil:
		return t.count, err
	case errors.Is(t.err, io.EOF):
		return 0, io.EOF
	default:
		return t.count, &net.OpError{
			Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(operation, t.err),
		}
	}
}

// transfer is one direction of a connection.
type transfer struct {
	// poll calls attempt, and waits for the socket, until attempt returns true.
	poll    func(func(descriptor uintptr) (isDone bool)) error
	attempt func(descriptor uintptr) (isDone bool)

	mutex              sync.Mutex
	storage, remaining [][]byte // remaining is the end of storage
	count              int
	err                error
}

// consumeBytes removes count bytes, and any empty buffers that follow them, from t.remaining.
func (t *transfer) consumeBytes(count int) {
	t.count += count
	for len(t.remaining) > 0 && len(t.remaining[0]) <= count {
		count, t.remaining = count-len(t.remaining[0]), t.remaining[1:]
	}
	if count > 0 {
		t.remaining[0] = t.remaining[0][count:]
	}
}

func (t *transfer) readOnce(descriptor uintptr) (isDone bool) {
	count, err := Read(descriptor, t.remaining[0])
	if errors.Is(err, syscall.EAGAIN) {
		return false
	}
	t.count, t.err = count, err
	if count == 0 && err == nil {
		t.err = io.EOF
	}
	return true
}

func (t *transfer) writeRemaining(descriptor uintptr) (isDone bool) {
	for len(t.remaining) > 0 && t.err == nil {
		switch count, err := writeDescriptor(int(descriptor), t.remaining); {
		case err == nil:
			t.consumeBytes(count)
		case errors.Is(err, syscall.EAGAIN):
			return false
		case !errors.Is(err, syscall.EINTR):
			t.err = err
		}
	}
	return true
}
