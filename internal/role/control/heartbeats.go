package control

import (
	"context"
	"hash/crc32"
	"math/rand/v2"
	"time"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

const (
	// maxConcurrentRelays bounds what a follower adds to the load of a late leader, whose nodes all retry through it.
	maxConcurrentRelays = 64
	// relayTimeout is how long a node waits for a reply.
	relayTimeout = 400 * time.Millisecond
	// A follower delays a refusal by up to maxRefusalDelay in a large cluster, so that retries are no more frequent than
	// heartbeats. An election ends the delay.
	maxRefusalDelay = 300 * time.Millisecond
	// largeClusterNodeCount is the size from which the leader's CPU matters. Followers then also serve watches.
	largeClusterNodeCount = 256
	// maxLeaderGatewayCount is the number of gateways above which they watch followers too, since each is sent every change.
	maxLeaderGatewayCount = 12
)

func (s *server) handleHeartbeat(ctx context.Context, peer rpc.Peer, heartbeat *controlclient.Heartbeat) controlclient.HeartbeatReply {
	generation := s.manager.GetGeneration()
	if err := s.manager.ObserveGeneration(heartbeat.Generation); err != nil {
		return controlclient.HeartbeatReply{Err: controlclient.ErrUnavailable.WithMessage("%v", err)}
	}
	if !heartbeat.Forwarded || peer.Role != cluster.RoleControl {
		heartbeat.Name, heartbeat.CallerRole, heartbeat.CallerCredentialVersion = peer.Name, peer.Role, peer.CredentialVersion
		if heartbeat.Registration != nil {
			heartbeat.Registration.Name, heartbeat.Registration.Role = peer.Name, peer.Role
		}
	}
	leader := s.leader.Load()
	if leader == nil {
		s.attempts.recordAttempt(heartbeat)
		return s.relayHeartbeat(ctx, heartbeat)
	}
	if heartbeat.CallerRole != cluster.RoleRecord && s.isSuspended(heartbeat.CallerRole, heartbeat.CallerCredentialVersion) {
		return controlclient.HeartbeatReply{Err: errCertificateSuspended}
	}
	if heartbeat.CallerRole == cluster.RoleControl {
		s.manager.DeleteStopToken(heartbeat.Name)
	}
	s.metrics.heartbeats.Inc()
	published := leader.replica.published.Load()
	reply := leader.monitor.admitHeartbeat(heartbeat, published.nodes[heartbeat.Name])
	reply.Generation = generation
	if reply.WatchAddress = published.chooseWatchAddress(heartbeat, leader.monitor); reply.WatchAddress != "" {
		reply.Revision = published.revision
	}
	return reply
}

// chooseWatchAddress returns a working follower for a record or detect node of a large cluster, or "". Capture nodes and
// a few gateways watch their route, because a failed follower would delay a failover or a client's request.
func (p *publishedState) chooseWatchAddress(heartbeat *controlclient.Heartbeat, monitor *monitor) string {
	role := heartbeat.CallerRole
	isOneOfManyGateways := role == cluster.RoleGateway && len(p.topology.ListNodes(role)) > maxLeaderGatewayCount
	if len(p.nodes) < largeClusterNodeCount || !p.settings.HasClusterVersion(cluster.FormatVersion3) ||
		role != cluster.RoleRecord && role != cluster.RoleDetect && !isOneOfManyGateways {
		return ""
	}
	var addresses []string
	controlNodes := p.topology.ListNodes(cluster.RoleControl)
	for index := range controlNodes {
		if node := &controlNodes[index]; node.IsAvailable() && node.Name != monitor.leaderName && !monitor.isStalledVoter(node.Name) {
			addresses = append(addresses, node.Address)
		}
	}
	if len(addresses) == 0 {
		return ""
	}
	return addresses[crc32.ChecksumIEEE([]byte(heartbeat.Name))%uint32(len(addresses))]
}

func (s *server) relayHeartbeat(ctx context.Context, heartbeat *controlclient.Heartbeat) controlclient.HeartbeatReply {
	refusal := controlclient.HeartbeatReply{Err: controlclient.ErrUnavailable}
	if heartbeat.Forwarded {
		return refusal
	}
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	replica := s.replica.Load()
	if replica != nil {
		cancelAtElection(ctx, replica, cancel)
	}
	if address := s.getLeaderAddress(); address != "" && s.relaySlots.TryAcquire(1) {
		heartbeat.Forwarded = true
		reply, err := controlclient.HeartbeatMethod.Call(ctx, s.env.Client, address, *heartbeat)
		if s.relaySlots.Release(1); err == nil {
			reply.LeaderAddress = address
			return reply
		}
	}
	if replica != nil && len(replica.published.Load().nodes) >= largeClusterNodeCount {
		concurrency.Sleep(ctx, maxRefusalDelay/2+rand.N(maxRefusalDelay/2))
	}
	return refusal
}

// cancelAtElection calls cancel when the leader changes before ctx ends. A paused leader never answers, so the caller of a
// relayed call must retry as soon as there is a new one.
func cancelAtElection(ctx context.Context, replica *replica, cancel context.CancelFunc) {
	leaderChanged := replica.member.LeaderChanged()
	go func() {
		select {
		case <-leaderChanged:
			cancel()
		case <-ctx.Done():
		}
	}()
}
