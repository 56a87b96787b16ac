package consensus

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

const (
	// exchangeStateMethod takes the RPC addresses of the control nodes that the caller knows.
	exchangeStateMethod rpc.Method[[]string, peerState] = "consensus.v1/ExchangeState"
	// joinMethod takes the caller's peer address, and returns every member's by name.
	joinMethod rpc.Method[string, map[string]string] = "consensus.v1/Join"

	// MaintenanceInterval is the time between calls of Manager.Maintain.
	MaintenanceInterval = 200 * time.Millisecond
	fullQueryInterval   = 10 * time.Second
	// ContactInterval is the time between calls of Manager.ContactPeers.
	ContactInterval = time.Second
)

// peerState is what a control node tells another that is starting.
type peerState struct {
	Name string `cbor:"Name"`
	// IsFresh means that the node has never seen a leader.
	IsFresh  bool `cbor:"IsFresh"`
	IsVoting bool `cbor:"IsVoting"` // running, and not a learner
	IsLeader bool `cbor:"IsLeader"`
	// VoterCount is the number of voters in the node's configuration.
	VoterCount int `cbor:"VoterCount"`
	// HasPeerFlags means that the node's --control names another node.
	HasPeerFlags bool `cbor:"HasPeerFlags"`
	// Generation is the highest that the node has seen. The other fields are zero while its log is from an earlier one.
	Generation   cluster.ControlGeneration `cbor:"Generation,omitzero"`
	AppliedIndex uint64                    `cbor:"AppliedIndex,omitempty"`
	// HasNoLog is the inverse of HasCompleteLog, in any generation.
	HasNoLog bool `cbor:"HasNoLog,omitempty"`
	// ExcludesCaller means that the node leads, and the caller is none of its voters. Earlier releases omit it.
	ExcludesCaller bool `cbor:"ExcludesCaller,omitempty"`
}

func (s peerState) hasState() bool { return !s.HasNoLog && !s.IsFresh }

// Manager starts this node's etcd member safely, and lets other control nodes join.
type Manager struct {
	env            *node.Env
	config         Config
	initialMembers map[string]string
	mayJoin        func(name string) bool
	member         atomic.Pointer[Member]
	leaderAddress  atomic.Value // a string; see GetLeaderAddress
	peerAddresses  sync.Map     // RPC addresses of the other control nodes, as keys
	stops          sync.Map     // a registeredStop by node name
	confirmedTerms sync.Map     // by RPC address, the latest leaderTerm that the node has received
	joinMutex      sync.Mutex
	startedAt      time.Time

	generation      atomic.Pointer[cluster.ControlGeneration]
	generationMutex sync.Mutex // serializes the writes of generation

	// Only Maintain uses these.
	hasPeerFlags  map[string]bool // by RPC address
	lastFullQuery time.Time
	progress      logProgress

	watchdog applyWatchdog // of Start, and then of Maintain
}

// NewManager validates config and starts answering the other control nodes. mayJoin reports whether the
// named node may become a member.
func NewManager(env *node.Env, config Config, mayJoin func(name string) bool) (*Manager, error) {
	initialMembers, err := config.resolve(env.Config.Name, hasPeerFlags(env))
	if err != nil {
		return nil, err
	}
	m := &Manager{env: env, config: config, initialMembers: initialMembers, mayJoin: mayJoin, startedAt: time.Now()}
	if env.Credentials.Authority == nil {
		return nil, errors.New("--credentials are not those of a control node")
	}
	generation, err := controlclient.ReadGeneration(filepath.Join(env.Config.DataDir, knownGenerationFile))
	if err != nil {
		return nil, err
	}
	m.generation.Store(&generation)
	// etcd's peer transport has no option to ignore HTTPS_PROXY, and a control node makes no other HTTP request.
	if err := os.Setenv("NO_PROXY", "*"); err != nil {
		return nil, err
	}
	m.addPeerAddresses(env.Config.Control)
	controlclient.RecoverQuorumMethod.Handle(env.Server, rpc.FromControl, m.recoverQuorum)
	announceMethod.Handle(env.Server, rpc.FromControl,
		func(_ context.Context, generation cluster.ControlGeneration) (rpc.Empty, error) {
			return rpc.Empty{}, m.ObserveGeneration(generation)
		})
	announceTermMethod.Handle(env.Server, rpc.FromControl, m.observeTerm)
	exchangeStateMethod.Handle(env.Server, rpc.FromControl, m.exchangeState)
	joinMethod.Handle(env.Server, rpc.FromControl, m.addLearner)
	registerStopMethod.Handle(env.Server, rpc.FromControl, m.storeStopToken)
	confirmStopMethod.Handle(env.Server, rpc.FromControl, m.confirmStopToken)
	return m, nil
}

