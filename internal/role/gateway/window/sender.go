package window

import (
	"net"
	"strconv"
	"sync"
	"time"
)

const (
	// ChunkSize is the most that one Request should cover.
	ChunkSize = 64 << 10
	// The kernel does not signal acknowledgements, so sockets are polled. The interval of one socket is the
	// time since its last write, divided by inFlightPollDivisor while an acknowledgement is due and by
	// waitingPollDivisor otherwise.
	minPollInterval     = time.Millisecond
	maxPollInterval     = 50 * time.Millisecond
	inFlightPollDivisor = 16
	waitingPollDivisor  = 4
)

var linkSettings = settings{
	targetDelay: 12 * time.Millisecond, minLimit: ChunkSize / 8, initialLimit: 4 * ChunkSize, maxLimit: 32 * ChunkSize,
	quantum: ChunkSize,
}

// A destination's delay includes the queue of the gateway's link. Its target is higher, so that its window
// shrinks only for a queue of its own.
var destinationSettings = settings{
	targetDelay: 3 * linkSettings.targetDelay, minLimit: linkSettings.minLimit, initialLimit: linkSettings.initialLimit,
	maxLimit: linkSettings.maxLimit, quantum: ChunkSize,
}

// Sender shares a gateway's network among bulk responses. It is safe for concurrent use.
//
// A request passes three stages. Its connection must have sent its earlier bytes, so that an alert on the
// same connection finds no backlog in the socket. The window of its destination address then protects the
// client's link, and is shared among that client's flows. The window of its local address protects the
// gateway's link, and is shared among destinations.
type Sender struct {
	mutex        sync.Mutex
	links        map[string]*window // by local address
	destinations map[route]*destination
	connections  map[Socket]*connection
	// busy has the connections with requests. The poller runs while it is not empty.
	busy      map[*connection]struct{}
	isPolling bool
	flowCount uint64
}

type route struct{ local, remote string }

type destination struct {
	route
	window, link *window
	// baseDelay is the smallest round-trip time of the destination's connections.
	baseDelay       time.Duration
	connectionCount int
}

// getQueuedShare returns the share of the bytes in flight that are in a queue, and not on the wire, when
// the queueing delay is at its target. Only that share counts, so a distant client takes no more of a
// window than a near one with the same rate.
func (d *destination) getQueuedShare() float64 {
	return float64(linkSettings.targetDelay) / (float64(linkSettings.targetDelay) + float64(d.baseDelay))
}

// setBaseDelay converts the window's bounds on the bytes in flight to its costs, which count only the queued share. They
// remain the minimum of a near destination, and what it delivers in twice the target delay plus delay.
func (d *destination) setBaseDelay(delay time.Duration) {
	d.baseDelay = delay
	d.window.minLimit = int64(float64(destinationSettings.minLimit) * d.getQueuedShare())
	d.window.costPerDeliveredByte = (1 + float64(delay)/float64(2*destinationSettings.targetDelay)) * d.getQueuedShare()
}

// getChunkLimit returns the size with which the transfers that are always allowed fit in the window.
func (d *destination) getChunkLimit() int64 {
	limit := int64(float64(d.window.limit) / d.getQueuedShare())
	return min(limit, int64(d.window.deliveredSize)) / minHeldCount
}

// NewSender returns a sender without flows.
func NewSender() *Sender {
	return &Sender{
		links: map[string]*window{}, destinations: map[route]*destination{}, connections: map[Socket]*connection{},
		busy: map[*connection]struct{}{},
	}
}

// Flow is the bulk data of one response. It has at most one unfinished Request.
type Flow struct {
	// ScalesRequests reduces each Request.Size to what the destination has just shown that it can take, which the caller
	// must obey. Without it, a window cannot go below ChunkSize in each probeInterval, or 5 Mbit/s, and delays alerts by
	// seconds on a thinner link. It is off by default because the capped-link scenarios were tuned without it. Turn it on
	// for a station's link (journal/cells-and-hub.md). Set it before the first Request.
	ScalesRequests bool

	sender     *Sender
	connection *connection
	key        string
	request    *Request
}

