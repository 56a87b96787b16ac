package eventlog

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

const (
	// maxPendingSize bounds the bytes of events that wait for storage. Above half of it, new alerts
	// are kept without their snapshots.
	maxPendingSize = 64 << 20
	writerCount    = 4
	closeTimeout   = 2 * time.Second
)

// pendingEvent is a published event until it and all earlier ones have two durable copies.
type pendingEvent struct {
	record record
	stored chan struct{}
}

func (e *pendingEvent) isStored() bool {
	select {
	case <-e.stored:
		return true
	default:
		return false
	}
}

// Publisher is a capture or gateway node's source of events. Every such node runs exactly one.
type Publisher struct {
	env          *node.Env
	membership   Membership
	replicator   *replicator
	ctx          context.Context
	cancel       context.CancelFunc
	group        sync.WaitGroup
	writeReady   chan struct{}
	pendingGauge prometheus.Gauge
	dropCounter  prometheus.Counter
	dropLog      rate.Sometimes

	mutex         sync.Mutex
	position      clock.Time // the highest position assigned or announced
	lastResumable clock.Time
	// streamStart is the position after which pending has every resumable event.
	streamStart        clock.Time
	pending            []*pendingEvent // in position order
	unsentCount        int             // the suffix of pending that no writer has taken
	pendingSize        int
	resumableFollowers map[*follower[*pendingEvent]]struct{}
	transientFollowers map[*follower[cluster.Event]]*transientFilter
}

// NewPublisher starts a publisher.
func NewPublisher(env *node.Env, membership Membership) *Publisher {
	start, metrics := env.Clock.Now(), promauto.With(env.Metrics)
	p := &Publisher{
		env: env, membership: membership, replicator: newReplicator(env.Client),
		writeReady: make(chan struct{}, 1),
		pendingGauge: metrics.NewGauge(prometheus.GaugeOpts{
			Name: "faircam_events_pending", Help: "Published events that wait for two durable copies."}),
		dropCounter: metrics.NewCounter(prometheus.CounterOpts{
			Name: "faircam_events_dropped_total", Help: "Events that this node did not store because too many were pending."}),
		dropLog:  rate.Sometimes{Interval: time.Second},
		position: start, lastResumable: start, streamStart: start,
		resumableFollowers: map[*follower[*pendingEvent]]struct{}{},
		transientFollowers: map[*follower[cluster.Event]]*transientFilter{},
	}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	for range writerCount {
		p.group.Go(p.runWriter)
	}
	p.group.Go(p.runProvisionalWriter)
	resumableStream.Handle(env.Server, rpc.FromGateway, p.serveResumable)
	transientStream.Handle(env.Server, rpc.FromGateway, p.serveTransient)
	selectCamerasMethod.Handle(env.Server, rpc.FromGateway, p.handleSelect)
	return p
}

// Publish sends event to the gateways and stores it in the background. It never blocks.
func (p *Publisher) Publish(event cluster.Event) {
	if !event.Type.IsStored() {
		p.publishTransient(event)
	} else {
		p.publishStored(event, 0)
	}
}

// GetPosition returns a position at or above that of every event published so far.
func (p *Publisher) GetPosition() clock.Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.position
}

// GetStoredPosition returns the position up to which every published event is stored.
func (p *Publisher) GetStoredPosition() clock.Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.pending) > 0 {
		return p.pending[0].record.Position - 1
	}
	return p.position
}

// PublishAlert is Publish for an alert that reports the same intrusion as any other node's alert for
// its zone from after coversFrom until event.Time. Gateways deliver the first of them to arrive.
func (p *Publisher) PublishAlert(event cluster.Event, coversFrom clock.Time) {
	p.publishStored(event, coversFrom)
}

func (p *Publisher) publishStored(event cluster.Event, coversFrom clock.Time) {
	if _, err := p.enqueueEvent(event, coversFrom); err != nil {
		p.dropLog.Do(func() {
			p.env.Logger.Error("event not stored", "type", event.Type, "camera", event.Camera, "error", err)
		})
	}
}

// Store is Publish that waits for two durable copies. After an error the event may still be stored.
func (p *Publisher) Store(ctx context.Context, event cluster.Event) error {
	if !event.Type.IsStored() {
		return fmt.Errorf("event type %q is not stored; use Publish", event.Type)
	}
	entry, err := p.enqueueEvent(event, 0)
	if err != nil {
		return err
	}
	select {
	case <-entry.stored:
		return nil
	case <-p.ctx.Done():
		return ErrClosed
	case <-ctx.Done():
		return fmt.Errorf("wait for two record machines to store %s event %q: %w", event.Type, event.ID, ctx.Err())
	}
}

