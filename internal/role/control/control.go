// Package control is the control role: membership, admission, placement, epochs and the cluster clock.
//
// Every control node runs an etcd member and serves watches from an in-memory replica of it. The raft
// leader also runs the only writer, which applies requests and the controller's decisions to its own
// copy of the state and commits each batch in one transaction. Every transaction is conditional on the
// revision of the one before, so a deposed leader can neither write nor answer a read.
//
// The writer yields after 25 ms or one step of maintenance. A leader whose read waits for a second appends an empty entry to
// its log, so that a hung disk stops its heartbeats. One that applies nothing for 3 s hands over to a voter that has applied
// more. A node has one heartbeat at a time on its connection to each control node, and followers relay it. The nodes of one
// process share the capture node's frames. From 256 nodes on, followers also delay retries until an election, and serve the
// views of record and detect nodes, and of gateways if there are over 12.
//
// A control node that starts without a leader votes with its log. A record node's later revision then proves a rollback,
// which is handled like a recovery. Revisions are times, so a view counts as an ancestor only if the state has its leader up
// to that revision. Every leader but a cluster's first numbers epochs from the Unix time of its election. No epoch opens
// while two record nodes of a lost state are missing: fewer cannot be the only ones that know an acknowledged segment.
//
// The other nodes of a dead capture node's machine are down after 1.25 heartbeat intervals instead of 4, and meanwhile get
// no new epoch if others can. The same holds for a failure domain whose capture nodes are all dead. If the leader's machine
// or rack has a capture node, all heartbeats from outside it are 200 ms late, and some from two origins are 350 ms late, the
// leader blames its own link. An origin is another rack, or a machine of its own rack. A node outside is then silent only 12
// s after its last heartbeat.
package control

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/pki"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/role/control/consensus"
	"github.com/faircam/faircam/internal/role/control/placement"
)

const (
	// tickInterval is the period of failure detection.
	tickInterval           = 100 * time.Millisecond
	leadershipPollInterval = 200 * time.Millisecond
)

// Config holds the flags of the control role.
type Config struct {
	consensus.Config `embed:""`

	Retention   cluster.Retention `placeholder:"DURATION" help:"How long a new cluster keeps video, such as 14d. Default: whatever the disks hold. Changing it later is a request like 'faircam retention set'; an unchanged value overrides nothing."`
	NodesetSize int               `default:"4" help:"Record nodes among which each camera chooses its two copies, from 4 to 6."`

	restoreCredentialVersion pki.CredentialVersion // see readRestoreCredentialVersion
	controlGeneration        int64                 // the Number of the leader's cluster.ControlGeneration
}

func (c *Config) validate() error {
	if c.NodesetSize == 0 {
		c.NodesetSize = placement.MinNodesetSize
	}
	if c.NodesetSize < placement.MinNodesetSize || c.NodesetSize > placement.MaxNodesetSize {
		return fmt.Errorf("--nodeset-size %d is invalid: use %d to %d", c.NodesetSize, placement.MinNodesetSize,
			placement.MaxNodesetSize)
	}
	return nil
}

// server is the state of one control node.
type server struct {
	env        *node.Env
	config     Config
	metrics    *metrics
	manager    *consensus.Manager
	replica    atomic.Pointer[replica] // nil while etcd is not running
	leader     atomic.Pointer[leader]  // nil on a follower
	relaySlots *semaphore.Weighted
	attempts   heartbeatAttempts
}

// Run runs a control node until ctx ends. The node is ready once it votes in a cluster with a leader, and has
// loaded the state.
func Run(ctx context.Context, env *node.Env, config Config) error {
	if err := config.validate(); err != nil {
		return err
	}
	var err error
	if config.restoreCredentialVersion, err = readRestoreCredentialVersion(env.Config.DataDir); err != nil {
		return err
	}
	s := &server{env: env, config: config, relaySlots: semaphore.NewWeighted(maxConcurrentRelays)}
	if s.manager, err = consensus.NewManager(env, config.Config, s.mayJoin); err != nil {
		return err
	}
	s.metrics = newMetrics(s)
	controlclient.ExecuteMethod.Handle(env.Server, rpc.FromAnyRole, s.handleRequest)
	controlclient.ServeHeartbeats(env.Server, s.handleHeartbeat)
	controlclient.SyncWatchMethod.Handle(env.Server, rpc.FromAnyRole, s.handleSyncWatch)
	controlclient.WatchStream.Handle(env.Server, rpc.FromAnyRole, s.handleWatch)
	env.Server.ServeNodeAddresses(s.getNodeAddress)
	for {
		member, err := s.manager.Start(ctx)
		if err == nil {
			err = s.serveMember(ctx, member)
		}
		s.manager.Stop()
		if ctx.Err() != nil {
			return nil
		}
		if member == nil || errors.Is(err, errUnreadableState) {
			return err
		}
		env.Logger.Warn("restarting the etcd member", "error", err)
	}
}

