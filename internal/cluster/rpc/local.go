package rpc

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/base/bufferpool"
)

// localQueueLength is the number of frames that a local connection buffers in each direction.
const localQueueLength = 16

// LocalServers has the servers of the nodes in one process. A Protocol reaches them through memory, with the identities,
// revocations and partitions of a network connection. The zero value is empty.
type LocalServers struct{ byAddress sync.Map }

// Add registers the server that other nodes reach at address.
func (l *LocalServers) Add(address string, server *Server) { l.byAddress.Store(address, server) }

func (l *LocalServers) find(address string) *Server {
	if l != nil {
		if server, found := l.byAddress.Load(address); found {
			return server.(*Server)
		}
	}
	return nil
}

// IsLocal reports whether the node at address runs in this process.
func (c *Client) IsLocal(address string) bool { return c.LocalServers.find(address) != nil }

func getLocalIdentity(tlsConfig *tls.Config) Peer {
	identity := identifyPeer(tlsConfig.Certificates[0].Leaf, &net.UnixAddr{Net: "memory", Name: "this process"})
	identity.IsLocal = true
	return identity
}

// localConnection is the server's end of a new connection.
type localConnection struct {
	protocol string
	conn     *FrameConn
}

func (s *Server) acceptLocalConnections() {
	for {
		select {
		case accepted := <-s.localConns:
			s.group.Go(func() { s.serveFrames(accepted.protocol, accepted.conn) })
		case <-s.ctx.Done():
			return
		}
	}
}

func (c *Client) dialLocal(server *Server, protocol string) (*FrameConn, error) {
	requests, responses := make(chan localFrame, localQueueLength), make(chan localFrame, localQueueLength)
	clientClosed, serverClosed := make(chan struct{}), make(chan struct{})
	clientEnd := &localFrames{
		peer: server.identity, partition: c.partition, revocations: c.Revocations,
		incoming: responses, outgoing: requests, closed: clientClosed, peerClosed: serverClosed,
	}
	serverEnd := &localFrames{
		peer: getLocalIdentity(c.tlsConfig), partition: server.partition, revocations: &server.Revocations,
		incoming: requests, outgoing: responses, closed: serverClosed, peerClosed: clientClosed,
	}
	err := errors.Join(c.Revocations.admitConnection(clientEnd), server.Revocations.admitConnection(serverEnd))
	if err == nil {
		select {
		case server.localConns <- localConnection{protocol, &FrameConn{serverEnd}}:
			return &FrameConn{clientEnd}, nil
		case <-server.ctx.Done():
			err = net.ErrClosed
		}
	}
	_, _ = clientEnd.Close(), serverEnd.Close()
	return nil, fmt.Errorf("node %q in this process: %w", server.identity.Name, err)
}

// localFrame owns one reference to each of its buffers.
type localFrame struct {
	kind                byte
	payload, ciphertext *bufferpool.Buffer
	value               any
}

// WriteLocalFrame sends a frame with a value, which needs no encoding. The peer must be local. It shares whatever value
// refers to, so neither side may change that while the other uses it.
func (c *FrameConn) WriteLocalFrame(kind byte, value any, payload []byte) error {
	if err := checkFrameSize(len(payload)); err != nil {
		return err
	}
	return c.frameTransport.(*localFrames).sendFrame(localFrame{kind: kind, payload: bufferpool.Copy(payload), value: value})
}

// GetLocalValue returns the value with which WriteLocalFrame sent the frame just read, or nil.
func (c *FrameConn) GetLocalValue() any {
	if local, isLocal := c.frameTransport.(*localFrames); isLocal {
		return local.value
	}
	return nil
}

// localFrames is the frameTransport between two nodes of one process.
type localFrames struct {
	peer        Peer
	partition   *Partition
	revocations *Revocations
	incoming    <-chan localFrame
	outgoing    chan<- localFrame
	closed      chan struct{}
	peerClosed  <-chan struct{}
	closeOnce   sync.Once

	readDeadline, writeDeadline atomic.Pointer[time.Time]
	// These are of the frame just read.
	ciphertext *bufferpool.Buffer
	value      any
}

