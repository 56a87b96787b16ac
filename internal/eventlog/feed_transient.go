package eventlog

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/concurrency"
)

var errPathUnused = errors.New("another stream delivers the events of this source")

// transientRoute receives one transient type from one source, directly or, while that stream is
// silent, through another gateway. One stream delivers at a time.
type transientRoute struct {
	feed      *Feed
	source    *source
	eventType cluster.EventType

	mutex      sync.Mutex
	generation uint64 // of the stream that delivers
	receivedAt time.Time
}

func (r *transientRoute) followSource(ctx context.Context) {
	address := r.feed.getSourceNode(r.source).Address
	_ = receiveStream(ctx, r.feed.env.Client, transientStream, address, r.eventType, streamTimeout, r.newBatchHandler(false))
}

func (r *transientRoute) runRelay(ctx context.Context) {
	request := transientRelayRequest{r.feed.getSourceNode(r.source).Name, r.eventType}
	for concurrency.Sleep(ctx, pollInterval) {
		if !r.isSilent() {
			continue
		}
		silentSources, peerAddresses := r.feed.planRelay()
		if _, isUnreachable := silentSources[request.Source]; !isUnreachable {
			continue
		}
		for index := 0; index < len(peerAddresses) && r.isSilent(); index++ {
			_ = receiveStream(ctx, r.feed.env.Client, transientRelayStream, peerAddresses[index], request, silenceThreshold, r.newBatchHandler(true))
		}
	}
}

func (r *transientRoute) isSilent() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return time.Since(r.receivedAt) > silenceThreshold
}

// newBatchHandler returns the handler of a new stream, which replaces the delivering one at its first
// batch. A relayed stream replaces only a silent one.
func (r *transientRoute) newBatchHandler(isRelayed bool) func([]cluster.Event) error {
	var generation uint64
	return func(events []cluster.Event) error {
		if generation == 0 && isRelayed && !r.isSilent() {
			return errPathUnused
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if generation == 0 {
			r.generation++
			generation = r.generation
		}
		if generation != r.generation {
			return errPathUnused
		}
		r.receivedAt = time.Now()
		r.feed.deliverTransient(events)
		return nil
	}
}

func (f *Feed) serveTransientRelay(ctx context.Context, request transientRelayRequest, send func([]cluster.Event) error) error {
	f.mutex.Lock()
	source := f.sources[request.Source]
	isFollowing := source != nil && !source.isSilent(time.Now())
	f.mutex.Unlock()
	if !isFollowing {
		return fmt.Errorf("gateway %q does not receive source %q", f.env.Config.Name, request.Source)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(f.ctx, cancel)()
	return receiveStream(ctx, f.env.Client, transientStream, f.getSourceNode(source).Address, request.Type, streamTimeout, send)
}