// serveMember runs everything that depends on one instance of the etcd member.
func (s *server) serveMember(ctx context.Context, member *consensus.Member) error {
	group, ctx := errgroup.WithContext(ctx)
	replica := newReplica(member, &s.env.Server.Revocations, ctx.Done())
	replica.minCredentialVersion.Store(int64(s.config.restoreCredentialVersion))
	s.replica.Store(replica)
	defer s.replica.Store(nil)
	defer s.env.SetReady(false)

	group.Go(func() error { return member.Watch(ctx, replica.applyChanges) })
	group.Go(func() error { return s.followElections(ctx, replica) })
	group.Go(func() error {
		runPeriodically(ctx, consensus.ContactInterval, func() { s.contactPeers(ctx, replica) })
		return nil
	})
	group.Go(func() error {
		runPeriodically(ctx, announcementInterval, func() { s.announceLeader(ctx, replica) })
		return nil
	})
	group.Go(func() error {
		// Its heartbeats make the leader send watches here.
		select {
		case <-replica.loaded:
			s.env.SetReady(true)
		case <-ctx.Done():
			return ctx.Err()
		}
		client, err := controlclient.Connect(ctx, s.env.GetControlEnvironment(), controlclient.Options{
			Capacity: s.env.GetBaseCapacity(), Settings: cluster.Settings{Retention: time.Duration(s.config.Retention)},
		})
		if err == nil {
			<-ctx.Done()
			client.Close()
		}
		return err
	})
	return group.Wait()
}

// contactPeers makes a survivor without a leader known to a control node that has lost its disk and its peers' addresses.
// A leader also stops the decommissioned members of earlier generations, which know none of the current addresses.
func (s *server) contactPeers(ctx context.Context, replica *replica) {
	if replica.member.GetLeaderName() == "" {
		s.manager.ContactPeers(ctx, replica.listControlAddresses(false))
	} else if replica.member.IsLeader() && s.manager.GetGeneration().Number != 0 {
		s.manager.ContactPeers(ctx, replica.listControlAddresses(true))
	}
}

// followElections runs a leader while this member is the raft leader.
func (s *server) followElections(ctx context.Context, replica *replica) error {
	member := replica.member
	ticker := time.NewTicker(leadershipPollInterval)
	defer ticker.Stop()
	defer s.stopLeader()
	for {
		leaderChanged := member.LeaderChanged()
		member.ApplyPartition()
		if !member.IsLeader() {
			s.stopLeader()
		} else if s.leader.Load() == nil {
			s.metrics.electionTime.Set(float64(s.env.Clock.Now()) / float64(time.Second))
			s.leader.Store(startLeader(ctx, s, replica))
		}
		// etcd announces a new leader but not the loss of one, so only a leader has to poll.
		if s.leader.Load() == nil && s.env.Partition == nil {
			ticker.Stop()
		} else {
			ticker.Reset(leadershipPollInterval)
		}
		select {
		case <-leaderChanged:
		case <-ticker.C:
		case <-member.Superseded():
			return consensus.ErrSuperseded
		case <-member.Stopped():
			return errors.New("etcd stopped")
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *server) stopLeader() {
	if current := s.leader.Swap(nil); current != nil {
		current.stop()
	}
}

func (s *server) getNodeAddress(name string) string {
	if replica := s.replica.Load(); replica != nil {
		return replica.getNode(name).Address
	}
	return ""
}

func (s *server) mayJoin(name string) bool {
	replica := s.replica.Load()
	return replica != nil && !isLeaving(replica.getNode(name))
}

func isLeaving(node cluster.Node) bool {
	return node.State == cluster.NodeDecommissioning || node.State == cluster.NodeRemoved
}

// runPeriodically calls task once per interval until ctx ends.
func runPeriodically(ctx context.Context, interval time.Duration, task func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			task()
		case <-ctx.Done():
			return
		}
	}
}