func (c *localFrames) Peer() Peer { return c.peer }

func (c *localFrames) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	c.revocations.conns.Delete(c)
	return nil
}

func (c *localFrames) isClosed() bool {
	select {
	case <-c.closed:
		return true
	default:
		return false
	}
}

func (c *localFrames) SetReadDeadline(deadline time.Time) error {
	c.readDeadline.Store(&deadline)
	return nil
}

func (c *localFrames) SetWriteDeadline(deadline time.Time) error {
	c.writeDeadline.Store(&deadline)
	return nil
}

// DeferReads does nothing, because a local frame arrives while the process is awake.
func (*localFrames) DeferReads(time.Duration) {}

func startTimeout(deadline *atomic.Pointer[time.Time]) <-chan time.Time {
	if limit := deadline.Load(); limit != nil && !limit.IsZero() {
		return time.After(time.Until(*limit))
	}
	return nil
}

func (c *localFrames) ReadFrame() (byte, *bufferpool.Buffer, error) {
	var frame localFrame
	select {
	case frame = <-c.incoming:
	case <-c.closed:
	case <-startTimeout(&c.readDeadline):
		return 0, nil, os.ErrDeadlineExceeded
	case <-c.peerClosed:
		if len(c.incoming) == 0 {
			return 0, nil, io.EOF
		}
		frame = <-c.incoming
	}
	c.ciphertext, c.value = frame.ciphertext, frame.value
	return frame.kind, frame.payload, c.waitUntilOpen(inbound, &c.readDeadline)
}

// waitUntilOpen fails on a closed connection, and otherwise waits while a partition blocks flow.
func (c *localFrames) waitUntilOpen(flow direction, deadline *atomic.Pointer[time.Time]) error {
	if c.isClosed() {
		return net.ErrClosed
	}
	return c.partition.waitWhileBlocked(c.peer.Name, flow, c.isClosed, deadline)
}

func (c *localFrames) ReadCiphertext(size int) (*bufferpool.Buffer, error) {
	if err := checkFrameSize(size); err != nil {
		return nil, err
	}
	ciphertext := c.ciphertext
	c.ciphertext = nil
	if ciphertext == nil || len(ciphertext.Bytes) != size {
		return nil, fmt.Errorf("frame from node %q has no ciphertext of %d bytes", c.peer.Name, size)
	}
	return ciphertext, nil
}

func (c *localFrames) WriteFrames(kind byte, payloads []Payload) error {
	for _, payload := range payloads {
		if err := (&FrameConn{c}).WriteFrame(kind, payload...); err != nil {
			return err
		}
	}
	return nil
}

func (c *localFrames) writeFrame(kind byte, parts Payload, ciphertext *bufferpool.Buffer) error {
	frame := localFrame{kind: kind, payload: bufferpool.Get(parts.getSize())}
	frame.payload.Bytes = frame.payload.Bytes[:0]
	for _, part := range parts {
		frame.payload.Bytes = append(frame.payload.Bytes, part...)
	}
	if ciphertext != nil {
		frame.ciphertext = ciphertext.Retain()
	}
	return c.sendFrame(frame)
}

// sendFrame leaves the buffers of a frame that is never read to the garbage collector.
func (c *localFrames) sendFrame(frame localFrame) error {
	if err := c.waitUntilOpen(outbound, &c.writeDeadline); err != nil {
		return err
	}
	select {
	case c.outgoing <- frame:
		return nil
	case <-c.closed:
		return net.ErrClosed
	case <-c.peerClosed:
		return io.ErrClosedPipe
	case <-startTimeout(&c.writeDeadline):
		return os.ErrDeadlineExceeded
	}
}
