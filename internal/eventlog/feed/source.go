package feed

import (
	"context"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

const (
	reconnectInterval = 100 * time.Millisecond
	// maxUnconfirmedCount bounds, per source, the events kept for write-back during a storage outage.
	maxUnconfirmedCount = 4096
)

// transientTypes are the types that capture nodes send only on request.
var transientTypes = []cluster.EventType{cluster.EventSegment, cluster.EventAnalysis}

// source is a feed's state for one publisher. The feed's mutex protects it.
type source struct {
	node cluster.Node
	hash uint32
	// watermark is the position up to which every event has been delivered. Later events are
	// delivered as they arrive, and lastEvent is the highest position among all delivered.
	watermark, lastEvent clock.Time
	// recentStart is the position after which all delivered events are still in Feed.recent.
	recentStart clock.Time
	// streamStart and streamEnd bound the positions that the current stream has carried.
	streamStart, streamEnd clock.Time
	streamStartedAt        time.Time
	storedThrough          clock.Time // of the last batch
	receivedAt             time.Time  // of the last batch
	// coveredAt is the last time that a complete backfill or a relay stood in for the stream.
	coveredAt time.Time
	polledAt  time.Time
	connected bool
	isFinal   bool // of the last batch
	listed    bool // in the membership
	// wasListed and isRetired describe a publisher that has been removed. It is retired once the record nodes have been
	// read for its last events, and is then neither polled nor named in cursors.
	wasListed, isRetired bool
	// unconfirmed are delivered events that are not known to be stored.
	unconfirmed map[clock.Time]unconfirmedRecord
	// streams cancels each running stream. The resumable stream has the empty type.
	streams map[cluster.EventType]context.CancelFunc
}

// updateSources runs the streams that the membership and the subscriptions call for.
func (f *Feed) updateSources() {
	nodeLists := [][]cluster.Node{f.membership.ListNodes(cluster.RoleCapture), f.membership.ListNodes(cluster.RoleGateway)}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.ctx.Err() != nil {
		return
	}
	for _, known := range f.sources {
		known.listed = false
	}
	for _, nodes := range nodeLists {
		for index := range nodes {
			f.markListed(&nodes[index])
		}
	}
	for _, source := range f.sources {
		f.setStream(source, "", source.listed)
	}
	f.updateSelection()
	for _, eventType := range transientTypes {
		subscribed := false
		for subscription := range f.subscriptions {
			subscribed = subscribed || subscription.hasType(eventType)
		}
		for _, source := range f.sources {
			f.setStream(source, eventType, subscribed && source.listed && source.node.Role == cluster.RoleCapture)
		}
	}
}

func (f *Feed) markListed(member *cluster.Node) {
	source := f.getSource(member.Name)
	isNew := !source.wasListed
	source.node, source.listed, source.wasListed, source.isRetired = *member, true, true, false
	if isNew {
		for subscription := range f.subscriptions {
			subscription.addPendingRange(source)
		}
	}
}

func (f *Feed) getSource(name string) *source {
	if f.sources[name] == nil {
		f.sources[name] = &source{
			node: cluster.Node{Name: name}, hash: hashSource(name), watermark: f.startTime, recentStart: f.startTime,
			coveredAt:   time.Now(),
			unconfirmed: map[clock.Time]unconfirmedRecord{}, streams: map[cluster.EventType]context.CancelFunc{},
		}
	}
	return f.sources[name]
}

func (f *Feed) setStream(source *source, eventType cluster.EventType, enabled bool) {
	cancel, running := source.streams[eventType]
	if running && !enabled {
		cancel()
		delete(source.streams, eventType)
	} else if enabled && !running {
		ctx, cancel := context.WithCancel(f.ctx)
		source.streams[eventType] = cancel
		follow := func(ctx context.Context) { f.followResumable(ctx, source) }
		if eventType != "" {
			route := &transientRoute{
				feed: f, source: source, eventType: eventType, receivedAt: time.Now(),
				position: source.estimatePosition(f.env.Clock.Now()),
			}
			follow = route.followSource
			f.group.Go(func() { route.runRelay(ctx) })
		}
		f.group.Go(func() {
			for following := true; following; following = concurrency.Sleep(ctx, reconnectInterval) {
				follow(ctx)
			}
		})
	}
}

func (f *Feed) getSourceNode(source *source) cluster.Node {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return source.node
}

// followResumable receives one resumable stream. Backfill covers every failure alike.
func (f *Feed) followResumable(ctx context.Context, source *source) {
	address, request := f.getSourceNode(source).Address, eventlog.ResumableRequest{Machine: f.env.Machine}
	_ = eventlog.ReceiveStream(ctx, f.env.Client, eventlog.ResumableStream, address, request, eventlog.StreamTimeout,
		func(batch eventlog.StreamBatch) error {
			f.receiveBatch(source, batch)
			return nil
		})
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if source.connected {
		source.connected = false
		concurrency.SendSignal(f.writeBackReady)
	}
}

func (f *Feed) receiveBatch(source *source, batch eventlog.StreamBatch) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	if source.streamStart != batch.From {
		source.streamStartedAt = now
	}
	source.connected, source.receivedAt, source.streamStart = true, now, batch.From
	source.storedThrough, source.isFinal = batch.StoredThrough, batch.IsFinal
	for _, received := range batch.Records {
		source.addUnconfirmed(received, now)
		source.advanceStream(received.Position)
		f.deliverRecord(source, received)
	}
	source.advanceStream(batch.Through)
	for position := range source.unconfirmed {
		// A restarted publisher confirms nothing that its predecessor sent.
		if batch.From < position && position <= batch.StoredThrough {
			delete(source.unconfirmed, position)
		}
	}
}

func (s *source) addUnconfirmed(received eventlog.Record, now time.Time) {
	if len(s.unconfirmed) < maxUnconfirmedCount {
		s.unconfirmed[received.Position] = unconfirmedRecord{received, now}
	}
}

// estimatePosition returns the gateway's time now, unless the source's last batch shows that its positions are behind it.
func (s *source) estimatePosition(now clock.Time) clock.Time {
	if reported := s.streamEnd.Add(time.Since(s.receivedAt)); s.streamEnd != 0 && now.Sub(reported) > silenceThreshold {
		return reported
	}
	return now
}

// isSettled reports whether the record nodes are expected to have all events up to streamStart.
func (s *source) isSettled() bool { return time.Since(s.streamStartedAt) > settleDuration }

func (s *source) isSilent(now time.Time) bool {
	return !s.connected || now.Sub(s.receivedAt) > silenceThreshold
}

// advanceChain accounts for a record that did not come from the stream. Such records arrive out of
// order, so the watermark follows only an unbroken chain of Previous positions.
func (s *source) advanceChain(found eventlog.Record) {
	if found.Previous <= s.watermark {
		s.watermark = max(s.watermark, found.Position)
	}
}

// advanceStream moves the watermark only when no events are missing before the stream's start.
func (s *source) advanceStream(position clock.Time) {
	s.streamEnd = position
	if s.watermark >= s.streamStart {
		s.watermark = position
	}
}
