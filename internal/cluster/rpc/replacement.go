package rpc

import (
	"context"
	"time"

	"github.com/faircam/faircam/internal/cluster"
)

// nodeAddressProtocol is all that a revoked peer can use. Its one frame has the address that is registered for the
// peer's name. Any other peer's connection is closed without a frame, as by earlier releases.
const nodeAddressProtocol Protocol = "node-address/1"

// ServeNodeAddresses lets a revoked peer learn whether another machine has taken its name.
func (s *Server) ServeNodeAddresses(getNodeAddress func(name string) string) {
	s.getNodeAddress.Store(&getNodeAddress)
}

func (s *Server) answerRevokedPeer(conn *peerConn) {
	getNodeAddress := s.getNodeAddress.Load()
	if getNodeAddress != nil && conn.ConnectionState().NegotiatedProtocol == string(nodeAddressProtocol) {
		_ = conn.SetWriteDeadline(time.Now().Add(handshakeTimeout))
		_ = newNetworkFrameConn(conn).WriteFrame(0, []byte((*getNodeAddress)(conn.peer.Name))) // The peer asks again.
	}
}

// FetchAddressIfRevoked returns the address that the control node at controlAddress has for this client's name. It
// returns "" unless that node answers that the client's certificate is revoked.
func (c *Client) FetchAddressIfRevoked(ctx context.Context, controlAddress string) string {
	conn, err := nodeAddressProtocol.Dial(ctx, c, controlAddress)
	if err != nil {
		return ""
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	_, payload, err := conn.ReadFrame()
	if err != nil {
		return ""
	}
	defer payload.Release()
	if conn.Peer().Role != cluster.RoleControl {
		return ""
	}
	return string(payload.Bytes)
}
