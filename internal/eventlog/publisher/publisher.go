// Package publisher streams a node's events to the gateways, and stores them in the event group.
package publisher

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/eventlog"
)

// maxPendingSize bounds the bytes of the events that wait for storage, and separately those of their snapshots.
const maxPendingSize = 32 << 20

// pendingEvent is a published event until it and all earlier ones are stored.
type pendingEvent struct {
	record eventlog.Record
	// related are written in the same batch as record.
	related    []cluster.Event
	stored     chan struct{}
	isInOutbox bool // protected by the outbox's mutex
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
	env                 eventlog.Environment
	membership          eventlog.Membership
	client              *eventlog.Client
	ctx                 context.Context
	cancel              context.CancelFunc
	group               sync.WaitGroup
	writeReady          chan struct{}
	pendingGauge        prometheus.Gauge
	dropCounter         prometheus.Counter
	dropLog             rate.Sometimes
	pendingSnapshotSize atomic.Int64
	outbox              outbox

	mutex         sync.Mutex
	position      clock.Time // the highest position assigned or announced
	lastResumable clock.Time
	// streamStart is the position after which pending has every resumable event.
	streamStart        clock.Time
	pending            []*pendingEvent // in position order
	unsent             []*pendingEvent // those of pending that are neither stored nor being written
	pendingSize        int
	overflow           []*pendingEvent // do not fit in pending, and wait for the outbox
	overflowSize       int
	resumableFollowers map[*follower[*pendingEvent]]struct{}
	transientFollowers map[*follower[cluster.Event]]*transientFilter
	recentSegments     []cluster.Event // in StreamPosition order
}

// New starts a publisher.
func New(env eventlog.Environment, membership eventlog.Membership) *Publisher {
	start, metrics := loadStartPosition(env), promauto.With(env.Metrics)
	p := &Publisher{
		env: env, membership: membership, client: eventlog.NewClient(env.Client, membership),
		writeReady: make(chan struct{}, 1),
		pendingGauge: metrics.NewGauge(prometheus.GaugeOpts{
			Name: "faircam_events_pending", Help: "Published events that the event group has not stored yet."}),
		dropCounter: metrics.NewCounter(prometheus.CounterOpts{
			Name: "faircam_events_dropped_total", Help: "Events that this node did not store because too many were pending."}),
		dropLog:  rate.Sometimes{Interval: time.Second},
		position: start, lastResumable: start, streamStart: start,
		resumableFollowers: map[*follower[*pendingEvent]]struct{}{},
		transientFollowers: map[*follower[cluster.Event]]*transientFilter{},
	}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.outbox.directory, p.outbox.changed = filepath.Join(env.DataDir, outboxDirectoryName), make(chan struct{}, 1)
	if err := p.outbox.listFiles(); err != nil {
		env.Logger.Error("the outbox of unstored events cannot be opened", "error", err)
	}
	p.advanceOutbox()
	p.group.Go(p.runOutbox)
	p.group.Go(p.runPositionSaver)
	for range writerCount {
		p.group.Go(p.runWriter)
	}
	eventlog.ResumableStream.Handle(env.Server, rpc.FromGateway, p.serveResumable)
	eventlog.TransientStream.Handle(env.Server, rpc.FromGateway.Or(rpc.FromRecord), p.serveTransient)
	eventlog.SelectedStream.Handle(env.Server, rpc.FromGateway, p.serveSelected)
	eventlog.SelectCamerasMethod.Handle(env.Server, rpc.FromGateway, p.handleSelect)
	return p
}

// Publish sends event to the gateways and stores it in the background. It never blocks. An alert gets the site, name
// and priority that its camera has in the node's view, and a gap the site, so that a gateway can filter them
// before it knows the camera.
func (p *Publisher) Publish(event cluster.Event) { p.PublishWithReceipt(event) }

// PublishWithReceipt is Publish that returns a channel which is closed once event is stored, or nil if it has none.
func (p *Publisher) PublishWithReceipt(event cluster.Event) (stored <-chan struct{}) {
	if !event.Type.IsStored() {
		p.publishTransient(event)
		return nil
	}
	p.detachSnapshot(&event)
	entry, err := p.enqueueEvent(event, nil)
	if err != nil {
		p.dropLog.Do(func() {
			p.env.Logger.Error("event not stored yet", "type", event.Type, "camera", event.Camera, "error", err)
		})
		return nil
	}
	return entry.stored
}

