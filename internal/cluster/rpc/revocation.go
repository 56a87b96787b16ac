package rpc

import (
	"errors"
	"maps"
	"sync"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/pki"
)

// ErrRevoked means that the certificate of the other end of a connection is revoked.
var ErrRevoked = errors.New("its certificate is revoked: run `faircam join` on that machine")

var errSuspended = errors.New("its certificate is from before a restore, and is refused until most record machines " +
	"have returned their revocations")

// Revocations refuses the peers whose certificates are revoked. The zero value refuses none.
type Revocations struct {
	mutex                 sync.Mutex
	minCredentialVersions map[string]pki.CredentialVersion // by node name
	suspendedBelow        pki.CredentialVersion
	conns                 sync.Map // each open revocableConn, as a key
}

type revocableConn interface {
	Peer() Peer
	Close() error
}

// Revoke refuses the certificates of a node below minCredentialVersion and closes their connections. A lower
// value than an earlier one has no effect, so an outdated copy of the control state restores no access.
func (r *Revocations) Revoke(nodeName string, minCredentialVersion pki.CredentialVersion) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if minCredentialVersion <= r.minCredentialVersions[nodeName] {
		return
	}
	if r.minCredentialVersions == nil {
		r.minCredentialVersions = map[string]pki.CredentialVersion{}
	}
	r.minCredentialVersions[nodeName] = minCredentialVersion
	r.closeRefusedConnections()
}

// CopyVersions returns the lowest valid credential version of each revoked node name.
func (r *Revocations) CopyVersions() map[string]pki.CredentialVersion {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.minCredentialVersions)
}

// Suspend refuses every certificate below minCredentialVersion until the next call, and closes its connections. It exempts
// control nodes, which have the key that signs certificates.
func (r *Revocations) Suspend(minCredentialVersion pki.CredentialVersion) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if minCredentialVersion != r.suspendedBelow {
		r.suspendedBelow = minCredentialVersion
		r.closeRefusedConnections()
	}
}

func (r *Revocations) closeRefusedConnections() {
	for key := range r.conns.Range {
		if conn := key.(revocableConn); r.checkPeer(conn.Peer()) != nil {
			_ = conn.Close()
		}
	}
}

func (r *Revocations) checkPeer(peer Peer) error {
	switch {
	case peer.CredentialVersion < r.minCredentialVersions[peer.Name]:
		return ErrRevoked
	case peer.CredentialVersion < r.suspendedBelow && peer.Role != cluster.RoleControl:
		return errSuspended
	}
	return nil
}

// admitConnection tracks conn until it is closed, unless it refuses the peer.
func (r *Revocations) admitConnection(conn revocableConn) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	err := r.checkPeer(conn.Peer())
	if err == nil {
		r.conns.Store(conn, nil)
	}
	return err
}
