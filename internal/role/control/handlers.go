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
		request.Caller, request.CallerRole, request.CallerCredentialVersion = peer.Name, peer.Role, peer.CredentialVersion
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
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cancelAtElection(ctx, replica, cancel)
	request.Forwarded = true
	return controlclient.ExecuteMethod.Call(ctx, s.env.Client, address, request)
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
	if peer.Role == cluster.RoleGateway {
		rpc.CompressReplies(ctx)
	}
	return replica.serveWatch(ctx, newWatcher(peer.Name, peer.Role, request),
		func(update controlclient.ViewUpdate) error {
			// A replica that was empty when the watch began learns of a suspension only with the state.
			if peer.Role != cluster.RoleRecord && s.isSuspended(peer.Role, peer.CredentialVersion) {
				return errCertificateSuspended
			}
			s.metrics.watchMessages.Inc()
			return send(update)
		})
}

func (s *server) handleSyncWatch(ctx context.Context, revision int64) (appliedRevision int64, err error) {
	replica := s.replica.Load()
	if replica == nil || !replica.requestRevision(rpc.GetPeer(ctx).Name, revision) {
		return 0, controlclient.ErrUnavailable
	}
	return replica.published.Load().revision, nil
}
