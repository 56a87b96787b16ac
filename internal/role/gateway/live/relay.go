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

// ReceiveFunction calls handle with each frame of one connection to a stream's source, until ctx ends or that fails. It
// calls observeOmission while the camera sends frames that the source omits.
type ReceiveFunction func(ctx context.Context, stream captureapi.LiveStream, handle func(media.Frame), observeOmission func()) error

// Relays holds the streams that have viewers. It is safe for concurrent use.
type Relays struct {
	receive ReceiveFunction

	mutex  sync.Mutex
	relays map[captureapi.LiveStream]*relay
}

type relay struct {
	feed livefeed.Feed
	stop context.CancelFunc
}

// NewRelays returns relays that call receive again whenever it returns.
func NewRelays(receive ReceiveFunction) *Relays {
	return &Relays{receive: receive, relays: map[captureapi.LiveStream]*relay{}}
}

// ReceiveFromOwner reads from a camera's owner, until that changes. getOwnerAddress returns "" if there is none.
func ReceiveFromOwner(client *rpc.Client, getOwnerAddress func(camera string) string) ReceiveFunction {
	return func(ctx context.Context, stream captureapi.LiveStream, handle func(media.Frame), observeOmission func()) error {
		address := getOwnerAddress(stream.Camera)
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go func() {
			defer cancel()
			for concurrency.Sleep(ctx, ownerCheckInterval) {
				if getOwnerAddress(stream.Camera) != address {
					return
				}
			}
		}()
		return captureapi.ReceiveLive(ctx, client, address, stream, handle, observeOmission)
	}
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
		// Viewers notice a failure as silence.
		_ = r.receive(ctx, stream, func(frame media.Frame) {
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
	}
}
