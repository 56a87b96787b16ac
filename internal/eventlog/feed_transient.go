package eventlog

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/rpc"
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

	mutex      sync.Mutex
	generation uint64 // of the stream that delivers
	receivedAt time.Time
}

func (r *transientRoute) followSource(ctx context.Context) {
	address := r.feed.getSourceNode(r.source).Address
	if r.eventType == cluster.EventSegment {
		streamID := strconv.FormatUint(rand.Uint64(), 16)
		selectContext, cancel := context.WithCancel(ctx)
		defer cancel()
		r.feed.group.Go(func() { r.feed.sendSelections(selectContext, address, streamID) })
		ctx = metadata.AppendToOutgoingContext(ctx, streamIDKey, streamID)
	}
	_ = receiveStream(ctx, r.feed.env.Client, transientStream, address, r.eventType, streamTimeout,
		r.newBatchHandler(false))
}

func (r *transientRoute) runRelay(ctx context.Context) {
	request := transientRelayRequest{r.feed.getSourceNode(r.source).Name, r.eventType}
	for concurrency.Sleep(ctx, pollInterval) {
		if !r.isSilent() {
			continue
		}
		silentSources, peerAddresses := r.feed.planRelay()
		if _, isUnreachable := silentSources[request.Source]; !isUnreachable || r.feed.relayAttempts.Wait(ctx) != nil ||
			!r.isSilent() {
			continue
		}
		// Silent relays are not waited for: the next poll tries further ones.
		for _, address := range append(peerAddresses, r.feed.sampleRecordAddresses()...) {
			r.feed.group.Go(func() {
				_ = receiveStream(ctx, r.feed.env.Client, transientRelayStream, address, request, silenceThreshold,
					r.newBatchHandler(true))
			})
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
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if generation == 0 {
			if isRelayed && time.Since(r.receivedAt) <= silenceThreshold {
				return errPathUnused
			}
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

// serveTransientRelay forwards the stream of any capture node in membership, until lifetime ends.
func serveTransientRelay(lifetime context.Context, env *node.Env, membership Membership) {
	transientRelayStream.Handle(env.Server, rpc.FromGateway,
		func(ctx context.Context, request transientRelayRequest, send func([]cluster.Event) error) error {
			source, found := findNode(membership.ListNodes(cluster.RoleCapture), request.Source)
			if !found {
				return fmt.Errorf("source %q is not in the view of %q", request.Source, env.Config.Name)
			}
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			defer context.AfterFunc(lifetime, cancel)()
			return receiveStream(ctx, env.Client, transientStream, source.Address, request.Type, streamTimeout, send)
		})
}
