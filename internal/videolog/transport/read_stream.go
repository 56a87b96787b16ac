package transport

import (
	"bytes"
	"context"
	"time"

	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

// readStreamProtocol has the frames of replicationProtocol. It carries only reads, and answers them in order.
const readStreamProtocol rpc.Protocol = "replication-read/1"

// ReadStream is a connection for the reads of one goroutine. The node runs them one at a time, so a
// stream has one request in its disk's queue, and each segment stays on one thread at either end.
// After any error the stream must be closed.
type ReadStream struct {
	conn    *rpc.FrameConn
	timeout time.Duration
	encoded bytes.Buffer
	storage []message[protocol.Response]
}

// OpenReadStream connects to node. timeout bounds the dial and each later call.
func (c *Client) OpenReadStream(ctx context.Context, node string, timeout time.Duration) (*ReadStream, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	conn, err := c.dialNode(ctx, readStreamProtocol, node)
	if err != nil {
		return nil, err
	}
	return &ReadStream{conn: conn, timeout: timeout}, nil
}

// RequestSegments sends one read for each of segments, and does not wait for the responses.
func (s *ReadStream) RequestSegments(segments []protocol.SegmentInfo) error {
	err := s.conn.SetWriteDeadline(time.Now().Add(s.timeout))
	for index := 0; err == nil && index < len(segments); index++ {
		item := outgoing[protocol.Request]{
			message: message[protocol.Request]{Value: protocol.NewReadRequest(segments[index].Header)},
		}
		err = writeItem(s.conn, &s.encoded, &item, index == len(segments)-1)
	}
	return err
}

// ReceiveResponse returns the response to the oldest unanswered read. The caller owns its segment.
func (s *ReadStream) ReceiveResponse() (response protocol.Response, err error) {
	if err := s.conn.SetReadDeadline(time.Now().Add(s.timeout)); err != nil {
		return response, err
	}
	err = receiveFrame(s.conn, &s.storage, func(received message[protocol.Response], attached segment.Segment) {
		response, response.Segment = received.Value, attached
	})
	return response, err
}

// Close closes the connection.
func (s *ReadStream) Close() { _ = s.conn.Close() }

// serveReadStream returns when the connection fails or ctx ends. A read is not canceled, which saves a
// thread switch for each segment; on a hung disk it outlives the connection.
func serveReadStream(ctx context.Context, conn *rpc.FrameConn, handler Handler) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		var encoded bytes.Buffer
		reply := func(response protocol.Response) {
			item := outgoing[protocol.Response]{message: message[protocol.Response]{Value: response}, segment: response.Segment}
			defer item.finish()
			if writeItem(conn, &encoded, &item, true) != nil {
				cancel()
			}
		}
		// The client learns of any failure through the closed connection.
		_ = receiveMessages(conn, func(received message[protocol.Request], attached segment.Segment) {
			attached.Body.Release()
			if received.Value.Kind != protocol.KindRead {
				cancel()
			} else if ctx.Err() == nil {
				handler(context.WithoutCancel(ctx), conn.Peer(), received.Value, reply)
			}
		})
	}()
	<-ctx.Done()
}
