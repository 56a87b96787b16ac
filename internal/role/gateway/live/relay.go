// Package live relays live streams from their capture nodes. A gateway takes one copy of a stream however
// many viewers it has, and follows the camera to a new owner.
package live

import (
	"context"
	"hash/crc32"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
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
	var latestTime, keyframeTime clock.Time
	var keyframeChecksum uint32
	for isRunning := true; isRunning; isRunning = concurrency.Sleep(ctx, ownerCheckInterval) {
		address, needsKeyframe := r.getOwnerAddress(stream.Camera), true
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
			isRepeated := frame.Time <= latestTime
			if frame.Keyframe {
				// A new owner starts with its latest keyframe, to which it can give a later time than the previous owner did.
				checksum := crc32.ChecksumIEEE(frame.Data)
				isRepeated = isRepeated || needsKeyframe && checksum == keyframeChecksum &&
					frame.Time.Sub(keyframeTime) < livefeed.MaxSilence
				if !isRepeated {
					keyframeTime, keyframeChecksum = frame.Time, checksum
				}
			}
			needsKeyframe = isRepeated || needsKeyframe && !frame.Keyframe
			if !needsKeyframe {
				latestTime = frame.Time
				feed.Offer(frame)
			}
		})
		cancel()
	}
}
