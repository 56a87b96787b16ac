package consensus

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

const (
	queryTimeout = 400 * time.Millisecond
	joinTimeout  = 5 * time.Second
	pollInterval = 50 * time.Millisecond
	// absenceTimeout is how long a control node must be silent before an operator's command treats it as lost.
	absenceTimeout = 3 * time.Second
	// electionTimeout is how long a starting member waits for running peers to elect a leader without it.
	electionTimeout = 10 * time.Second
	// pendingPeerTimeout is how long a starting member waits for slow peers before it trusts its log.
	pendingPeerTimeout = 10 * time.Second
	// readyTimeout is how long a started member waits for a leader before it asks its peers again.
	readyTimeout = 15 * time.Second
	// minLogBytes is the space of a new member's two log files and a small database.
	minLogBytes = 6 << 20
)

const (
	recoveryAdvice = "; if most control machines are lost for good, run `faircam recover-quorum` on this one"
	emptyLogAdvice = "; this node has no control state: start the other control machines or, if all have lost theirs, " +
		"see \"Lost control machines\" in docs/operate.md"
)

// errRetry marks a failed start that a later attempt may fix.
var errRetry = errors.New("control node cannot join yet")

// startAction is what a starting member does next.
type startAction int

const (
	actionWait      startAction = iota
	actionRejoin                // catch up as a learner, unless the leader confirms the local log
	actionResume                // vote with the local log
	actionBootstrap             // create the cluster
	actionRecover               // start a new generation
)

// startFacts is what a starting member knows.
type startFacts struct {
	peers              map[string]peerState
	generation         cluster.ControlGeneration
	isRecoveryPending  bool
	hasLog             bool // of generation
	isInitialMember    bool
	initialMemberCount int
	// hasDiscovered means that every known peer has answered, or the discovery timeout has passed.
	hasDiscovered bool
	// electionOverdue means that the running voters have had electionTimeout to elect a leader.
	electionOverdue bool
	// hasPendingPeer means that a peer without an answer may be a leader that is only slow.
	hasPendingPeer bool
}

// hasQuorumWithoutSelf reports whether the running peers are enough to elect a leader.
func (f startFacts) hasQuorumWithoutSelf() bool {
	var runningCount, voterCount int
	for _, peer := range f.peers {
		if peer.IsVoting && !peer.IsFresh {
			runningCount, voterCount = runningCount+1, max(voterCount, peer.VoterCount)
		}
	}
	return runningCount > voterCount/2
}

// chooseAction never trusts the local log while the peers have a quorum, because a member cannot tell
// that its own disk was rolled back. For actionRejoin it also returns the leader's address.
func (f startFacts) chooseAction() (startAction, string) {
	if f.isRecoveryPending {
		return actionRecover, ""
	}
	freshCount := 1
	for address, peer := range f.peers {
		// A leader of two voters may depend on this node's vote, and has then not yet stepped down.
		mayNeedVote := peer.VoterCount == 2 && !peer.ExcludesCaller && !f.hasQuorumWithoutSelf()
		if peer.IsLeader && peer.Generation == f.generation && !mayNeedVote {
			return actionRejoin, address
		}
		if peer.IsFresh {
			freshCount++
		}
	}
	isClusterFresh := freshCount == len(f.peers)+1
	switch {
	case !f.hasDiscovered, f.hasQuorumWithoutSelf() && !f.electionOverdue, f.hasLog && f.hasPendingPeer:
		return actionWait, ""
	case f.hasLog:
		return actionResume, ""
	case f.generation.Number == 0 && f.isInitialMember && isClusterFresh && freshCount > f.initialMemberCount/2:
		return actionBootstrap, ""
	}
	return actionWait, ""
}

