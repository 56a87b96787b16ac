package memorynet

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// pipeCapacity stands for the sender's and the receiver's socket buffers together.
const pipeCapacity = 256 << 10

// Conn is a buffered in-memory connection. Unlike net.Pipe and gRPC's bufconn, it has both the errors
// of a TCP connection and a non-blocking read.
type Conn struct {
	input, output *pipe
	address       net.Addr
}

// pipe is one direction of a connection.
type pipe struct {
	mutex          sync.Mutex
	changed        sync.Cond
	data           bytes.Buffer
	reader, writer pipeEnd
}

type pipeEnd struct {
	isClosed bool
	deadline time.Time
}

func newPipe() *pipe {
	p := new(pipe)
	p.changed.L = &p.mutex
	return p
}

func (e *pipeEnd) getError() error {
	switch {
	case e.isClosed:
		return net.ErrClosed
	case !e.deadline.IsZero() && !time.Now().Before(e.deadline):
		return os.ErrDeadlineExceeded
	}
	return nil
}

// waitForChange returns when p changes or the deadline of end passes. The caller holds p.mutex.
func (p *pipe) waitForChange(end *pipeEnd) {
	if !end.deadline.IsZero() {
		defer time.AfterFunc(time.Until(end.deadline), func() { p.applyChange(func() {}) }).Stop()
	}
	p.changed.Wait()
}

func (p *pipe) applyChange(change func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change()
	p.changed.Broadcast()
}

// Read waits for data. As on a socket, it fails after the deadline even if data is buffered.
func (c *Conn) Read(destination []byte) (int, error) {
	p := c.input
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for ; p.reader.getError() == nil; p.waitForChange(&p.reader) {
		if p.data.Len() > 0 || p.writer.isClosed {
			return p.readBuffered(destination)
		}
	}
	return 0, p.reader.getError()
}

// ReadBuffered ignores the deadline, and returns os.ErrDeadlineExceeded at once if Read would wait.
func (c *Conn) ReadBuffered(destination []byte) (int, error) {
	c.input.mutex.Lock()
	defer c.input.mutex.Unlock()
	return c.input.readBuffered(destination)
}

func (p *pipe) readBuffered(destination []byte) (int, error) {
	switch {
	case p.reader.isClosed:
		return 0, net.ErrClosed
	case p.data.Len() > 0:
		p.changed.Broadcast()
		return p.data.Read(destination)
	case p.writer.isClosed:
		return 0, io.EOF
	}
	return 0, os.ErrDeadlineExceeded
}

// Write waits until all of data is buffered.
func (c *Conn) Write(data []byte) (count int, err error) {
	p := c.output
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for ; p.writer.getError() == nil; p.waitForChange(&p.writer) {
		if p.reader.isClosed {
			return count, syscall.EPIPE
		}
		size, _ := p.data.Write(data[count:min(len(data), count+pipeCapacity-p.data.Len())])
		if size > 0 {
			p.changed.Broadcast()
		}
		count += size
		if count == len(data) {
			return count, nil
		}
	}
	return count, p.writer.getError()
}

// Close closes both directions. The peer can still read what was written.
func (c *Conn) Close() error {
	c.output.applyChange(func() { c.output.writer.isClosed = true })
	c.input.applyChange(func() { c.input.reader.isClosed = true })
	return nil
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(deadline time.Time) error {
	c.input.applyChange(func() { c.input.reader.deadline = deadline })
	return nil
}

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(deadline time.Time) error {
	c.output.applyChange(func() { c.output.writer.deadline = deadline })
	return nil
}

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

// LocalAddr returns the listener's address.
func (c *Conn) LocalAddr() net.Addr { return c.address }

// RemoteAddr returns the listener's address.
func (c *Conn) RemoteAddr() net.Addr { return c.address }
