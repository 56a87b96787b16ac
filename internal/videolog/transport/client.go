package transport

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

const (
	// CallTimeout bounds Client.Call.
	CallTimeout = 10 * time.Second

	idleTimeout = 2 * time.Minute
	// redialDelay is how long calls fail at once after a dial was refused.
	redialDelay = 50 * time.Millisecond
)

// lane selects one of a node's connections, so that no kind of traffic queues behind another.
type lane int

const (
	writeLane lane = iota
	queryLane
	readLane
)

func selectLane(kind protocol.Kind) lane {
	switch kind {
	case protocol.KindPing, protocol.KindAnnounce, protocol.KindWrite, protocol.KindCopy:
		return writeLane
	case protocol.KindRead:
		return readLane
	default:
		return queryLane
	}
}

// Client sends requests to nodes by name. It is safe for concurrent use and never blocks.
type Client struct {
	rpcClient *rpc.Client
	directory protocol.Directory
	ctx       context.Context
	cancel    context.CancelFunc
	group     sync.WaitGroup

	mutex  sync.Mutex
	routes map[routeKey]*route
	lastID uint64
}

type routeKey struct {
	node string
	lane lane
}

// route is one lane to one node. Its fields are guarded by the client's mutex.
type route struct {
	requests     *sendQueue[protocol.Request] // nil without a connection
	calls        map[uint64]call
	deferredConn *rpc.FrameConn // the connection of a write lane, or nil
	silentSince  time.Time
	nextDial     time.Time
}

// updateReadPeriod is called when calls has become empty or non-empty.
func (r *route) updateReadPeriod() {
	if r.deferredConn != nil && len(r.calls) > 0 {
		r.deferredConn.DeferReads(responseReadPeriod)
	} else if r.deferredConn != nil {
		r.deferredConn.DeferReads(idleReadPeriod)
	}
}

type call struct {
	done  func(protocol.Response)
	timer *time.Timer // nil without a timeout
	// query is the request while it may be sent once more. A partition can end a connection after it has
	// healed, by a timeout or by the peer's reset, and that says nothing about the peer.
	query *protocol.Request
}

func (c call) finish(response protocol.Response) {
	if c.timer != nil {
		c.timer.Stop()
	}
	c.done(response)
}

// NewClient returns a client that resolves node names through directory.
func NewClient(rpcClient *rpc.Client, directory protocol.Directory) *Client {
	ctx, cancel := context.WithCancel(context.Background())
	return &Client{rpcClient: rpcClient, directory: directory, ctx: ctx, cancel: cancel, routes: map[routeKey]*route{}}
}

// Close ends all connections and fails their calls.
func (c *Client) Close() {
	c.mutex.Lock()
	c.cancel()
	c.mutex.Unlock()
	c.group.Wait()
}

// Call sends a request and takes its segment. It calls done once, on another goroutine, with the
// response, or with StatusUnavailable after a connection failure or CallTimeout. done must not block.
func (c *Client) Call(node string, request protocol.Request, done func(protocol.Response)) {
	c.Send(node, request, nil, done)
}

// Send is Call when sent is nil. Otherwise it has no timeout, and calls sent, on another goroutine,
// once the request has left the send queue.
func (c *Client) Send(node string, request protocol.Request, sent func(), done func(protocol.Response)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastID++
	id, r := c.lastID, c.connectRoute(routeKey{node, selectLane(request.Kind)})
	item := outgoing[protocol.Request]{
		message: message[protocol.Request]{ID: id, Value: request}, segment: request.Segment, onSent: sent,
	}
	pending := call{done: done}
	if selectLane(request.Kind) != writeLane {
		pending.query = new(request)
	}
	if r.requests == nil || !r.requests.tryPush(item) {
		go func(dropped outgoing[protocol.Request]) {
			dropped.finish()
			done(protocol.Response{Message: "no connection"})
		}(item)
		return
	}
	if sent == nil {
		pending.timer = time.AfterFunc(CallTimeout, func() {
			if _, found := c.takeCall(r, id, false); found {
				done(protocol.Response{Message: fmt.Sprintf("no answer within %s", CallTimeout)})
			}
		})
	}
	if r.calls[id] = pending; len(r.calls) == 1 {
		r.updateReadPeriod()
	}
	if r.silentSince.IsZero() {
		r.silentSince = time.Now()
	}
}