func hasPeerFlags(env *node.Env) bool {
	return slices.ContainsFunc(env.Config.Control, func(address string) bool { return address != env.Config.Advertise })
}

// GetLeaderAddress returns the RPC address of the leader that Start last tried to join, or "" if it has found none.
func (m *Manager) GetLeaderAddress() string {
	address, _ := m.leaderAddress.Load().(string)
	return address
}

func (m *Manager) listPeerAddresses() (addresses []string) {
	for address := range m.peerAddresses.Range {
		addresses = append(addresses, address.(string))
	}
	return addresses
}

func (m *Manager) addPeerAddresses(addresses []string) {
	for _, address := range addresses {
		if address != m.env.Config.Advertise {
			m.peerAddresses.Store(address, nil)
		}
	}
}

func (m *Manager) exchangeState(ctx context.Context, addresses []string) (peerState, error) {
	m.addPeerAddresses(addresses)
	state := m.getPeerState()
	if member := m.member.Load(); member != nil && state.IsLeader {
		state.ExcludesCaller = !member.ListMembers()[rpc.GetPeer(ctx).Name]
	}
	return state, nil
}

func (m *Manager) getPeerState() peerState {
	state := peerState{Name: m.env.Config.Name, HasPeerFlags: hasPeerFlags(m.env), Generation: m.GetGeneration()}
	state.HasNoLog = !HasCompleteLog(m.env.Config.DataDir)
	member := m.member.Load()
	if member == nil || member.generation < state.Generation.Number {
		state.IsFresh = !m.hasLog() && state.Generation.Number == 0
		return state
	}
	state.AppliedIndex = member.server.AppliedIndex()
	// With pre-vote, the term leaves 1 only when a quorum is present.
	state.IsVoting, state.IsLeader = member.isVoting(), member.IsLeader()
	state.IsFresh = state.IsVoting && member.server.Term() <= 1
	state.VoterCount = member.countVoters()
	return state
}

// addLearner replaces the caller's membership, if any, with a learner that has a new member ID. No vote
// or acknowledgement of the old ID can then be attributed to a disk that has forgotten it.
func (m *Manager) addLearner(ctx context.Context, peerAddress string) (map[string]string, error) {
	caller, member := rpc.GetPeer(ctx), m.member.Load()
	switch {
	case member == nil || member.generation < m.GetGeneration().Number:
		return nil, errors.New("etcd is not running on this node")
	case caller.Name == m.env.Config.Name:
		return nil, fmt.Errorf("control node %q is already running: choose another --name", caller.Name)
	case !m.mayJoin(caller.Name):
		return nil, fmt.Errorf("control node %q is decommissioned: undrain it to let it join again", caller.Name)
	}
	m.joinMutex.Lock()
	defer m.joinMutex.Unlock()
	if err := member.server.LinearizableReadNotify(ctx); err != nil {
		return nil, fmt.Errorf("confirm the quorum: %w", err)
	}
	if err := member.RemoveMember(ctx, caller.Name); err != nil {
		return nil, err
	}
	if len(member.ListMembers()) >= maxMemberCount {
		return nil, fmt.Errorf("the cluster has the limit of %d control nodes: decommission one first", maxMemberCount)
	}
	// The member ID is a hash that includes the third argument, so a timestamp there makes it unique.
	learner := membership.NewMemberAsLearner(caller.Name, []url.URL{{Scheme: "https", Host: peerAddress}},
		time.Now().String(), nil)
	members, err := member.server.AddMember(ctx, *learner)
	if err != nil {
		return nil, fmt.Errorf("add etcd learner %q: %w", caller.Name, err)
	}
	addresses := map[string]string{}
	for _, member := range members {
		addresses[member.Name] = strings.TrimPrefix(member.PeerURLs[0], "https://")
	}
	return addresses, nil
}

