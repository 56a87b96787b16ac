package controlclient

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/faircam/faircam/internal/cluster/rpc"
)

// heartbeatProtocol replaces HeartbeatMethod from cluster.FormatVersion3 on, at half of the leader's CPU. The node sends a
// frame with a Heartbeat, and the next only after the frame with the HeartbeatReply, so none queue up at a late leader.
const heartbeatProtocol rpc.Protocol = "heartbeat/1"

const (
	// minRedialInterval bounds the connection attempts to a control node that is down.
	minRedialInterval = 100 * time.Millisecond
	// linkTimeout ends a connection whose heartbeat is unanswered, as after a reboot of the other machine.
	linkTimeout = 15 * time.Second
)

// HeartbeatHandler answers a heartbeat of peer.
type HeartbeatHandler func(ctx context.Context, peer rpc.Peer, heartbeat *Heartbeat) HeartbeatReply

// ServeHeartbeats registers handler for both transports.
func ServeHeartbeats(server *rpc.Server, handler HeartbeatHandler) {
	HeartbeatMethod.Handle(server, rpc.FromAnyRole, func(ctx context.Context, heartbeat Heartbeat) (HeartbeatReply, error) {
		return handler(ctx, rpc.GetPeer(ctx), &heartbeat), nil
	})
	links := &linkServer{server: server, handler: handler}
	heartbeatProtocol.Handle(server, rpc.FromAnyRole, links.serveLink)
}

// linkServer serves heartbeatProtocol.
type linkServer struct {
	server  *rpc.Server
	handler HeartbeatHandler
	// hostedPeers maps the Heartbeat.LinkToken of each open link to its rpc.Peer.
	hostedPeers sync.Map
}

func (s *linkServer) serveLink(ctx context.Context, conn *rpc.FrameConn) {
	var ownToken string
	defer func() { s.hostedPeers.Delete(ownToken) }()
	for {
		var heartbeat Heartbeat
		if readMessage(conn, &heartbeat) != nil {
			return
		}
		if ownToken == "" && heartbeat.LinkToken != "" {
			if _, isTaken := s.hostedPeers.LoadOrStore(heartbeat.LinkToken, conn.Peer()); !isTaken {
				ownToken = heartbeat.LinkToken
			}
		}
		hosted := heartbeat.Hosted
		heartbeat.LinkToken, heartbeat.Hosted = "", nil
		reply := s.handler(ctx, conn.Peer(), &heartbeat)
		if reply.Err == nil && reply.LeaderAddress == "" { // Relays would delay the host's reply.
			reply.Hosted = s.answerHosted(ctx, hosted)
		}
		if writeMessage(conn, reply) != nil {
			return
		}
	}
}

func readMessage(conn *rpc.FrameConn, message any) error {
	_, payload, err := conn.ReadFrame()
	if err != nil {
		return err
	}
	defer payload.Release()
	return Decoder.Unmarshal(payload.Bytes, message)
}

func writeMessage(conn *rpc.FrameConn, message any) error {
	encoded, err := cbor.Marshal(message)
	if err != nil {
		return err
	}
	return conn.WriteFrame(0, encoded)
}

// heartbeatLink is one connection of heartbeatProtocol. It serves one call at a time.
type heartbeatLink struct {
	openedAt time.Time
	// ctx ends with the connection, and has the reason as its cause.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// connected is closed once conn is set.
	connected chan struct{}
	conn      *rpc.FrameConn
	replies   chan HeartbeatReply
	// isReplyPending means that an earlier call has given up on its reply.
	isReplyPending bool
	// token is the Heartbeat.LinkToken of a hosted node, and hasReplied means that the control node knows it.
	token      string
	hasReplied bool
}

func newHeartbeatLink(lifetime context.Context) *heartbeatLink {
	link := &heartbeatLink{openedAt: time.Now(), connected: make(chan struct{}), replies: make(chan HeartbeatReply, 1)}
	link.ctx, link.cancel = context.WithCancelCause(lifetime)
	return link
}

// run connects, and receives replies until the connection ends.
func (l *heartbeatLink) run(client *rpc.Client, address string) {
	conn, err := heartbeatProtocol.Dial(l.ctx, client, address)
	if err != nil {
		l.cancel(err)
		return
	}
	defer conn.Close()
	defer context.AfterFunc(l.ctx, func() { _ = conn.Close() })()
	l.conn = conn
	close(l.connected)
	for {
		var reply HeartbeatReply
		if err := readMessage(conn, &reply); err != nil {
			l.cancel(err)
			return
		}
		_ = conn.SetReadDeadline(time.Time{}) // The next read reports a closed connection.
		select {
		case l.replies <- reply:
		case <-l.ctx.Done():
			return
		}
	}
}

func (l *heartbeatLink) isConnected() bool {
	select {
	case <-l.connected:
		return l.ctx.Err() == nil
	default:
		return false
	}
}

func (l *heartbeatLink) close() { l.cancel(net.ErrClosed) }

// waitUntilIdle returns once a heartbeat can be sent without delay. Its errors are those of a gRPC call.
func (l *heartbeatLink) waitUntilIdle(ctx context.Context) error {
	if _, err := receiveFromLink(ctx, l, l.connected); err != nil || !l.isReplyPending {
		return err
	}
	_, err := l.receiveReply(ctx)
	return err
}

// call follows waitUntilIdle.
func (l *heartbeatLink) call(ctx context.Context, heartbeat *Heartbeat) (HeartbeatReply, error) {
	l.isReplyPending = true
	deadline, _ := ctx.Deadline()
	_, _ = l.conn.SetWriteDeadline(deadline), l.conn.SetReadDeadline(time.Now().Add(linkTimeout)) // as above
	if err := writeMessage(l.conn, heartbeat); err != nil {
		l.cancel(err)
	}
	return l.receiveReply(ctx)
}

func (l *heartbeatLink) receiveReply(ctx context.Context) (HeartbeatReply, error) {
	reply, err := receiveFromLink(ctx, l, l.replies)
	l.isReplyPending, l.hasReplied = err != nil, l.hasReplied || err == nil
	return reply, err
}

func receiveFromLink[Value any](ctx context.Context, link *heartbeatLink, channel <-chan Value) (value Value, err error) {
	select {
	case value = <-channel:
	case <-link.ctx.Done():
		err = status.Error(codes.Unavailable, context.Cause(link.ctx).Error())
	case <-ctx.Done():
		err = status.FromContextError(ctx.Err()).Err()
	}
	return value, err
}
