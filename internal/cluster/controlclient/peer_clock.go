package controlclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

// getClusterTimeMethod is served by every node, and returns zero until its clock is synchronized. A capture node raises
// alerts without a leader, and cannot correct their times later, so it asks the nodes that deliver and store them.
const getClusterTimeMethod rpc.Method[rpc.Empty, clock.Time] = "control.v1/GetClusterTime"

func (c *Client) getClusterTime(context.Context, rpc.Empty) (clock.Time, error) {
	if !c.env.Clock.IsSynchronized() {
		return 0, nil
	}
	return c.env.Clock.Now(), nil
}

// clockSample is a cluster time that a peer has read between sentAt and receivedAt.
type clockSample struct {
	time               clock.Time
	sentAt, receivedAt time.Time
}

// requestPeerClocks returns a channel with a sample of each synchronized peer. It is closed when all calls have ended.
func (s *heartbeatSender) requestPeerClocks(ctx context.Context) <-chan clockSample {
	peers := slices.Concat(s.ListNodes(cluster.RoleGateway), s.ListNodes(cluster.RoleControl),
		s.ListSubset(cluster.RoleRecord))
	samples := make(chan clockSample, len(peers))
	var calls sync.WaitGroup
	for _, peer := range peers {
		calls.Go(func() {
			var sample clockSample
			for range 2 { // The first round trip can include a handshake, which would bias the sample.
				sentAt := time.Now()
				peerTime, err := getClusterTimeMethod.Call(ctx, s.env.Client, peer.Address, rpc.Empty{})
				if err != nil || peerTime == 0 {
					return
				}
				sample = clockSample{peerTime, sentAt, time.Now()}
			}
			samples <- sample
		})
	}
	s.group.Go(func() {
		calls.Wait()
		close(samples)
	})
	return samples
}

// adoptPeerClock synchronizes the clock with the first of samples, which may be nil.
func (s *heartbeatSender) adoptPeerClock(samples <-chan clockSample) {
	if samples == nil {
		return
	}
	if sample, found := <-samples; found {
		sentTime := s.env.Clock.Now().Add(-time.Since(sample.sentAt))
		s.filter.addSample(s.env.Clock, sample.time.Sub(sentTime), sample.sentAt, sample.receivedAt)
	}
}