// Store is Publish that waits until event and its snapshot are stored. After an error they may still be stored.
// A member that stores event also stores the published events in related, without which it could not interpret it.
func (p *Publisher) Store(ctx context.Context, event cluster.Event, related ...cluster.Event) error {
	if !event.Type.IsStored() {
		return fmt.Errorf("event type %q is not stored; use Publish", event.Type)
	}
	snapshotStored := p.detachSnapshot(&event)
	entry, err := p.enqueueEvent(event, related)
	if err != nil {
		return err
	}
	for _, stored := range []<-chan struct{}{entry.stored, snapshotStored} {
		select {
		case <-stored:
		case <-p.ctx.Done():
			return eventlog.ErrClosed
		case <-ctx.Done():
			return fmt.Errorf("wait for the event group to store %s event %q: %w", event.Type, event.ID, ctx.Err())
		}
	}
	return nil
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
	return p.getStoredPosition()
}

func (p *Publisher) getStoredPosition() clock.Time {
	if len(p.pending) > 0 {
		return p.pending[0].record.Position - 1
	}
	return p.position
}

// Close waits up to eventlog.CloseTimeout for pending events to be stored, leaves the others in the outbox, and
// stops.
func (p *Publisher) Close() {
	ctx, cancel := context.WithTimeout(p.ctx, eventlog.CloseTimeout)
	defer cancel()
	for p.CountPending() > 0 || p.pendingSnapshotSize.Load() > 0 {
		if !concurrency.Sleep(ctx, 5*time.Millisecond) {
			p.env.Logger.Warn("stopping with events that are not stored", "event_count", p.CountPending())
			break
		}
	}
	p.cancel()
	p.group.Wait()
	p.client.Close()
	if err := p.Sync(); err != nil {
		p.env.Logger.Error("unstored events are lost", "error", err)
	}
}

// CountPending returns the number of published events from the oldest one that is not stored.
func (p *Publisher) CountPending() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.pending)
}

func (p *Publisher) getPendingSize() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.pendingSize
}

// advancePosition returns a position above all earlier ones, even when the clock steps back.
func (p *Publisher) advancePosition() clock.Time {
	p.position = max(p.position+1, p.env.Clock.Now())
	return p.position
}

// enqueueEvent streams event even when it cannot queue it for storage: gateways then store it.
func (p *Publisher) enqueueEvent(event cluster.Event, related []cluster.Event) (*pendingEvent, error) {
	if (event.Alert != nil || event.Gap != nil) && event.Origin == nil {
		if camera, found := p.membership.GetCamera(event.Camera); found {
			if event.Origin = camera.GetOriginAt(event.Time); event.Gap != nil {
				event.Origin = &cluster.EventOrigin{Site: event.Origin.Site}
			}
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	entry := p.streamEvent(event, related)
	concurrency.SendSignal(p.outbox.changed)
	switch {
	case p.pendingSize <= maxPendingSize:
		p.addPending(entry)
		return entry, nil
	case p.overflowSize <= maxPendingSize:
		p.overflow, p.overflowSize = append(p.overflow, entry), p.overflowSize+entry.record.EstimateSize()
	default:
		p.dropCounter.Inc()
	}
	return nil, fmt.Errorf("%w: %d bytes of events wait for storage, above the limit of %d: restore the event group",
		eventlog.ErrIncomplete, p.pendingSize, maxPendingSize)
}

// streamEvent gives event a position. It requires the mutex, as does addPending.
func (p *Publisher) streamEvent(event cluster.Event, related []cluster.Event) *pendingEvent {
	entry := &pendingEvent{
		record:  eventlog.Record{Event: event, Source: p.env.Name, Position: p.advancePosition(), Previous: p.lastResumable},
		related: related, stored: make(chan struct{}),
	}
	if event.Type.IsResumable() {
		p.lastResumable = entry.record.Position
		for follower := range p.resumableFollowers {
			follower.push(entry)
		}
	}
	return entry
}

func (p *Publisher) addPending(entry *pendingEvent) {
	p.pending, p.unsent = append(p.pending, entry), append(p.unsent, entry)
	p.pendingSize += entry.record.EstimateSize()
	p.pendingGauge.Inc()
	concurrency.SendSignal(p.writeReady)
}
