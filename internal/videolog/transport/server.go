package transport

import (
	"context"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/tick"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

// Limits of the requests of one connection that run or wait for their response to be sent.
const (
	maxConcurrentReads   = 32
	maxConcurrentQueries = 256
)

// maxRepairReads bounds, over all connections, the reads for repair that run or wait for their response to be sent. Every
// rebuilding node of a cluster can be waiting for the one with the slowest link.
const maxRepairReads = 32

// Both ends read the write lane only at their process's ticks, so that all peers' segments, announcements and answers
// share one wakeup (journal/shared-tick.md). A client that expects no answer looks only for the end of its connection.
const (
	requestReadPeriod  = 2 * tick.Interval
	responseReadPeriod = tick.Interval
	idleReadPeriod     = time.Minute
)

// Handler executes a request from peer and calls reply once, from any goroutine. It owns the
// request's segment. It must not block for a ping, an announcement, a write or a copy, and it must
// answer a read before it returns.
type Handler func(ctx context.Context, peer rpc.Peer, request protocol.Request, reply func(protocol.Response))

// Serve registers the handler of this node's replication requests.
func Serve(server *rpc.Server, handler Handler) {
	repairSlots := make(chan struct{}, maxRepairReads)
	readStreamProtocol.Handle(server, rpc.FromCapture.Or(rpc.FromRecord).Or(rpc.FromGateway),
		func(ctx context.Context, conn *rpc.FrameConn) {
			serveReadStream(ctx, conn, handler)
		})
	replicationProtocol.Handle(server, rpc.FromCapture.Or(rpc.FromRecord).Or(rpc.FromGateway),
		func(ctx context.Context, conn *rpc.FrameConn) {
			ctx, cancel := context.WithCancel(ctx)
			s := &session{
				peer: conn.Peer(), conn: conn, handler: handler, responses: newSendQueue[protocol.Response](),
				readSlots: make(chan struct{}, maxConcurrentReads), querySlots: make(chan struct{}, maxConcurrentQueries),
				repairSlots: repairSlots,
			}
			context.AfterFunc(ctx, func() { _ = conn.Close() })
			s.cancel = cancel
			s.group.Go(func() {
				_ = s.responses.sendItems(ctx, conn)
				_ = conn.Close()
				s.responses.close()
			})
			// The client learns of any failure through the closed connection.
			_ = receiveMessages(conn, func(received message[protocol.Request], attached segment.Segment) {
				received.Value.Segment = attached
				s.dispatchRequest(ctx, received.ID, received.Value)
			})
			cancel()
			s.group.Wait()
		})
}

type session struct {
	peer                  rpc.Peer
	conn                  *rpc.FrameConn
	isDeferred            bool
	handler               Handler
	responses             *sendQueue[protocol.Response]
	readSlots, querySlots chan struct{}
	repairSlots           chan struct{} // of all sessions
	cancel                context.CancelFunc
	group                 sync.WaitGroup
}

func (s *session) dispatchRequest(ctx context.Context, id uint64, request protocol.Request) {
	slots := s.querySlots
	switch selectLane(request.Kind) {
	case writeLane:
		if !s.isDeferred {
			s.isDeferred = true
			s.conn.DeferReads(requestReadPeriod)
		}
		s.handler(ctx, s.peer, request, s.buildReply(id, nil))
		return
	case readLane:
		if request.Mode == protocol.ReadForRepair {
			s.dispatchRepairRead(ctx, id, request)
			return
		}
		slots = s.readSlots
	case queryLane:
	}
	select {
	case slots <- struct{}{}:
		s.group.Go(func() { s.handler(ctx, s.peer, request, s.buildReply(id, func() { <-slots })) })
	case <-ctx.Done():
	}
}

// dispatchRepairRead ends the session if the read keeps its shared slot until its caller has given up.
func (s *session) dispatchRepairRead(ctx context.Context, id uint64, request protocol.Request) {
	select {
	case s.repairSlots <- struct{}{}:
		timeout := time.AfterFunc(CallTimeout, s.cancel)
		s.group.Go(func() {
			s.handler(ctx, s.peer, request, s.buildReply(id, func() {
				timeout.Stop()
				<-s.repairSlots
			}))
		})
	case <-ctx.Done():
	}
}

func (s *session) buildReply(id uint64, onSent func()) func(protocol.Response) {
	return func(response protocol.Response) {
		item := outgoing[protocol.Response]{
			message: message[protocol.Response]{ID: id, Value: response}, segment: response.Segment, onSent: onSent,
		}
		if !s.responses.tryPush(item) {
			item.finish()
		}
	}
}
