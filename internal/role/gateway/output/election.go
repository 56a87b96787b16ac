package output

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

const (
	getProgressMethod rpc.Method[rpc.Empty, peerReport] = "output.v1/GetProgress"

	pollTimeout = time.Second
)

// peerReport is what one gateway tells another.
type peerReport struct {
	IsDelivering bool                `cbor:"IsDelivering"`
	Progress     map[string]progress `cbor:"Progress"` // by output name
	// HasOutputs is false on a gateway whose view is too old to have any, which therefore never delivers.
	HasOutputs  bool                `cbor:"HasOutputs"`
	OwnProgress map[string]progress `cbor:"OwnProgress,omitempty"`
	// IgnoredNames has the gateways that this one does not poll, and therefore never stops for.
	IgnoredNames []string `cbor:"IgnoredNames,omitempty"`
	// RetryDelays has what remains of each Retry-After, from a gateway that delivers.
	RetryDelays map[receiverID]map[queueKey]time.Duration `cbor:"RetryDelays,omitempty"`
}

// hasPrecedence reports whether the gateway name must stop delivering, if peerName, which sent r, delivers too.
func (r peerReport) hasPrecedence(peerName, name string) bool {
	return peerName < name || slices.Contains(r.IgnoredNames, name)
}

// isIgnored reports whether control lists peer as down. It may answer here and still be cut off from the cluster.
func (s *Service) isIgnored(peer cluster.Node) bool {
	return peer.DownSince != 0 && s.control.IsConnected()
}

func (s *Service) reportProgress(context.Context, rpc.Empty) (peerReport, error) {
	report := peerReport{
		IsDelivering: s.isDelivering.Load(), Progress: s.copyProgress(),
		HasOutputs: len(s.control.ListDocuments(definitionKind)) > 0, OwnProgress: s.copyOwnProgress(),
	}
	if report.IsDelivering {
		report.RetryDelays = s.listRetryDelays()
	}
	for _, peer := range s.control.ListNodes(cluster.RoleGateway) {
		if peer.State != cluster.NodeRemoved && s.isIgnored(peer) {
			report.IgnoredNames = append(report.IgnoredNames, peer.Name)
		}
	}
	return report, nil
}

// shouldDeliver reports whether this gateway delivers from now on. While none does, the first reachable
// name starts, so a gateway that restarts takes nothing over. Of two that deliver, the one that the other ignores
// stops, or else the later name.
func (s *Service) shouldDeliver(ctx context.Context) bool {
	name, isDelivering := s.options.Name, s.isDelivering.Load()
	peers := slices.DeleteFunc(slices.Clone(s.control.ListNodes(cluster.RoleGateway)), func(peer cluster.Node) bool {
		return peer.Name == name || peer.State == cluster.NodeRemoved || s.isIgnored(peer)
	})
	reports := pollPeers(peers, s.followedName, func(peer cluster.Node) peerReport { return s.pollPeer(ctx, peer) })
	s.followedName = ""
	isFirst := true
	for index, report := range reports {
		if report.IsDelivering && (!isDelivering || report.hasPrecedence(peers[index].Name, name)) {
			s.followedName = peers[index].Name
			return false
		}
		isFirst = isFirst && (!report.HasOutputs || peers[index].Name > name)
	}
	return isDelivering || isFirst
}

// pollPeers returns a report for each of peers. It asks only followedName if that one says within pollInterval that it
// delivers. Otherwise it asks all, so the timeouts of gateways that have failed together overlap.
func pollPeers(peers []cluster.Node, followedName string, poll func(cluster.Node) peerReport) []peerReport {
	var group sync.WaitGroup
	defer group.Wait()
	reports := make([]peerReport, len(peers))
	followedIndex := slices.IndexFunc(peers, func(peer cluster.Node) bool { return peer.Name == followedName })
	if followedIndex >= 0 {
		replied := make(chan bool, 1)
		group.Go(func() {
			reports[followedIndex] = poll(peers[followedIndex])
			replied <- reports[followedIndex].IsDelivering
		})
		select {
		case isDelivering := <-replied:
			if isDelivering {
				return reports
			}
		case <-time.After(pollInterval):
		}
	}
	for index, peer := range peers {
		if index != followedIndex {
			group.Go(func() { reports[index] = poll(peer) })
		}
	}
	return reports
}

// mayHaveSuccessor reports whether this gateway reaches neither control nor the alerts, in a cluster that has another.
func (s *Service) mayHaveSuccessor() bool {
	return !s.control.IsConnected() && s.options.Feed.IsIsolated() &&
		slices.ContainsFunc(s.control.ListNodes(cluster.RoleGateway), func(peer cluster.Node) bool {
			return peer.Name != s.options.Name && peer.State != cluster.NodeRemoved
		})
}

// pollPeer copies a gateway's progress. The report of an unreachable one is empty.
func (s *Service) pollPeer(ctx context.Context, peer cluster.Node) peerReport {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	report, _ := getProgressMethod.Call(ctx, s.options.Client, peer.Address, rpc.Empty{})
	for name, current := range report.Progress {
		s.mergeProgress(name, current)
	}
	s.mergePeerProgress(report.OwnProgress)
	s.mergeRetryDelays(report.RetryDelays)
	return report
}