// OpenFlow starts a flow on a TCP or TLS connection, which other flows may share. The caller closes it.
func (s *Sender) OpenFlow(conn net.Conn) *Flow {
	local, _, _ := net.SplitHostPort(conn.LocalAddr().String())
	remote, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
	if local == remote {
		local = "" // this traffic does not leave the machine
	}
	return s.openSocketFlow(newSocket(conn), route{local, remote})
}

func (s *Sender) openSocketFlow(socket Socket, path route) *Flow {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.links[path.local] == nil {
		s.links[path.local] = newWindow(linkSettings)
	}
	if s.destinations[path] == nil {
		s.destinations[path] = &destination{
			route: path, window: newWindow(destinationSettings), link: s.links[path.local],
		}
	}
	if s.connections[socket] == nil {
		s.connections[socket] = &connection{socket: socket, destination: s.destinations[path], writtenAt: time.Now()}
		s.destinations[path].connectionCount++
	}
	c := s.connections[socket]
	c.flowCount++
	s.flowCount++
	return &Flow{sender: s, connection: c, key: strconv.FormatUint(s.flowCount, 36)}
}

// Close abandons an unfinished request. The bytes of finished ones count until they are acknowledged.
func (f *Flow) Close() {
	s, c := f.sender, f.connection
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if f.request != nil {
		c.releaseRequest(f.request)
	}
	c.destination.window.waiting.Remove(f.key)
	c.flowCount--
	s.serveConnection(c)
}

// Request is the permission to write some bytes.
type Request struct {
	// Granted is closed when the caller may write.
	Granted <-chan struct{}
	// Size is how many of the bytes the receiver has room for, and is valid after Granted. A caller that can
	// divide its data writes no more. Bytes that wait in the socket later leave it outside the window.
	Size int

	flow                  *Flow
	destinationClaim      claim
	linkClaim             claim
	isEnqueued, isWritten bool
	// endOffset is the socket's offset after the request's bytes, and sentAt when TCP had sent them.
	endOffset int64
	sentAt    time.Time
}

// Request asks to write size bytes. After Granted, the caller writes and flushes them and calls Finish.
func (f *Flow) Request(size int) *Request {
	s, c := f.sender, f.connection
	granted := make(chan struct{})
	r := &Request{Granted: granted, Size: size, flow: f}
	r.linkClaim = claim{onGrant: func(time.Time) { close(granted) }}
	r.destinationClaim = claim{onGrant: func(time.Time) {
		c.destination.link.enqueueClaim(c.destination.remote, &r.linkClaim)
	}}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	f.request, c.requests = r, append(c.requests, r)
	s.serveConnection(c)
	return r
}

// Finish reports that the request's bytes are in the socket.
func (r *Request) Finish() {
	s, c := r.flow.sender, r.flow.connection
	s.mutex.Lock()
	defer s.mutex.Unlock()
	r.flow.request, r.isWritten, c.writtenAt = nil, true, time.Now()
	c.destination.window.recordWrite(&r.destinationClaim)
	c.destination.link.recordWrite(&r.linkClaim)
	s.serveConnection(c)
}

// serveConnection polls the socket and grants what that allows. The mutex must be held.
func (s *Sender) serveConnection(c *connection) {
	now, d := time.Now(), c.destination
	c.updateRequests(now)
	d.window.grantClaims(now)
	d.link.grantClaims(now)
	if len(c.requests) > 0 {
		s.busy[c] = struct{}{}
		if !s.isPolling {
			s.isPolling = true
			go s.pollConnections()
		}
		return
	}
	delete(s.busy, c)
	if c.flowCount > 0 {
		return
	}
	delete(s.connections, c.socket)
	d.connectionCount--
	if d.connectionCount == 0 {
		delete(s.destinations, d.route)
		d.link.waiting.Remove(d.remote)
	}
}

func (s *Sender) pollConnections() {
	for isPolling := true; isPolling; {
		time.Sleep(minPollInterval)
		s.mutex.Lock()
		now := time.Now()
		for c := range s.busy {
			if c.isPollDue(now) {
				s.serveConnection(c)
			}
		}
		isPolling = len(s.busy) > 0
		s.isPolling = isPolling
		s.mutex.Unlock()
	}
}
