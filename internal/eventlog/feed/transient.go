package feed

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

// maxRelayAttemptsPerSecond bounds all routes of a feed. Each attempt costs up to six TLS handshakes, and an
// overloaded gateway takes every source for silent (journal/event-fan-out.md).
const maxRelayAttemptsPerSecond = 20

var errPathUnused = errors.New("another stream delivers the events of this source")

// transientRoute receives one transient type from one source, directly or, while that stream is
// silent, through another gateway or a record node. A capture node keeps its cameras when it reaches
// no gateway, but not when it reaches no record node. One stream delivers at a time.
type transientRoute struct {
	feed      *Feed
	source    *source
	eventType cluster.EventType
	// hasOpenedStream is used only by followSource.
	hasOpenedStream bool

	mutex      sync.Mutex
	generation uint64 // of the stream that delivers
	receivedAt time.Time
	position   clock.Time // the StreamPosition of the latest delivered event, or the route's start time
}

func (r *transientRoute) getPosition() clock.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.position
}

// followSource receives one direct stream. The first uses the connection on which the gateway polls the source, so that
// the first consumer of a large cluster waits for no TLS handshake. That connection may have failed with the stream, so
// each later one has its own.
func (r *transientRoute) followSource(ctx context.Context) {
	address, position, client := r.feed.getSourceNode(r.source).Address, r.getPosition(), r.feed.env.Client
	if r.hasOpenedStream {
		client = client.Clone()
		defer client.Close()
	}
	r.hasOpenedStream = true
	ctx, cancel := context.WithCancel(eventlog.WithResumePosition(ctx, position))
	defer cancel()
	sent := eventlog.SelectRequest{StreamID: strconv.FormatUint(rand.Uint64(), 16)}
	// The publisher refuses a selection until the stream is open.
	startSelections := sync.OnceFunc(func() {
		r.feed.group.Go(func() { r.feed.sendSelections(ctx, address, sent) })
	})
	handleBatch := r.newBatchHandler(false, position)
	receiveBatch := func(events []cluster.Event) error {
		startSelections()
		return handleBatch(events)
	}
	if !r.feed.membership.GetSettings().HasClusterVersion(cluster.FormatVersion3) {
		_ = eventlog.ReceiveSharedStream(metadata.AppendToOutgoingContext(ctx, eventlog.StreamIDKey, sent.StreamID), client,
			eventlog.TransientStream, address, r.eventType, eventlog.StreamTimeout, receiveBatch)
		return
	}
	selection := r.feed.getSelection()
	sent.Version, sent.Cameras = selection.version, selection.cameras
	_ = eventlog.ReceiveSharedStream(ctx, client, eventlog.SelectedStream, address,
		eventlog.SelectedRequest{Type: r.eventType, Selection: sent}, eventlog.StreamTimeout, receiveBatch)
}

// getPollDelay returns the time until the route can be silent, and at least pollInterval.
func (r *transientRoute) getPollDelay() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return max(pollInterval, silenceThreshold+time.Millisecond-time.Since(r.receivedAt))
}

func (r *transientRoute) runRelay(ctx context.Context) {
	for concurrency.Sleep(ctx, r.getPollDelay()) {
		if !r.needsRelay() || r.feed.relayAttempts.Wait(ctx) != nil || !r.needsRelay() {
			continue
		}
		request := eventlog.TransientRelayRequest{
			Source: r.feed.getSourceNode(r.source).Name, Type: r.eventType, ResumePosition: r.getPosition(),
		}
		_, peerAddresses := r.feed.planRelay()
		// Silent relays are not waited for: the next poll tries further ones.
		for _, address := range append(peerAddresses, r.feed.sampleRecordAddresses()...) {
			r.feed.group.Go(func() {
				_ = eventlog.ReceiveStream(ctx, r.feed.env.Client, eventlog.TransientRelayStream, address, request,
					silenceThreshold,
					r.newBatchHandler(true, request.ResumePosition))
			})
		}
	}
}

// needsRelay reports whether this route and the resumable stream of a running source are both silent.
func (r *transientRoute) needsRelay() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.feed.mutex.Lock()
	defer r.feed.mutex.Unlock()
	return time.Since(r.receivedAt) > silenceThreshold && r.source.isRunning() && r.source.isSilent(time.Now())
}

// newBatchHandler returns the handler of a new stream, which replaces the delivering one at its first
// batch. A relayed stream replaces only a silent one. The handler omits the events after resumePosition that
// the replaced stream has delivered.
func (r *transientRoute) newBatchHandler(isRelayed bool, resumePosition clock.Time) func([]cluster.Event) error {
	var generation uint64
	var takeoverPosition clock.Time
	return func(events []cluster.Event) error {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if generation == 0 {
			if isRelayed && time.Since(r.receivedAt) <= silenceThreshold {
				return errPathUnused
			}
			r.generation++
			generation, takeoverPosition = r.generation, r.position
		}
		if generation != r.generation {
			return errPathUnused
		}
		r.receivedAt = time.Now()
		events = slices.DeleteFunc(events, func(event cluster.Event) bool {
			return resumePosition < event.StreamPosition && event.StreamPosition <= takeoverPosition
		})
		if len(events) > 0 {
			r.position = events[len(events)-1].StreamPosition
		}
		r.feed.deliverTransient(events)
		return nil
	}
}

// sampleRecordAddresses returns the addresses of up to maxRelayPeers random record nodes that are up.
func (f *Feed) sampleRecordAddresses() (addresses []string) {
	records := f.membership.ListNodes(cluster.RoleRecord)
	for _, index := range rand.Perm(len(records)) {
		if records[index].DownSince == 0 && len(addresses) < maxRelayPeers {
			addresses = append(addresses, records[index].Address)
		}
	}
	return addresses
}