// Maintain does the leader's periodic work. It promotes learners that have caught up, and contacts the
// control nodes whose flags name no peer, so that one which loses its disk finds the cluster. It returns the names of
// the running voters that do not apply the log.
func (m *Manager) Maintain(ctx context.Context, controlAddresses []string) (stalledVoters []string) {
	m.addPeerAddresses(controlAddresses)
	member := m.member.Load()
	var announcement sync.WaitGroup
	defer announcement.Wait()
	announcement.Go(func() { m.announceTerm(ctx, member, controlAddresses) })
	m.transferIfStalled(ctx, member, controlAddresses)
	for _, learner := range member.server.Cluster().Members() {
		if learner.IsLearner {
			attempt, cancel := context.WithTimeout(ctx, joinTimeout)
			_, _ = member.server.PromoteMember(attempt, uint64(learner.ID)) // fails until the learner has caught up
			cancel()
		}
	}
	isFullQuery := time.Since(m.lastFullQuery) > fullQueryInterval
	if isFullQuery {
		m.lastFullQuery, m.hasPeerFlags = time.Now(), map[string]bool{}
	}
	addresses := slices.DeleteFunc(slices.Clone(controlAddresses), func(address string) bool {
		return m.hasPeerFlags[address]
	})
	m.announceGeneration(ctx, addresses)
	states, _ := m.queryPeers(ctx, addresses, queryTimeout)
	for address, state := range states {
		m.hasPeerFlags[address] = state.HasPeerFlags
	}
	if isFullQuery {
		m.progress.observeStates(member.server.AppliedIndex(), states)
	}
	return m.progress.stalledVoters
}

// ContactPeers exchanges the generation and the known addresses with the control nodes at addresses.
func (m *Manager) ContactPeers(ctx context.Context, addresses []string) {
	m.announceGeneration(ctx, addresses)
	states, _ := m.queryPeers(ctx, addresses, queryTimeout)
	m.addPeerAddresses(slices.Collect(maps.Keys(states)))
}

// queryPeers returns the state of each other control node that answers, by RPC address, and the errors of the rest. It
// adopts their generations. A node of an earlier generation counts as one that is starting.
func (m *Manager) queryPeers(ctx context.Context, addresses []string,
	timeout time.Duration) (states map[string]peerState, failures []error) {
	knownAddresses := append(m.listPeerAddresses(), m.env.Config.Advertise)
	var mutex sync.Mutex
	states, names := map[string]peerState{}, map[string]bool{m.env.Config.Name: true}
	addresses = slices.DeleteFunc(slices.Clone(addresses), m.isOwnAddress)
	callPeers(ctx, addresses, timeout, func(ctx context.Context, address string) {
		state, err := exchangeStateMethod.Call(ctx, m.env.Client, address, knownAddresses)
		if err == nil && state.Generation.Number > m.GetGeneration().Number {
			err = m.ObserveGeneration(state.Generation)
		}
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil {
			failures = append(failures, err)
		} else if !names[state.Name] {
			states[address], names[state.Name] = state, true
		}
	})
	for address, state := range states {
		if state.Generation.Number < m.GetGeneration().Number {
			states[address] = peerState{Name: state.Name, HasNoLog: !state.hasState()}
		}
	}
	return states, failures
}

func (m *Manager) isOwnAddress(address string) bool { return address == m.env.Config.Advertise }

// callPeers runs call for all addresses at once, and returns when all have finished or timeout has passed.
func callPeers(ctx context.Context, addresses []string, timeout time.Duration,
	call func(ctx context.Context, address string)) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var group sync.WaitGroup
	for _, address := range addresses {
		group.Go(func() { call(ctx, address) })
	}
	group.Wait()
}

// Stop stops the member, if it is running.
func (m *Manager) Stop() {
	if member := m.member.Swap(nil); member != nil {
		hasLeader := member.server.Leader() != 0 && member.generation == m.GetGeneration().Number
		member.close()
		if hasLeader && !m.isLogIncomplete() {
			m.registerStop()
		}
	}
}

func (m *Member) isVoting() bool {
	self := m.server.Cluster().Member(m.server.MemberID())
	return self != nil && !self.IsLearner
}
