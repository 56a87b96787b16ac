package rpc

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/bufferpool"
)

// MaxFrameSize is the largest frame payload, in bytes.
const MaxFrameSize = 16 << 20

const (
	// A frame is size:u32 (big-endian), kind:u8, then size bytes.
	frameHeaderSize = 5
	// Frames up to one TLS record are copied together and written once.
	smallFrameSize = 16 << 10
)

// Protocol is the versioned name of a framed protocol, such as "segments/1".
type Protocol string

// Handle registers the handler of incoming connections. The connection is closed when the handler
// returns or ctx ends. Until then, connections are closed at once, as are those of roles outside callers.
func (p Protocol) Handle(server *Server, callers Callers, handler func(ctx context.Context, conn *FrameConn)) {
	server.protocols.Store(string(p), func(ctx context.Context, conn *FrameConn) {
		if callers.authorize(conn.Peer(), string(p)) == nil {
			handler(ctx, conn)
		}
	})
}

// Dial opens a dedicated connection. ctx bounds only the dial and the handshake.
func (p Protocol) Dial(ctx context.Context, client *Client, address string) (*FrameConn, error) {
	if server := client.LocalServers.find(address); server != nil {
		return client.dialLocal(server, string(p))
	}
	conn, err := client.dial(ctx, address, string(p))
	if err != nil {
		return nil, err
	}
	return newNetworkFrameConn(conn), nil
}

// FrameConn exchanges frames. One goroutine may read while any number write. After any error,
// including a timeout, the connection must be closed.
type FrameConn struct{ frameTransport }

// frameTransport is a connection over the network or within the process.
type frameTransport interface {
	// Peer returns the identity of the other end.
	Peer() Peer
	// Close unblocks pending reads and writes. It never blocks.
	Close() error
	// SetReadDeadline and SetWriteDeadline bound the calls that start afterwards.
	SetReadDeadline(deadline time.Time) error
	SetWriteDeadline(deadline time.Time) error
	// DeferReads makes a read that finds no data wait for the process's next tick of period, so that arriving frames cause
	// no wakeup. The first call must not be concurrent with a read. Later ones change the period, of a waiting read too.
	DeferReads(period time.Duration)
	// ReadFrame returns the next frame. The caller releases payload.
	ReadFrame() (kind byte, payload *bufferpool.Buffer, err error)
	// ReadCiphertext returns the size bytes that WriteFrameWithCiphertext sent after the frame just read.
	// TLS has not authenticated them, so the caller must. It also releases them.
	ReadCiphertext(size int) (*bufferpool.Buffer, error)
	// WriteFrames sends one frame for each payload in a single write, so that the peer wakes once for all
	// of them. It copies the payloads.
	WriteFrames(kind byte, payloads []Payload) error

	writeFrame(kind byte, parts Payload, ciphertext *bufferpool.Buffer) error
}

// WriteFrame sends one frame whose payload is the concatenation of parts. It does not retain them.
func (c *FrameConn) WriteFrame(kind byte, parts ...[]byte) error {
	if err := checkFrameSize(Payload(parts).getSize()); err != nil {
		return err
	}
	return c.writeFrame(kind, parts, nil)
}

// WriteFrameWithCiphertext sends a frame and then ciphertext, which bypasses TLS.
// The caller must have encrypted it with an AEAD that binds it to payload, and payload must give
// its size. A peer in this process gets a reference to ciphertext, so the caller must not change it afterwards.
func (c *FrameConn) WriteFrameWithCiphertext(kind byte, payload []byte, ciphertext *bufferpool.Buffer) error {
	if err := checkFrameSize(max(len(payload), len(ciphertext.Bytes))); err != nil {
		return err
	}
	return c.writeFrame(kind, Payload{payload}, ciphertext)
}

// networkFrames is the frameTransport over TLS.
type networkFrames struct {
	*peerConn
	writeMutex sync.Mutex
	header     [frameHeaderSize]byte // of the frame being read
}

func newNetworkFrameConn(conn *peerConn) *FrameConn {
	return &FrameConn{&networkFrames{peerConn: conn}}
}

func (c *networkFrames) writeFrame(kind byte, parts Payload, body *bufferpool.Buffer) error {
	var ciphertext []byte
	if body != nil {
		ciphertext = body.Bytes
	}
	prefix := bufferpool.Get(smallFrameSize)
	defer prefix.Release()
	prefix.Bytes, parts = appendFrame(prefix.Bytes[:0], kind, parts, smallFrameSize)

	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if len(parts) == 0 && len(ciphertext) == 0 {
		_, err := c.Write(prefix.Bytes)
		return err
	}
	c.socket.beginBatch()
	_, err := c.Write(prefix.Bytes)
	for ; err == nil && len(parts) > 0; parts = parts[1:] {
		_, err = c.Write(parts[0])
	}
	return errors.Join(err, c.socket.endBatch(ciphertext))
}

// appendFrame appends a frame's header to output, and then its parts for as long as output stays within
// maxSize bytes. It returns the parts that it did not append.
func appendFrame(output []byte, kind byte, parts Payload, maxSize int) ([]byte, Payload) {
	output = append(binary.BigEndian.AppendUint32(output, uint32(parts.getSize())), kind)
	for len(parts) > 0 && len(output)+len(parts[0]) <= maxSize {
		output, parts = append(output, parts[0]...), parts[1:]
	}
	return output, parts
}

func (c *networkFrames) ReadFrame() (kind byte, payload *bufferpool.Buffer, err error) {
	return readFrame(c.Conn, &c.header)
}

func (c *networkFrames) ReadCiphertext(size int) (*bufferpool.Buffer, error) {
	if err := checkFrameSize(size); err != nil {
		return nil, err
	}
	ciphertext := bufferpool.Get(size)
	if err := c.socket.readCiphertext(ciphertext.Bytes); err != nil {
		ciphertext.Release()
		return nil, err
	}
	return ciphertext, nil
}

func readFrame(input io.Reader, header *[frameHeaderSize]byte) (byte, *bufferpool.Buffer, error) {
	if _, err := io.ReadFull(input, header[:]); err != nil {
		return 0, nil, err
	}
	size := int(binary.BigEndian.Uint32(header[:]))
	if err := checkFrameSize(size); err != nil {
		return 0, nil, err
	}
	payload := bufferpool.Get(size)
	if _, err := io.ReadFull(input, payload.Bytes); err != nil {
		payload.Release()
		return 0, nil, err
	}
	return header[4], payload, nil
}

func checkFrameSize(size int) error {
	if size > MaxFrameSize {
		return fmt.Errorf("frame size %d exceeds the limit of %d bytes", size, MaxFrameSize)
	}
	return nil
}
