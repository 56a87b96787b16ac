package rpc

import (
	"errors"
	"sync"

	"github.com/faircam/faircam/internal/cluster/pki"
)

// ErrRevoked means that the certificate of the other end of a connection is revoked.
var ErrRevoked = errors.New("its certificate is revoked: run `faircam join` on that machine")

// Revocations refuses the peers whose certificates are revoked. The zero value refuses none.
type Revocations struct {
	mutex          sync.Mutex
	minGenerations map[string]pki.Generation // by node name
	conns          sync.Map                  // each open *peerConn, as a key
}

// Revoke refuses the certificates of a node below minGeneration and closes their connections. A lower
// value than an earlier one has no effect, so an outdated copy of the control state restores no access.
func (r *Revocations) Revoke(nodeName string, minGeneration pki.Generation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if minGeneration <= r.minGenerations[nodeName] {
		return
	}
	if r.minGenerations == nil {
		r.minGenerations = map[string]pki.Generation{}
	}
	r.minGenerations[nodeName] = minGeneration
	for key := range r.conns.Range {
		if conn := key.(*peerConn); r.isRevoked(conn) {
			_ = conn.Close()
		}
	}
}

func (r *Revocations) isRevoked(conn *peerConn) bool {
	return conn.peer.Generation < r.minGenerations[conn.peer.Name]
}

// admitConnection tracks conn until it is closed, or returns ErrRevoked.
func (r *Revocations) admitConnection(conn *peerConn) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isRevoked(conn) {
		return ErrRevoked
	}
	r.conns.Store(conn, nil)
	return nil
}
