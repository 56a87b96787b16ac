package control

import (
	"context"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

// getLeaderAddress returns the address to which a follower relays, or "" if it knows none.
func (s *server) getLeaderAddress() string {
	if replica := s.replica.Load(); replica != nil {
		if name := replica.member.GetLeaderName(); name != s.env.Config.Name {
			return replica.getNode(name).Address
		}
		return ""
	}
	return s.manager.GetLeaderAddress() // The other nodes of a former member's machine know no other way to the leader.
}

func (s *server) handleRequest(ctx context.Context, request controlclient.Request) (controlclient.Response, error) {
	if err := s.manager.ObserveGeneration(request.Generation); err != nil {
		return controlclient.Response{Err: controlclient.ErrUnavailable.WithMessage("%v", err)}, nil
	}
	if peer := rpc.GetPeer(ctx); !request.Forwarded || peer.Role != cluster.RoleControl {
		request.Caller, request.CallerRole, request.CallerGeneration = peer.Name, peer.Role, peer.Generation
	}
	if leader := s.leader.Load(); leader != nil {
		if err := s.restrictRequest(&request); err != nil {
			return controlclient.Response{Err: err}, nil
		}
		return leader.submitRequest(ctx, &request), nil
	}
	replica, address := s.replica.Load(), s.getLeaderAddress()
	if request.Forwarded || replica == nil || address == "" {
		return controlclient.Response{Err: controlclient.ErrUnavailable}, nil
	}
	// A paused leader never answers, so the caller retries as soon as there is a new one.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	leaderChanged := replica.member.LeaderChanged()
	go func() {
		select {
		case <-leaderChanged:
			cancel()
		case <-ctx.Done():
		}
	}()
	request.Forwarded = true
	return controlclient.ExecuteMethod.Call(ctx, s.env.Client, address, request)
}

func (s *server) handleHeartbeat(ctx context.Context, heartbeat controlclient.Heartbeat) (controlclient.HeartbeatReply,
	error) {
	generation := s.manager.GetGeneration()
	if err := s.manager.ObserveGeneration(heartbeat.Generation); err != nil {
		return controlclient.HeartbeatReply{Err: controlclient.ErrUnavailable.WithMessage("%v", err)}, nil
	}
	if peer := rpc.GetPeer(ctx); !heartbeat.Forwarded || peer.Role != cluster.RoleControl {
		heartbeat.Name, heartbeat.CallerRole, heartbeat.CallerGeneration = peer.Name, peer.Role, peer.Generation
		if heartbeat.Registration != nil {
			heartbeat.Registration.Name, heartbeat.Registration.Role = peer.Name, peer.Role
		}
	}
	if leader := s.leader.Load(); leader != nil {
		if heartbeat.CallerRole != cluster.RoleRecord && s.isSuspended(heartbeat.CallerRole, heartbeat.CallerGeneration) {
			return controlclient.HeartbeatReply{Err: errCertificateSuspended}, nil
		}
		if heartbeat.CallerRole == cluster.RoleControl {
			s.manager.DeleteStopToken(heartbeat.Name)
		}
		s.metrics.heartbeats.Inc()
		reply := leader.monitor.admitHeartbeat(&heartbeat, leader.replica.getNode(heartbeat.Name))
		reply.Generation = generation
		return reply, nil
	}
	address := s.getLeaderAddress()
	if heartbeat.Forwarded || address == "" {
		return controlclient.HeartbeatReply{Err: controlclient.ErrUnavailable}, nil
	}
	heartbeat.Forwarded = true
	reply, err := controlclient.HeartbeatMethod.Call(ctx, s.env.Client, address, heartbeat)
	reply.LeaderAddress = address
	return reply, err
}

func (s *server) handleWatch(ctx context.Context, request controlclient.WatchRequest,
	send func(controlclient.ViewUpdate) error) error {
	replica := s.replica.Load()
	if replica == nil || s.manager.ObserveGeneration(request.Generation) != nil {
		return controlclient.ErrUnavailable
	}
	s.metrics.watches.Inc()
	defer s.metrics.watches.Dec()
	peer := rpc.GetPeer(ctx)
	return replica.serveWatch(ctx, newWatcher(peer.Name, peer.Role, request),
		func(update controlclient.ViewUpdate) error {
			// A replica that was empty when the watch began learns of a suspension only with the state.
			if peer.Role != cluster.RoleRecord && s.isSuspended(peer.Role, peer.Generation) {
				return errCertificateSuspended
			}
			s.metrics.watchMessages.Inc()
			return send(update)
		})
}
