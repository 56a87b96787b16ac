package consensus

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/embed"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

// A node that has lost its quorum for good starts a new generation, in which it is the only voter. Invariants:
//
//  1. A node stores the highest generation that it has seen before it acts on it.
//  2. A node runs a member only with a log of that generation. Any other log is discarded when it joins as a learner.
//  3. A node that knows of a generation above zero never creates a cluster, except as the origin of that generation.

const (
	// announceMethod passes the caller's generation to a control node that may have missed it.
	announceMethod rpc.Method[cluster.ControlGeneration, rpc.Empty] = "consensus.v1/AnnounceGeneration"

	// knownGenerationFile and recoveryFile are in the node's data directory. recoveryFile has the generation that this
	// node has been asked to start, until it leads.
	knownGenerationFile = "etcd-generation.json"
	recoveryFile        = "etcd-recovery.json"
	// logGenerationFile and learnerFile are in etcd's directory. learnerFile exists until the log is complete.
	logGenerationFile = "generation.json"
	learnerFile       = "learner"
)

// ErrSuperseded means that the control nodes have recovered their quorum without this one.
var ErrSuperseded = errors.New("the control nodes have started a new generation")

// GetGeneration returns the highest generation that this node has seen.
func (m *Manager) GetGeneration() cluster.ControlGeneration { return *m.generation.Load() }

// ObserveGeneration takes the generation that a peer has sent. It returns ErrSuperseded if the running member's log is
// from an earlier one. That member's Superseded channel is then closed.
func (m *Manager) ObserveGeneration(generation cluster.ControlGeneration) error {
	if generation.Number > m.GetGeneration().Number {
		if expected := m.signGeneration(generation.Number); !hmac.Equal(expected.MAC[:], generation.MAC[:]) {
			return fmt.Errorf("control generation %d is not from this cluster: delete the sender's control-generation.json",
				generation.Number)
		}
		if err := m.raiseCredentialVersion(generation); err != nil {
			return err
		}
	}
	if member := m.member.Load(); member != nil && member.generation < m.GetGeneration().Number {
		member.supersede()
		return ErrSuperseded
	}
	return nil
}

func (m *Manager) raiseCredentialVersion(generation cluster.ControlGeneration) error {
	m.generationMutex.Lock()
	defer m.generationMutex.Unlock()
	if generation.Number <= m.GetGeneration().Number {
		return nil
	}
	m.env.Logger.Warn("adopting a new control generation", "generation", generation.Number)
	err := controlclient.WriteGeneration(filepath.Join(m.env.Config.DataDir, knownGenerationFile), generation)
	if err == nil {
		m.generation.Store(&generation)
	}
	return err
}

func (m *Manager) signGeneration(number int64) cluster.ControlGeneration {
	mac := hmac.New(sha256.New, []byte(m.env.Credentials.Authority.Root.PrivateKey))
	fmt.Fprintf(mac, "control generation %d", number)
	return cluster.ControlGeneration{Number: number, MAC: [sha256.Size]byte(mac.Sum(nil))}
}

// isFileCurrent reports whether the generation in the file at path is the known one. A missing file holds zero.
func (m *Manager) isFileCurrent(path string) bool {
	stored, err := controlclient.ReadGeneration(path)
	return err == nil && stored.Number == m.GetGeneration().Number
}

func (m *Manager) hasCurrentLog() bool {
	return m.hasLog() && m.isFileCurrent(filepath.Join(getDataDirectory(m.env), logGenerationFile))
}

func (m *Manager) isRecoveryPending() bool {
	return m.GetGeneration().Number != 0 && m.isFileCurrent(filepath.Join(m.env.Config.DataDir, recoveryFile))
}

// recoverQuorum makes this node the only voter of a new generation, and returns once it leads. It refuses while the
// control nodes can elect a leader, or another one is running with a more recent log.
func (m *Manager) recoverQuorum(ctx context.Context, _ rpc.Empty) (rpc.Empty, error) {
	m.joinMutex.Lock()
	defer m.joinMutex.Unlock()
	if !m.isRecoveryPending() {
		if err := m.checkQuorumIsLost(ctx); err != nil {
			return rpc.Empty{}, err
		}
		generation := m.signGeneration(max(m.GetGeneration().Number+1, time.Now().UnixMicro()))
		if err := controlclient.WriteGeneration(filepath.Join(m.env.Config.DataDir, recoveryFile), generation); err != nil {
			return rpc.Empty{}, err
		}
		if err := m.ObserveGeneration(generation); err != nil && !errors.Is(err, ErrSuperseded) {
			return rpc.Empty{}, err
		}
	}
	for m.isRecoveryPending() {
		if !concurrency.Sleep(ctx, pollInterval) {
			return rpc.Empty{}, ctx.Err()
		}
	}
	return rpc.Empty{}, nil
}

