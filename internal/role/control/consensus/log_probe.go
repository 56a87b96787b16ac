package consensus

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/faircam/faircam/internal/base/concurrency"
)

const (
	// logProbeInterval equals the election timeout, so a stall causes an election later than it would during a write.
	logProbeInterval = time.Second
	// logProbeKey is never stored, so its deletion changes no revision and notifies no watcher.
	logProbeKey = "\x00probe"
)

// startLogProbes makes a leader append an empty change to its log once per logProbeInterval, until stop is called.
//
// Raft stops sending heartbeats only while it waits for its log. A call that waits for etcd's database instead, behind a
// batch commit on a hung disk, would keep the only writer blocked and its member the leader.
func (m *Member) startLogProbes() (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		for concurrency.Sleep(ctx, logProbeInterval) {
			if m.IsLeader() {
				// The result is irrelevant: the followers react to a write that hangs.
				_, _ = m.server.DeleteRange(ctx, &etcdserverpb.DeleteRangeRequest{Key: []byte(logProbeKey)})
			}
		}
	}()
	return stop
}
