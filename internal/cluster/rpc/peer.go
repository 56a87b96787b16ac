package rpc

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"strings"

	"google.golang.org/grpc/peer"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/pki"
)

// Peer is the authenticated identity of the other end of a connection.
type Peer struct {
	net.Addr
	Name              string
	Role              cluster.Role
	CredentialVersion pki.CredentialVersion // of its certificate
	// IsLocal means that the peer is in this process, and the connection passes buffers by reference.
	IsLocal bool
}

func identifyPeer(certificate *x509.Certificate, address net.Addr) Peer {
	subject := certificate.Subject
	return Peer{
		Addr: address, Name: subject.CommonName, Role: cluster.Role(strings.Join(subject.OrganizationalUnit, "")),
		CredentialVersion: pki.GetCredentialVersion(certificate),
	}
}

// GetPeer returns the caller of the handler that received ctx.
func GetPeer(ctx context.Context) Peer {
	var identity Peer
	if caller, ok := peer.FromContext(ctx); ok {
		identity, _ = caller.Addr.(Peer)
	}
	return identity
}

// peerConn is an authenticated connection.
type peerConn struct {
	*tls.Conn
	socket      *socket
	peer        Peer
	revocations *Revocations
}

func (c *peerConn) Peer() Peer { return c.peer }

func (c *peerConn) RemoteAddr() net.Addr { return c.peer }

// Close skips TLS's closing alert, which would block on a peer that does not read. Both protocols
// detect truncation through their length prefixes.
func (c *peerConn) Close() error {
	c.revocations.conns.Delete(c)
	return c.socket.Close()
}

// authenticate runs the TLS handshake on conn, and closes conn on failure. It first passes a revoked peer's connection
// to onRevoked.
func authenticate(ctx context.Context, conn net.Conn, wrap func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config,
	partition *Partition, revocations *Revocations, onRevoked func(*peerConn)) (*peerConn, error) {
	transport := newSocket(conn)
	secure := wrap(transport, config)
	if err := secure.HandshakeContext(ctx); err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("TLS handshake with %s: %w", conn.RemoteAddr(), err)
	}
	identity := identifyPeer(secure.ConnectionState().PeerCertificates[0], conn.RemoteAddr())
	transport.partition, transport.peerName = partition, identity.Name
	authenticated := &peerConn{Conn: secure, socket: transport, peer: identity, revocations: revocations}
	if err := revocations.admitConnection(authenticated); err != nil {
		if errors.Is(err, ErrRevoked) {
			onRevoked(authenticated)
		}
		_ = conn.Close()
		return nil, fmt.Errorf("node %q at %s: %w", identity.Name, identity.Addr, err)
	}
	return authenticated, nil
}