var errElectionPossible = errors.New("enough control nodes are running to elect a leader: check the network between them")

// checkQuorumIsLost awaits the result of an election that the running control nodes can hold.
func (m *Manager) checkQuorumIsLost(ctx context.Context) error {
	for startedAt := time.Now(); ; {
		err := m.compareWithPeers(ctx)
		if !errors.Is(err, errElectionPossible) || time.Since(startedAt) > electionTimeout ||
			!concurrency.Sleep(ctx, pollInterval) {
			return err
		}
	}
}

func (m *Manager) compareWithPeers(ctx context.Context) error {
	if !HasCompleteLog(m.env.Config.DataDir) { // It may know only the peers that have contacted it.
		concurrency.Sleep(ctx, ContactInterval+absenceTimeout-time.Since(m.startedAt))
	}
	facts := startFacts{}
	facts.peers, _ = m.queryPeers(ctx, m.listPeerAddresses(), absenceTimeout)
	member := m.member.Load()
	if member != nil && member.generation < m.GetGeneration().Number {
		member = nil
	}
	if member != nil && member.isVoting() && len(member.ListMembers()) == 1 {
		return ctx.Err() // A restore is repeated.
	}
	// A slow read proves nothing. Raft itself gives up a leader that has no quorum.
	for member != nil && member == m.member.Load() && member.server.Leader() != 0 && concurrency.Sleep(ctx, pollInterval) {
		if member.hasCaughtUp(ctx) {
			return fmt.Errorf("the control nodes have a quorum, and %s leads: decommission the lost ones instead",
				member.GetLeaderName())
		}
	}
	self := m.getPeerState()
	for _, peer := range facts.peers {
		if peer.IsLeader {
			return fmt.Errorf("control node %s leads: check the network between it and this node", peer.Name)
		}
		if peer.hasState() && (peer.IsVoting && peer.AppliedIndex > self.AppliedIndex || !self.hasState()) {
			return fmt.Errorf("control node %s has a more recent state: run this command on its machine", peer.Name)
		}
	}
	facts.peers[m.env.Config.Advertise] = self
	if facts.hasQuorumWithoutSelf() {
		return errElectionPossible
	}
	return ctx.Err()
}

// startNewGeneration keeps the state of the local log, if there is a complete one. The leader then recovers what that
// lacks from the views of the other nodes.
func (m *Manager) startNewGeneration() (*Member, error) {
	directory := getDataDirectory(m.env)
	if m.isLogIncomplete() || !m.hasLog() {
		if err := os.RemoveAll(directory); err != nil {
			return nil, err
		}
		if err := os.Rename(m.getDiscardedDirectory(), directory); err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
	}
	generation := m.GetGeneration()
	if err := m.labelLog(generation); err != nil {
		return nil, err
	}
	m.env.Logger.Warn("starting a new control generation as its only voter", "generation", generation.Number)
	return startMember(m.env, m.config, memberOptions{
		peers: map[string]string{m.env.Config.Name: m.config.PeerAdvertise}, clusterState: embed.ClusterStateFlagNew,
		generation: generation.Number, removesOtherMembers: m.hasLog(),
	})
}

func (m *Manager) labelLog(generation cluster.ControlGeneration) error {
	if err := os.MkdirAll(getDataDirectory(m.env), 0o700); err != nil {
		return err
	}
	return controlclient.WriteGeneration(filepath.Join(getDataDirectory(m.env), logGenerationFile), generation)
}

// finishStart removes the files that only an incomplete start needs.
func (m *Manager) finishStart(member *Member) error {
	// The previous log must outlast learnerFile in a power failure.
	if err := removeDurably(filepath.Join(getDataDirectory(m.env), learnerFile)); err != nil {
		return err
	}
	paths := []string{m.getDiscardedDirectory(), filepath.Join(m.env.Config.DataDir, bootstrapFile)}
	if member.generation == m.GetGeneration().Number {
		paths = append(paths, filepath.Join(m.env.Config.DataDir, recoveryFile))
	}
	var err error
	for _, path := range paths {
		err = errors.Join(err, removeDurably(path))
	}
	return err
}

func removeDurably(path string) error {
	return errors.Join(os.RemoveAll(path), vfs.OS{}.SyncDirectory(filepath.Dir(path)))
}

// announceGeneration stops any member of an earlier generation at addresses.
func (m *Manager) announceGeneration(ctx context.Context, addresses []string) {
	if generation := m.GetGeneration(); generation.Number != 0 {
		addresses = slices.DeleteFunc(slices.Clone(addresses), m.isOwnAddress)
		callPeers(ctx, addresses, queryTimeout, func(ctx context.Context, address string) {
			_, _ = announceMethod.Call(ctx, m.env.Client, address, generation) // The next call of Maintain repeats it.
		})
	}
}
