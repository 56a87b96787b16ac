package consensus

import (
	"context"
	"crypto/rand"
	"os"
	"path/filepath"

	"github.com/faircam/faircam/internal/cluster/rpc"
)

// A stop token proves that a disk was not rolled back, so that a member keeps its vote through an orderly restart. The
// node writes it after its member has stopped, and gives it to the leader. The leader holds it in memory, for its term
// and until it next hears from the node, and confirms it once. An earlier image of the disk has another token.

const (
	registerStopMethod rpc.Method[string, bool] = "consensus.v1/RegisterStop"
	confirmStopMethod  rpc.Method[string, bool] = "consensus.v1/ConfirmStop"

	stopTokenFile = "stop-token" // in etcd's directory
)

type registeredStop struct {
	token  string
	leader *Member
	term   uint64
}

func (m *Manager) getStopTokenPath() string {
	return filepath.Join(getDataDirectory(m.env), stopTokenFile)
}

// registerStop ignores errors, after which the node rejoins as a learner.
func (m *Manager) registerStop() {
	nonce := rand.Text()
	if os.WriteFile(m.getStopTokenPath(), []byte(nonce), 0o600) == nil {
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		callPeers(ctx, m.listPeerAddresses(), absenceTimeout, func(ctx context.Context, address string) {
			if isStored, _ := registerStopMethod.Call(ctx, m.env.Client, address, m.buildStopToken(nonce)); isStored {
				cancel()
			}
		})
	}
}

// buildStopToken includes the peer address, which only a rejoin can change.
func (m *Manager) buildStopToken(nonce string) string { return nonce + " " + m.config.PeerAdvertise }

// redeemStopToken reports whether the leader confirms that the local log is as the member left it.
func (m *Manager) redeemStopToken(ctx context.Context, leaderAddress string) bool {
	nonce, err := os.ReadFile(m.getStopTokenPath())
	if err != nil || os.Remove(m.getStopTokenPath()) != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	isConfirmed, err := confirmStopMethod.Call(ctx, m.env.Client, leaderAddress, m.buildStopToken(string(nonce)))
	return err == nil && isConfirmed
}

func (m *Manager) storeStopToken(ctx context.Context, token string) (bool, error) {
	if member := m.member.Load(); member != nil && member.IsLeader() {
		m.stops.Store(rpc.GetPeer(ctx).Name, registeredStop{token, member, member.server.Term()})
		return true, nil
	}
	return false, nil
}

func (m *Manager) confirmStopToken(ctx context.Context, token string) (bool, error) {
	name, member := rpc.GetPeer(ctx).Name, m.member.Load()
	stored, _ := m.stops.LoadAndDelete(name)
	return member != nil && stored == registeredStop{token, member, member.server.Term()} && member.ListMembers()[name] &&
		m.mayJoin(name), nil
}

// DeleteStopToken notes that the named control node has been running.
func (m *Manager) DeleteStopToken(name string) { m.stops.Delete(name) }