// Start returns once the member is a voter of a cluster that has a leader.
func (m *Manager) Start(ctx context.Context) (*Member, error) {
	watchContext, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	go controlclient.WatchForReplacement(watchContext, m.env.GetControlEnvironment(), m.listPeerAddresses)
	startedAt, lastWithoutQuorum := time.Now(), time.Now()
	logLimit := rate.Sometimes{Interval: 10 * time.Second}
	for {
		facts := m.collectFacts(ctx, startedAt)
		if !facts.hasQuorumWithoutSelf() {
			lastWithoutQuorum = time.Now()
		}
		facts.electionOverdue = time.Since(lastWithoutQuorum) > electionTimeout
		member, err := m.executeAction(ctx, facts)
		if err == nil {
			m.member.Store(member)
			_ = m.ObserveGeneration(cluster.ControlGeneration{}) // One that arrived during the start supersedes the member.
			if err = m.waitUntilVoting(ctx, member); err == nil {
				return member, m.finishStart(member)
			}
			m.Stop()
		}
		if !errors.Is(err, errRetry) {
			return nil, err
		}
		if time.Since(startedAt) > joinTimeout {
			logLimit.Do(func() { m.env.Logger.Warn("waiting for other control nodes", "error", err) })
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (m *Manager) collectFacts(ctx context.Context, startedAt time.Time) startFacts {
	timedOut := time.Since(startedAt) >= m.config.DiscoveryTimeout
	addresses := m.listPeerAddresses()
	peers, failures := m.queryPeers(ctx, addresses, queryTimeout)
	// Without any answer there is no quorum to join, so waiting delays only a sole voter.
	isPending := func(err error) bool { return status.Code(err) == codes.DeadlineExceeded || len(peers) == 0 }
	return startFacts{
		generation: m.GetGeneration(), isRecoveryPending: m.isRecoveryPending(),
		peers: peers, hasLog: m.hasCurrentLog(), hasDiscovered: timedOut || len(peers) > 0 && len(peers) == len(addresses),
		isInitialMember: m.mayBootstrap(), initialMemberCount: len(m.initialMembers),
		hasPendingPeer: slices.ContainsFunc(failures, isPending) && time.Since(startedAt) < pendingPeerTimeout,
	}
}

func (m *Manager) executeAction(ctx context.Context, facts startFacts) (*Member, error) {
	action, leaderAddress := facts.chooseAction()
	m.leaderAddress.Store(leaderAddress)
	switch action {
	case actionRejoin:
		member, err := m.joinLeader(ctx, leaderAddress, facts)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errRetry, err)
		}
		return member, nil
	case actionRecover:
		return m.startNewGeneration()
	case actionResume:
		return m.resumeLog(facts.generation)
	case actionBootstrap:
		if err := os.RemoveAll(getDataDirectory(m.env)); err != nil {
			return nil, err
		}
		return startMember(m.env, m.config, memberOptions{peers: m.initialMembers, clusterState: embed.ClusterStateFlagNew})
	default:
		advice := recoveryAdvice
		if !HasCompleteLog(m.env.Config.DataDir) {
			advice = emptyLogAdvice
		}
		return nil, fmt.Errorf("%w: %d other nodes of --control answer, and none is a leader%s", errRetry, len(facts.peers),
			advice)
	}
}

func (m *Manager) resumeLog(generation cluster.ControlGeneration) (*Member, error) {
	return startMember(m.env, m.config, memberOptions{
		peers: map[string]string{m.env.Config.Name: m.config.PeerAdvertise}, clusterState: embed.ClusterStateFlagExisting,
		generation: generation.Number,
	})
}

// joinLeader gives up this node's vote only if its log is unconfirmed, and it has room for another.
func (m *Manager) joinLeader(ctx context.Context, leaderAddress string, facts startFacts) (*Member, error) {
	probePath := filepath.Join(m.env.Config.DataDir, "etcd-probe")
	if err := errors.Join(os.WriteFile(probePath, make([]byte, minLogBytes), 0o600), os.Remove(probePath)); err != nil {
		return nil, fmt.Errorf("--data-dir must be writable and have %d free bytes: %w", minLogBytes, err)
	}
	if facts.hasLog && m.redeemStopToken(ctx, leaderAddress) {
		return m.resumeLog(facts.generation)
	}
	return m.rejoinAsLearner(ctx, leaderAddress, facts.generation)
}

func (m *Manager) rejoinAsLearner(ctx context.Context, leaderAddress string,
	generation cluster.ControlGeneration) (*Member, error) {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	peers, err := joinMethod.Call(ctx, m.env.Client, leaderAddress, m.config.PeerAdvertise)
	if err != nil {
		return nil, err
	}
	m.env.Logger.Info("joining the control cluster as a learner")
	if m.hasLog() && !m.isLogIncomplete() { // Keep the old log until the new one is complete.
		if err := errors.Join(os.RemoveAll(m.getDiscardedDirectory()),
			os.Rename(getDataDirectory(m.env), m.getDiscardedDirectory())); err != nil {
			return nil, err
		}
	} else if err := os.RemoveAll(getDataDirectory(m.env)); err != nil {
		return nil, err
	}
	if err := m.labelLog(generation); err != nil {
		return nil, err
	}
	if err := os.WriteFile(filepath.Join(getDataDirectory(m.env), learnerFile), nil, 0o600); err != nil {
		return nil, err
	}
	return startMember(m.env, m.config, memberOptions{
		peers: peers, clusterState: embed.ClusterStateFlagExisting, generation: generation.Number,
	})
}

func (m *Manager) isLogIncomplete() bool {
	_, err := os.Stat(filepath.Join(getDataDirectory(m.env), learnerFile))
	return err == nil
}

func (m *Manager) hasLog() bool { return hasWAL(getDataDirectory(m.env)) }

func (m *Manager) getDiscardedDirectory() string { return getDataDirectory(m.env) + discardedSuffix }

// hasCaughtUp replaces etcd's ReadyNotify, which takes 7 s longer whenever its one proposal is dropped.
func (m *Member) hasCaughtUp(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	return m.server.Leader() != 0 && m.server.LinearizableReadNotify(ctx) == nil
}

func (m *Manager) waitUntilVoting(ctx context.Context, member *Member) error {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	lastWithLeader := time.Now()
	for !member.hasCaughtUp(ctx) || !member.isVoting() {
		select {
		case <-ticker.C:
			member.ApplyPartition()
			m.transferIfStalled(ctx, member, m.listPeerAddresses()) // It can be elected before it has applied its log.
		case <-member.Superseded():
			return fmt.Errorf("%w: %w", errRetry, ErrSuperseded)
		case <-member.Stopped():
			return fmt.Errorf("%w: its peers have removed its etcd member", errRetry)
		case <-ctx.Done():
			return ctx.Err()
		}
		if member.server.Leader() != 0 {
			lastWithLeader = time.Now()
		} else if time.Since(lastWithLeader) > readyTimeout {
			return fmt.Errorf("%w: no quorum for %s%s", errRetry, readyTimeout, recoveryAdvice)
		}
	}
	return nil
}
