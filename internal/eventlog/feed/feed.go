// Package feed merges the event streams of all publishers on a gateway, for any number of consumers.
package feed

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/eventlog"
)

const (
	// maxSourceLag is how far a source may lag and still bound the cursor's shared position.
	maxSourceLag = time.Second
	// maxLeadingSources bounds the cursor during a burst. The recent events of further sources are
	// delivered again after a resume.
	maxLeadingSources = 32
	// maxLaggingSources keeps the cursor within maxCursorLength. With more, the shared position moves back to the oldest
	// of the others, whose later events are then delivered again after a resume.
	maxLaggingSources = 800
)

// Delivery is one event and the cursor that resumes after it.
type Delivery struct {
	Event  *cluster.Event // shared between consumers; read-only
	Cursor string
	record *eventlog.Record // nil for an event that is not replayed
}

// Feed merges the events of all publishers on a gateway.
type Feed struct {
	env            eventlog.Environment
	membership     eventlog.Membership
	client         *eventlog.Client
	startTime      clock.Time
	ctx            context.Context
	cancel         context.CancelFunc
	group          sync.WaitGroup
	writeBackReady chan struct{}
	relayAttempts  *rate.Limiter

	mutex            sync.Mutex
	sources          map[string]*source
	recent           []recentEvent                    // in delivery order
	recentAlerts     map[alertBucket][]*cluster.Event // those of recent, in its order
	recentIdentities map[eventlog.Identity]*recentIdentity
	deliveryCount    uint64 // of distinct events
	subscriptions    map[*Subscription]struct{}
	selection        cameraSelection
	// isIsolated means that no path delivers the events of a capture node that may be running.
	isIsolated bool
	// isRemotelyIsolated is the same for the publishers of other clusters.
	isRemotelyIsolated atomic.Bool
	// These describe the latest read of each kind.
	hasBackfillFailed, hasPendingReadFailed bool
}

// New starts following every capture and gateway node.
func New(env eventlog.Environment, membership eventlog.Membership) *Feed {
	f := &Feed{
		env: env, membership: membership, client: eventlog.NewClient(env.Client, membership),
		startTime: env.Clock.Now(), writeBackReady: make(chan struct{}, 1), recentAlerts: map[alertBucket][]*cluster.Event{},
		sources: map[string]*source{}, recentIdentities: map[eventlog.Identity]*recentIdentity{},
		subscriptions: map[*Subscription]struct{}{},
		selection:     cameraSelection{replaced: make(chan struct{})},
		relayAttempts: rate.NewLimiter(maxRelayAttemptsPerSecond, maxRelayAttemptsPerSecond),
	}
	f.ctx, f.cancel = context.WithCancel(context.Background())
	f.updateSources()
	f.group.Go(func() {
		for concurrency.Sleep(f.ctx, eventlog.HeartbeatInterval) {
			f.updateSources()
			f.shedConsumersIfIsolated()
		}
	})
	f.group.Go(f.runBackfill)
	f.group.Go(f.runPendingReads)
	f.group.Go(f.runWriteBack)
	f.group.Go(f.runRelay)
	relayMethod.Handle(env.Server, rpc.FromGateway, f.handleRelay)
	findAlertMethod.Handle(env.Server, rpc.FromGateway, f.handleFindAlert)
	eventlog.ServeTransientRelay(f.ctx, env, membership)
	return f
}

// Subscribe starts after cursorText, or now when it is empty. Its error wraps ErrInvalidCursor.
func (f *Feed) Subscribe(filter Filter, cursorText string) (*Subscription, error) {
	start, err := parseCursor(cursorText)
	if cursorText != "" && err != nil {
		return nil, err
	}
	defer f.updateSources() // opens the streams of transient types
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.ctx.Err() != nil {
		return nil, eventlog.ErrClosed
	}
	subscription := newSubscription(f, filter, cursorText)
	f.subscriptions[subscription] = struct{}{}
	if cursorText == "" {
		subscription.cursor = f.encodeCursor()
	} else {
		f.startReplay(subscription, start)
	}
	return subscription, nil
}

// HasPassed reports whether a consumer at cursorText has had the event of delivery.
func (f *Feed) HasPassed(cursorText string, delivery Delivery) bool {
	parsed, err := parseCursor(cursorText)
	if err != nil || delivery.record == nil {
		return false
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	source := f.sources[delivery.record.Source]
	return source != nil && source.wasListed &&
		delivery.record.Position <= parsed.getPosition(source.node.Name, source.node.JoinedAt)
}

// Broadcast delivers an event that is not stored, such as health, to this gateway's consumers.
func (f *Feed) Broadcast(event cluster.Event) { f.deliverTransient([]cluster.Event{event}) }

// Close ends all subscriptions, and waits up to 2 s to store the delivered events that no publisher
// has confirmed.
func (f *Feed) Close() {
	f.mutex.Lock()
	f.cancel()
	for subscription := range f.subscriptions {
		subscription.terminate(eventlog.ErrClosed)
	}
	f.mutex.Unlock()
	f.group.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), eventlog.CloseTimeout)
	defer cancel()
	f.writeBack(ctx, 0)
	f.client.Close()
}

func (f *Feed) deliverTransient(events []cluster.Event) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for subscription := range f.subscriptions {
		for index := range events {
			subscription.offerTransient(&events[index])
		}
	}
}

// encodeCursor returns the position of a consumer that has everything delivered so far. Any
// position from a source's last event to its watermark is equivalent, so the lowest watermark of
// the timely sources stands for all but those that lag or have a later event.
func (f *Feed) encodeCursor() string {
	now := f.env.Clock.Now()
	current := cursor{shared: now}
	for _, source := range f.sources {
		current.newestJoin = max(current.newestJoin, source.node.JoinedAt)
		if now.Sub(source.watermark) < maxSourceLag {
			current.shared = min(current.shared, source.watermark)
		}
	}
	if len(f.sources) > maxLaggingSources {
		current.shared = f.findLaggingBound(current.shared)
	}
	leadingCount := 0
	for _, source := range f.sources {
		if source.isRetired {
			continue
		}
		if source.watermark < current.shared {
			current.exceptions = append(current.exceptions, cursorException{source.hash, source.watermark})
		} else if source.lastEvent > current.shared && leadingCount < maxLeadingSources {
			current.exceptions = append(current.exceptions, cursorException{source.hash, source.watermark})
			leadingCount++
		}
	}
	return current.encode()
}

// findLaggingBound returns the latest position up to shared before which at most maxLaggingSources have their watermarks.
func (f *Feed) findLaggingBound(shared clock.Time) clock.Time {
	var watermarks []clock.Time
	for _, source := range f.sources {
		if !source.isRetired && source.watermark < shared {
			watermarks = append(watermarks, source.watermark)
		}
	}
	if len(watermarks) <= maxLaggingSources {
		return shared
	}
	slices.Sort(watermarks)
	return watermarks[maxLaggingSources]
}
