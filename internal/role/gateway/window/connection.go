package window

import (
	"crypto/tls"
	"net"
	"slices"
	"time"
)

const (
	// maxTLSRecordSize includes the record's header and tag.
	maxTLSRecordSize = 17 << 10
	// framingSize covers the headers that HTTP and TLS add to one chunk.
	framingSize = 512
	// minWriteSize is written even to a full receiver, because TCP probes a closed window only for unsent bytes.
	minWriteSize = 4 << 10
	// A socket may hold as many unsent bytes as it delivers in maxBacklogTime, which covers the polling delay.
	maxBacklogTime = 4 * minPollInterval
)

// Socket is the sending side of a TCP connection. Values for the same connection must be equal.
type Socket interface {
	// GetState returns the zero value when the connection is closed or its state is unknown.
	GetState() SocketState
}

// SocketState describes a Socket. Sizes are in bytes.
type SocketState struct {
	AcknowledgedSize, InFlightSize, UnsentSize int64
	ReceiveWindow, SegmentSize                 int64
	BytesPerSecond                             float64
	MinRoundTripTime                           time.Duration
}

// getDelayedAckSize returns how many bytes a receiver may leave unacknowledged until its timer expires.
func (s SocketState) getDelayedAckSize() int64 { return min(2*s.SegmentSize, maxTLSRecordSize) }

// isBlockedByReceiver reports whether the receiver has no room for the unsent bytes.
func (s SocketState) isBlockedByReceiver() bool {
	return s.UnsentSize > 0 && s.InFlightSize+s.UnsentSize > s.ReceiveWindow
}

func (s SocketState) hasBacklog() bool {
	return s.isBlockedByReceiver() || float64(s.UnsentSize) > s.BytesPerSecond*maxBacklogTime.Seconds()
}

type tcpSocket struct{ *net.TCPConn }

func newSocket(conn net.Conn) tcpSocket {
	if tlsConn, isTLS := conn.(*tls.Conn); isTLS {
		conn = tlsConn.NetConn()
	}
	tcpConn, _ := conn.(*net.TCPConn)
	return tcpSocket{tcpConn}
}

// connection follows the requests on one socket. The sender's mutex guards it.
type connection struct {
	socket      Socket
	destination *destination
	// knowsReceiveWindow stays false before Linux 5.4.
	knowsReceiveWindow  bool
	flowCount           int
	requests            []*Request // in order of creation, until both windows have released them
	polledAt, writtenAt time.Time
}

func (c *connection) isPollDue(now time.Time) bool {
	interval := now.Sub(c.writtenAt) / waitingPollDivisor
	if c.requests[0].isWritten {
		interval = now.Sub(c.writtenAt) / inFlightPollDivisor
	}
	return now.Sub(c.polledAt) >= min(interval, maxPollInterval)
}

// updateRequests advances each request by what the socket's state shows.
func (c *connection) updateRequests(now time.Time) {
	state, d := c.socket.GetState(), c.destination
	c.polledAt, c.knowsReceiveWindow = now, c.knowsReceiveWindow || state.ReceiveWindow > 0
	if d.baseDelay == 0 || state.MinRoundTripTime > 0 && state.MinRoundTripTime < d.baseDelay {
		d.setBaseDelay(state.MinRoundTripTime)
	}
	isWireEmpty := state.InFlightSize <= state.getDelayedAckSize()
	for _, r := range c.requests {
		switch grantedAt := r.linkClaim.grantedAt; {
		case !r.isEnqueued:
			c.enqueueIfReady(r, state)
		case r.isWritten:
			c.updateWrittenRequest(r, state, now)
		case !grantedAt.IsZero() && isWireEmpty && now.Sub(grantedAt) > linkSettings.targetDelay:
			c.releaseRequest(r) // the write waits for the client, as under HTTP/2 flow control
		}
	}
	c.requests = slices.DeleteFunc(c.requests, func(r *Request) bool {
		return r.destinationClaim.isReleased && r.linkClaim.isReleased
	})
}

// enqueueIfReady lets r wait while the socket has a backlog, or while acknowledgements that are due will
// make more room.
func (c *connection) enqueueIfReady(r *Request, state SocketState) {
	if r.flow.ScalesRequests { // A transfer within the delayed acknowledgement would measure nothing.
		r.Size = min(r.Size, int(max(c.destination.getChunkLimit(), 2*state.getDelayedAckSize(), minWriteSize)))
	}
	size := int64(r.Size)
	if c.knowsReceiveWindow {
		room := state.ReceiveWindow - state.InFlightSize - state.UnsentSize - framingSize
		size = min(size, max(room, minWriteSize))
	}
	if state.hasBacklog() || size < int64(r.Size)/2 && state.InFlightSize > state.getDelayedAckSize() {
		return
	}
	r.Size, r.isEnqueued = int(size), true
	for _, part := range []*claim{&r.destinationClaim, &r.linkClaim} {
		part.size, part.cost = size, int64(float64(size)*c.destination.getQueuedShare())
	}
	c.destination.window.enqueueClaim(r.flow.key, &r.destinationClaim)
}

func (c *connection) updateWrittenRequest(r *Request, state SocketState, now time.Time) {
	d, slack, sentSize := c.destination, state.getDelayedAckSize(), state.AcknowledgedSize+state.InFlightSize
	if r.endOffset == 0 {
		r.endOffset = sentSize + state.UnsentSize
	}
	if r.sentAt.IsZero() && sentSize >= r.endOffset-slack {
		r.sentAt = now
	}
	isAcknowledged := state.AcknowledgedSize >= r.endOffset-slack
	switch {
	case isAcknowledged && r.linkClaim.size > slack && state != SocketState{}:
		delay := now.Sub(r.sentAt)
		d.window.completeClaim(&r.destinationClaim, delay, d.baseDelay, now)
		d.link.completeClaim(&r.linkClaim, delay, d.baseDelay, now)
		c.releaseRequest(r)
	case isAcknowledged, state == SocketState{}, state.isBlockedByReceiver() && state.InFlightSize <= slack:
		c.releaseRequest(r)
	}
}

func (c *connection) releaseRequest(r *Request) {
	r.isEnqueued = true
	c.destination.window.releaseClaim(&r.destinationClaim)
	c.destination.link.releaseClaim(&r.linkClaim)
}
