package activity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/base/tick"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

const (
	// FlushInterval is how much of the index a capture node's failure loses, and how far searches are behind.
	FlushInterval = 10 * time.Second
	appendTimeout = 3 * time.Second
	// closeTimeout bounds the last flush, which delays the node's exit.
	closeTimeout = 500 * time.Millisecond
	// maxQueuedBytes is about five minutes of 40 cameras.
	maxQueuedBytes = 8 << 20
)

// Membership is the part of *controlclient.Client that locates the record nodes.
type Membership interface {
	ListSubset(role cluster.Role) []cluster.Node
	HasClusterVersion(version int) bool
}

// batch is one call's chunks, with the nodes that have them.
type batch struct {
	chunks  []Chunk
	size    int
	holders []cluster.Node
}

// Sender stores chunks on record nodes.
type Sender struct {
	client     *rpc.Client
	membership Membership
	seed       maphash.Seed
}

// NewSender returns a sender with a preference of its own among the nodes.
func NewSender(client *rpc.Client, membership Membership) *Sender {
	return &Sender{client, membership, maphash.MakeSeed()}
}

// SendChunks returns nil once two record machines have the chunks.
func (s *Sender) SendChunks(ctx context.Context, chunks []Chunk) error {
	return s.sendBatch(ctx, &batch{chunks: chunks}, map[string]error{})
}

// sendBatch omits the nodes that have an entry in failures, and adds those that fail. It prefers the same nodes for a day, so
// that a camera's day is one file, and others the next day, so that the nodes fill evenly.
func (s *Sender) sendBatch(ctx context.Context, next *batch, failures map[string]error) error {
	type choice struct {
		name string
		day  int64
	}
	nodes, today := s.membership.ListSubset(cluster.RoleRecord), time.Now().Unix()/int64(secondsPerDay)
	getRank := func(node cluster.Node) uint64 { return maphash.Comparable(s.seed, choice{node.Name, today}) }
	slices.SortFunc(nodes, func(a, b cluster.Node) int { return cmp.Compare(getRank(a), getRank(b)) })
	var lastError error
	for len(next.holders) < copyCount {
		nodes = slices.DeleteFunc(nodes, func(node cluster.Node) bool { return failures[node.Name] != nil })
		chosen := cluster.AddCopyNodes(slices.Clone(next.holders), nodes, len(next.holders)+1)
		if len(chosen) == len(next.holders) || ctx.Err() != nil {
			return errors.Join(fmt.Errorf("%d of %d record machines have taken it", len(next.holders), copyCount), lastError)
		}
		target := chosen[len(chosen)-1]
		callContext, cancel := context.WithTimeout(ctx, appendTimeout)
		_, err := AppendMethod.Call(callContext, s.client, target.Address, next.chunks)
		cancel()
		if err == nil {
			next.holders = chosen
		} else {
			failures[target.Name], lastError = err, fmt.Errorf("%s: %w", target.Name, err)
		}
	}
	return nil
}

// Writer stores the index of a capture node's cameras.
type Writer struct {
	sender     *Sender
	dataKey    []byte
	logger     *slog.Logger
	warningLog rate.Sometimes
	cancel     context.CancelFunc
	group      sync.WaitGroup
	queue      []*batch // lacks copies, oldest first; only flushBuilders uses it

	mutex    sync.Mutex
	builders map[*Builder]struct{}
}

// StartWriter returns a running writer.
func StartWriter(env *node.Env, membership Membership) *Writer {
	ctx, cancel := context.WithCancel(context.Background())
	w := &Writer{
		sender: NewSender(env.Client, membership), dataKey: env.Credentials.DataKey, logger: env.Logger,
		warningLog: rate.Sometimes{Interval: time.Minute}, cancel: cancel, builders: map[*Builder]struct{}{},
	}
	w.group.Go(func() {
		for tick.Sleep(ctx, FlushInterval) {
			w.flushBuilders(ctx)
		}
	})
	return w
}

// OpenBuilder returns nil for a nil Writer.
func (w *Writer) OpenBuilder(camera string) *Builder {
	if w == nil {
		return nil
	}
	builder := NewBuilder(w.dataKey, camera)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.builders[builder] = struct{}{}
	return builder
}

// Close stores what the builders have. Close them first.
func (w *Writer) Close() {
	w.cancel()
	w.group.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	w.flushBuilders(ctx)
}

func (w *Writer) takeBatch() *batch {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	taken := &batch{}
	for builder := range w.builders {
		chunks, isClosed := builder.TakeChunks()
		for _, chunk := range chunks {
			taken.chunks, taken.size = append(taken.chunks, chunk), taken.size+len(chunk.Data)
		}
		if isClosed {
			delete(w.builders, builder)
		}
	}
	return taken
}

func (w *Writer) flushBuilders(ctx context.Context) {
	if taken := w.takeBatch(); taken.size > 0 && w.sender.membership.HasClusterVersion(cluster.FormatVersion3) {
		w.queue = append(w.queue, taken)
	}
	failures, queuedBytes := map[string]error{}, 0
	for index, next := range slices.Backward(w.queue) {
		err := w.sender.sendBatch(ctx, next, failures)
		if err != nil {
			queuedBytes += next.size
			w.warningLog.Do(func() { w.logger.Warn("the search index lacks a copy", "error", err) })
		}
		if err == nil || queuedBytes > maxQueuedBytes {
			w.queue = slices.Delete(w.queue, index, index+1)
		}
	}
}
