// Package live relays live streams from their capture nodes. A gateway takes one copy of a stream however
// many viewers it has, and follows the camera to a new owner.
package live

import (
	"context"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/livefeed"
)

// ownerCheckInterval is how often a relay looks for a new owner, and retries a failed connection.
const ownerCheckInterval = 100 * time.Millisecond

// Relays holds the streams that have viewers. It is safe for concurrent use.
type Relays struct {
	client          *rpc.Client
	getOwnerAddress func(camera string) string

	mutex  sync.Mutex
	relays map[captureapi.LiveStream]*relay
}

type relay struct {
	feed livefeed.Feed
	stop context.CancelFunc
}

// NewRelays takes a function that returns the address of a camera's owner, or "".
func NewRelays(client *rpc.Client, getOwnerAddress func(camera string) string) *Relays {
	return &Relays{client: client, getOwnerAddress: getOwnerAddress, relays: map[captureapi.LiveStream]*relay{}}
}

// OpenViewer returns a viewer of stream, whose frames have increasing times, and the function that closes it.
func (r *Relays) OpenViewer(stream captureapi.LiveStream, wakeup chan<- struct{}) (_ *livefeed.Viewer,
	closeViewer func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current, found := r.relays[stream]
	if !found {
		ctx, cancel := context.WithCancel(context.Background())
		current = &relay{stop: cancel}
		r.relays[stream] = current
		go r.runRelay(ctx, stream, &current.feed)
	}
	viewer := current.feed.OpenViewer(wakeup)
	return viewer, sync.OnceFunc(func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		viewer.Close()
		if !current.feed.HasViewers() {
			current.stop()
			delete(r.relays, stream)
		}
	})
}

func (r *Relays) runRelay(ctx context.Context, stream captureapi.LiveStream, feed *livefeed.Feed) {
	defer feed.Reset()
	var splice splicer
	for isRunning := true; isRunning; isRunning = concurrency.Sleep(ctx, ownerCheckInterval) {
		splice.startConnection()
		address := r.getOwnerAddress(stream.Camera)
		ownerContext, cancel := context.WithCancel(ctx)
		go func() {
			defer cancel()
			for concurrency.Sleep(ownerContext, ownerCheckInterval) {
				if r.getOwnerAddress(stream.Camera) != address {
					return
				}
			}
		}()
		// Viewers notice a failure as silence.
		_ = captureapi.ReceiveLive(ownerContext, r.client, address, stream, func(frame media.Frame) {
			isAccepted, followsGap := splice.acceptFrame(&frame)
			if followsGap {
				feed.MarkGap()
			}
			if isAccepted {
				feed.Offer(frame)
			} else {
				feed.ObserveOmission()
			}
		}, feed.ObserveOmission)
		cancel()
	}
}