// Close waits up to 2 s for pending events to be stored, and stops.
func (p *Publisher) Close() {
	ctx, cancel := context.WithTimeout(p.ctx, closeTimeout)
	defer cancel()
	for p.countPending() > 0 {
		if !concurrency.Sleep(ctx, 5*time.Millisecond) {
			p.env.Logger.Warn("stopping with events that are not stored", "event_count", p.countPending())
			break
		}
	}
	p.cancel()
	p.group.Wait()
	p.replicator.close()
}

func (p *Publisher) countPending() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.pending)
}

// advancePosition returns a position above all earlier ones, even when the clock steps back.
func (p *Publisher) advancePosition() clock.Time {
	p.position = max(p.position+1, p.env.Clock.Now())
	return p.position
}

// enqueueEvent streams event even when it cannot queue it for storage: gateways then store it.
func (p *Publisher) enqueueEvent(event cluster.Event, coversFrom clock.Time) (*pendingEvent, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if event.Alert != nil && p.pendingSize > maxPendingSize/2 {
		alert := *event.Alert
		alert.HasSnapshot, event.Alert, event.Snapshot = false, &alert, nil
	}
	entry := &pendingEvent{
		record: record{
			Event: event, Source: p.env.Config.Name, Position: p.advancePosition(), Previous: p.lastResumable,
			CoversFrom: coversFrom,
		},
		stored: make(chan struct{}),
	}
	if event.Type.IsResumable() {
		p.lastResumable = entry.record.Position
		for follower := range p.resumableFollowers {
			follower.push(entry)
		}
	}
	if p.pendingSize > maxPendingSize {
		p.dropCounter.Inc()
		return nil, fmt.Errorf("%d bytes of events wait for storage, above the limit of %d; restore two record machines",
			p.pendingSize, maxPendingSize)
	}
	p.pending = append(p.pending, entry)
	p.pendingSize += entry.record.estimateSize()
	p.pendingGauge.Inc()
	p.unsentCount++
	concurrency.SendSignal(p.writeReady)
	return entry, nil
}

func (p *Publisher) runWriter() {
	listCandidates := func() []cluster.Node { return p.membership.ListSubset(cluster.RoleRecord) }
	for {
		select {
		case <-p.ctx.Done():
			return
		case <-p.writeReady:
		}
		entries, records := p.takeBatch()
		if len(entries) > 0 && p.replicator.storeRecords(p.ctx, records, listCandidates) == nil {
			p.markStored(entries)
		}
	}
}

func (p *Publisher) takeBatch() (entries []*pendingEvent, records []record) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for size := 0; p.unsentCount > 0 && size < maxBatchSize; p.unsentCount-- {
		entry := p.pending[len(p.pending)-p.unsentCount]
		entries, records = append(entries, entry), append(records, entry.record)
		size += entry.record.estimateSize()
	}
	if p.unsentCount > 0 {
		concurrency.SendSignal(p.writeReady)
	}
	return entries, records
}

// runProvisionalWriter makes one attempt for events that wait because every writer is blocked. When
// one of only two record machines is down, that puts them on the other, where queries find them.
func (p *Publisher) runProvisionalWriter() {
	var writtenThrough clock.Time
	for concurrency.Sleep(p.ctx, hedgeInterval) {
		records := p.listUnsent(writtenThrough)
		if len(records) == 0 {
			continue
		}
		if pair, found := p.replicator.choosePair(p.membership.ListSubset(cluster.RoleRecord)); found {
			ctx, cancel := context.WithTimeout(p.ctx, time.Second)
			_ = p.replicator.writePair(ctx, pair, &writeBatch{records: records}) // a writer stores them later
			cancel()
			writtenThrough = records[len(records)-1].Position
		}
	}
}

func (p *Publisher) listUnsent(after clock.Time) (records []record) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	size := 0
	for _, entry := range p.pending[len(p.pending)-p.unsentCount:] {
		if entry.record.Position > after && size < maxBatchSize {
			records, size = append(records, entry.record), size+entry.record.estimateSize()
		}
	}
	return records
}

func (p *Publisher) markStored(entries []*pendingEvent) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, entry := range entries {
		close(entry.stored)
	}
	for len(p.pending) > 0 && p.pending[0].isStored() {
		oldest := &p.pending[0].record
		if oldest.Event.Type.IsResumable() {
			p.streamStart = oldest.Position
		}
		p.pendingSize -= oldest.estimateSize()
		p.pendingGauge.Dec()
		p.pending[0], p.pending = nil, p.pending[1:]
	}
}
