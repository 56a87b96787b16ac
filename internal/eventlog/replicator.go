package eventlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

const (
	// slowWriteThreshold is the age at which a write counts against its node. It is shorter than
	// hedgeInterval, so that the next attempt already avoids that node.
	slowWriteThreshold = 200 * time.Millisecond
	hedgeInterval      = 250 * time.Millisecond
	retryInterval      = 20 * time.Millisecond
	writeTimeout       = 10 * time.Second
	penaltyDuration    = 10 * time.Second
	maxAttempts        = 4 // concurrent, for one batch
	// pairRotationInterval spreads one writer's events over its record nodes in the long run.
	pairRotationInterval = 10 * time.Minute
	// maxBatchSize bounds one write or inventory page, in bytes.
	maxBatchSize = 256 << 10
)

var errTooFewMachines = errors.New("fewer than 2 record machines accept events")

// replicator writes records to any two record machines.
type replicator struct {
	client *rpc.Client
	seed   maphash.Seed

	mutex       sync.Mutex
	penalizedAt map[string]time.Time // by node name: the last slow or failed write
}

func newReplicator(client *rpc.Client) *replicator {
	return &replicator{client: client.Clone(), seed: maphash.MakeSeed(), penalizedAt: map[string]time.Time{}}
}

func (r *replicator) close() { r.client.Close() }

// writeBatch is the state that all attempts to store some records share.
type writeBatch struct {
	records []record
	// acknowledged has the key [2]string{node, partner} for each copy that need not be sent again.
	acknowledged sync.Map
	// inFlight lets attempts share a pending copy. A repeat would only queue behind it on the slow node.
	inFlight singleflight.Group
}

// storeRecords tries pairs of nodes until both nodes of one pair have acknowledged, or ctx ends.
// Acknowledgements from different attempts are not combined, because each copy must name the node
// that holds the other for repair to find it.
func (r *replicator) storeRecords(ctx context.Context, records []record, listCandidates func() []cluster.Node) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, maxAttempts)
	timer := time.NewTimer(0)
	defer timer.Stop()
	batch := &writeBatch{records: records}
	var lastError error
	for runningCount, backoff := 0, retryInterval; ; {
		select {
		case <-ctx.Done():
			return fmt.Errorf("store %d events on two machines: %w", len(records), errors.Join(ctx.Err(), lastError))
		case lastError = <-results:
			if lastError == nil {
				return nil
			}
			runningCount--
			timer.Reset(backoff)
			backoff = min(2*backoff, hedgeInterval)
		case <-timer.C:
			timer.Reset(hedgeInterval)
			pair, found := r.choosePair(listCandidates())
			if !found {
				lastError = errTooFewMachines
			} else if runningCount < maxAttempts {
				runningCount++
				go func() { results <- r.writePair(ctx, pair, batch) }()
			}
		}
	}
}

// choosePair prefers nodes without a recent penalty, then those penalized longest ago.
func (r *replicator) choosePair(nodes []cluster.Node) (pair [2]cluster.Node, found bool) {
	type candidate struct {
		node    cluster.Node
		penalty time.Duration
		rank    uint64
	}
	now := time.Now()
	period := now.Truncate(pairRotationInterval).Format(time.TimeOnly)
	var candidates []candidate
	r.mutex.Lock()
	for _, node := range nodes {
		if isLeaving(node) {
			continue
		}
		penalty := penaltyDuration - min(now.Sub(r.penalizedAt[node.Name]), penaltyDuration)
		if !node.IsAvailable() {
			penalty++
		}
		candidates = append(candidates, candidate{node, penalty, maphash.String(r.seed, period+node.Name)})
	}
	r.mutex.Unlock()
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.penalty, b.penalty), cmp.Compare(a.rank, b.rank))
	})
	for _, second := range candidates {
		if second.node.Machine != candidates[0].node.Machine {
			return [2]cluster.Node{candidates[0].node, second.node}, true
		}
	}
	return pair, false
}

func isLeaving(node cluster.Node) bool {
	return node.State == cluster.NodeDecommissioning || node.State == cluster.NodeRemoved
}

func (r *replicator) writePair(ctx context.Context, pair [2]cluster.Node, batch *writeBatch) error {
	second := make(chan error, 1)
	go func() { second <- r.writeCopy(ctx, pair[1], pair[0].Name, batch) }()
	return errors.Join(r.writeCopy(ctx, pair[0], pair[1].Name, batch), <-second)
}

func (r *replicator) writeCopy(ctx context.Context, node cluster.Node, partner string, batch *writeBatch) error {
	_, err, _ := batch.inFlight.Do(node.Name+" "+node.Address+" "+partner, func() (any, error) {
		return nil, r.sendCopy(ctx, node, partner, batch)
	})
	return err
}

func (r *replicator) sendCopy(ctx context.Context, node cluster.Node, partner string, batch *writeBatch) error {
	key := [2]string{node.Name, partner}
	if _, acknowledged := batch.acknowledged.Load(key); acknowledged {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	defer time.AfterFunc(slowWriteThreshold, func() { r.penalizeNode(node.Name) }).Stop()
	if _, err := writeMethod.Call(ctx, r.client, node.Address, writeRequest{partner, batch.records}); err != nil {
		if !errors.Is(ctx.Err(), context.Canceled) {
			r.penalizeNode(node.Name)
		}
		return fmt.Errorf("%s: %w", node.Name, err)
	}
	batch.acknowledged.Store(key, true)
	return nil
}

func (r *replicator) penalizeNode(name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.penalizedAt[name] = time.Now()
}
