package simulator

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/conn"

	"github.com/faircam/faircam/internal/base/clock"
)

const (
	// requestTimeout closes a connection that is not playing and sends no request.
	requestTimeout = time.Minute
	// maxQueuedRequestCount limits unanswered requests. Further ones are dropped.
	maxQueuedRequestCount = 64
	// pollInterval is the longest time for which a session ignores a newly injected fault.
	pollInterval = 250 * time.Millisecond

	tlsHandshakeRecordType = 22
)

// Reasons for the end of a connection. They appear in Entry.Reason.
var (
	errClientClosed   = errors.New("closed by the client")
	errTeardown       = errors.New("teardown")
	errSessionTimeout = errors.New("session timeout")
	errCameraRemoved  = errors.New("camera removed")
)

// faultError ends a connection because of an outage.
type faultError struct{ fault *scheduledFault }

func (e faultError) Error() string { return "fault" }

// connection is one RTSP connection. One goroutine reads requests, so that a closed socket is
// noticed during any fault, and another does everything else.
type connection struct {
	simulator *Simulator
	socket    net.Conn
	isTLS     bool
	ctx       context.Context
	cancel    context.CancelCauseFunc
	requests  chan *base.Request
	timer     *time.Timer
	// lastPacketTime is the clock.Time of the client's last RTCP packet.
	lastPacketTime atomic.Int64

	// These are set by the first request that names a stream.
	stream        *videoStream
	streamName    Stream // in the URL
	behavior      *Behavior
	hangMethod    base.Method
	authenticator authenticator
	congestion    congestion
	session       *session // nil before SETUP
	// describedChangedFormat is true if FaultResolution was active at DESCRIBE.
	describedChangedFormat bool
}

// bufferedSocket reads through a buffer whose first byte has been inspected.
type bufferedSocket struct {
	net.Conn
	reader *bufio.Reader
}

func (s bufferedSocket) Read(buffer []byte) (int, error) { return s.reader.Read(buffer) }

func (s *Simulator) serveConnection(socket net.Conn) {
	c := &connection{
		simulator: s, socket: socket, requests: make(chan *base.Request, maxQueuedRequestCount), timer: time.NewTimer(0),
	}
	c.ctx, c.cancel = context.WithCancelCause(s.ctx)
	defer c.cancel(nil)
	defer socket.Close()
	defer context.AfterFunc(c.ctx, func() { socket.Close() })()
	if err := limitUnsentBytes(socket); err != nil && c.ctx.Err() == nil {
		s.logError("limit the socket's send queue", err)
	}
	reader, err := c.detectTLS()
	if err != nil {
		return
	}
	s.goroutines.Go(func() { c.readRequests(reader) })
	releaseStream := sync.OnceFunc(func() {
		if c.session != nil && c.session.isPlaying && c.streamName != cardStream {
			c.stream.isReserved.Store(false)
		}
	})
	defer releaseStream()
	for c.session == nil || !c.session.isPlaying {
		request, err := c.waitUntil(s.Now().Add(requestTimeout), c.requests)
		if err != nil || request == nil || c.handleRequest(request) != nil {
			return
		}
	}
	if c.streamName == cardStream {
		_ = c.session.runReplay()
		return
	}
	err = c.session.run()
	releaseStream()
	if outage, ok := errors.AsType[faultError](err); ok && outage.fault.Kind == FaultVanish {
		// Send neither FIN nor RST. The client closes the connection long before this deadline.
		_, _ = c.waitUntil(outage.fault.end.Add(time.Hour), nil)
	}
}

// detectTLS switches the connection to TLS if the client starts with a TLS handshake.
func (c *connection) detectTLS() (*bufio.Reader, error) {
	reader := bufio.NewReader(c.socket)
	if err := c.socket.SetReadDeadline(time.Now().Add(requestTimeout)); err != nil {
		return nil, err
	}
	firstByte, err := reader.Peek(1)
	if err != nil {
		return nil, err
	}
	c.isTLS = firstByte[0] == tlsHandshakeRecordType
	if c.isTLS {
		c.socket = tls.Server(bufferedSocket{c.socket, reader}, c.simulator.certificate.tlsConfig)
		reader = bufio.NewReader(c.socket)
	}
	return reader, c.socket.SetReadDeadline(time.Time{})
}

func (c *connection) readRequests(reader *bufio.Reader) {
	defer c.cancel(errClientClosed)
	parser := conn.NewConn(reader, nil)
	for {
		message, err := parser.Read()
		if err != nil {
			return
		}
		request, isRequest := message.(*base.Request)
		if !isRequest {
			c.lastPacketTime.Store(int64(c.simulator.Now()))
			continue
		}
		select {
		case c.requests <- request:
		default:
		}
	}
}

// waitUntil returns at deadline, or earlier with a request from requests, which may be nil.
func (c *connection) waitUntil(deadline clock.Time, requests <-chan *base.Request) (*base.Request, error) {
	// A deadline that passed during a blocked write is not the simulator's lateness.
	now := c.simulator.Now()
	deadline = max(deadline, now)
	c.timer.Reset(deadline.Sub(now))
	select {
	case <-c.timer.C:
		c.simulator.lateness.recordWakeup(deadline, c.simulator.Now())
		return nil, nil
	case request := <-requests:
		return request, nil
	case <-c.ctx.Done():
		return nil, context.Cause(c.ctx)
	}
}

func (c *connection) writeSocket(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	if _, err := c.socket.Write(data); err != nil {
		c.cancel(errClientClosed)
		return context.Cause(c.ctx)
	}
	return nil
}