// GetSilence returns for how long node has sent nothing although it owes an answer on the
// connection for requests of the given kind.
func (c *Client) GetSilence(node string, kind protocol.Kind) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if r := c.routes[routeKey{node, selectLane(kind)}]; r != nil && !r.silentSince.IsZero() {
		return time.Since(r.silentSince)
	}
	return 0
}

func (c *Client) connectRoute(key routeKey) *route {
	r := c.routes[key]
	if r == nil {
		r = &route{calls: map[uint64]call{}}
		c.routes[key] = r
	}
	if r.requests == nil && c.ctx.Err() == nil && time.Now().After(r.nextDial) {
		requests := newSendQueue[protocol.Request]()
		r.requests = requests
		c.group.Go(func() {
			conn, err := c.dialNode(c.ctx, replicationProtocol, key.node)
			if err == nil && key.lane == writeLane {
				c.mutex.Lock()
				r.deferredConn = conn
				r.updateReadPeriod()
				c.mutex.Unlock()
			}
			if err == nil {
				err = c.exchangeMessages(conn, r, requests)
			}
			requests.close()
			c.failCalls(key, err, conn == nil)
		})
	}
	return r
}

func (c *Client) dialNode(ctx context.Context, wireProtocol rpc.Protocol, name string) (*rpc.FrameConn, error) {
	node, found := c.directory.GetNode(name)
	if !found {
		return nil, fmt.Errorf("node %q is not in this node's view", name)
	}
	conn, err := wireProtocol.Dial(ctx, c.rpcClient, node.Address)
	if err == nil && conn.Peer().Name != name {
		_ = conn.Close()
		return nil, fmt.Errorf("address %s of node %q now belongs to %q", node.Address, name, conn.Peer().Name)
	}
	return conn, err
}

func (c *Client) exchangeMessages(conn *rpc.FrameConn, r *route, requests *sendQueue[protocol.Request]) error {
	ctx, cancel := context.WithCancel(c.ctx)
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() {
		_ = requests.sendItems(ctx, conn)
		cancel()
	})
	_ = conn.SetReadDeadline(time.Now().Add(idleTimeout))
	return receiveMessages(conn, func(received message[protocol.Response], attached segment.Segment) {
		_ = conn.SetReadDeadline(time.Now().Add(idleTimeout))
		received.Value.Segment = attached
		if pending, found := c.takeCall(r, received.ID, true); found {
			pending.finish(received.Value)
		} else {
			attached.Body.Release()
		}
	})
}

func (c *Client) takeCall(r *route, id uint64, isAnswered bool) (call, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	pending, found := r.calls[id]
	if delete(r.calls, id); len(r.calls) == 0 {
		r.updateReadPeriod()
	}
	if isAnswered {
		r.silentSince = time.Time{}
		if len(r.calls) > 0 {
			r.silentSince = time.Now()
		}
	}
	return pending, found
}

// failCalls handles the end of a route's connection. Queries move to a new one, unless the node refused.
func (c *Client) failCalls(key routeKey, err error, hasDialFailed bool) {
	c.mutex.Lock()
	r := c.routes[key]
	calls := r.calls
	r.requests, r.deferredConn, r.calls = nil, nil, map[uint64]call{}
	if networkErr, ok := errors.AsType[net.Error](err); !ok || !networkErr.Timeout() {
		r.silentSince = time.Time{}
		if hasDialFailed {
			r.nextDial = time.Now().Add(redialDelay)
		}
	}
	maps.DeleteFunc(calls, func(id uint64, pending call) bool { return c.resendQuery(key, id, pending) })
	c.mutex.Unlock()
	for _, pending := range calls {
		pending.finish(protocol.Response{Message: err.Error()})
	}
}

func (c *Client) resendQuery(key routeKey, id uint64, pending call) bool {
	if pending.query == nil {
		return false
	}
	r := c.connectRoute(key)
	if r.requests == nil || !r.requests.tryPush(outgoing[protocol.Request]{
		message: message[protocol.Request]{ID: id, Value: *pending.query},
	}) {
		return false
	}
	pending.query = nil
	r.calls[id] = pending
	return true
}
