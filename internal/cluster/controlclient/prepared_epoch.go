package controlclient

import (
	"math/rand/v2"
	"sync"

	"github.com/faircam/faircam/internal/cluster"
)

// preparedEpochs claims the epochs that the leader opens for this process when it gives it a dead node's cameras.
// The token is in the heartbeats and becomes their RequestID, so no other process of this node can claim one.
type preparedEpochs struct {
	token uint64 // zero if the leader must prepare none

	mutex          sync.Mutex
	claimedNumbers map[string]uint32 // by camera
}

// newEpochToken returns zero for a node that stores plaintext, because prepared epochs are cluster.FormatEncrypted.
func newEpochToken(role cluster.Role, storesPlaintext bool) uint64 {
	if role != cluster.RoleCapture || storesPlaintext {
		return 0
	}
	return rand.Uint64() | 1
}

// claimEpoch returns the latest epoch of camera if it was prepared for this process, at most once.
func (p *preparedEpochs) claimEpoch(camera *cluster.Camera) (_ cluster.Epoch, found bool) {
	epoch, _ := camera.GetLatestEpoch()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.token == 0 || epoch.RequestID != p.token || epoch.Owner != camera.Owner || epoch.Seal != nil ||
		epoch.Number <= p.claimedNumbers[camera.ID] {
		return cluster.Epoch{}, false
	}
	if p.claimedNumbers == nil {
		p.claimedNumbers = map[string]uint32{}
	}
	p.claimedNumbers[camera.ID] = epoch.Number
	return epoch, true
}
