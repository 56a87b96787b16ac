package livefeed

import (
	"time"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/mp4mux"
)

const (
	// A viewer whose oldest frame has waited for maxQueueDelay, or whose queue exceeds maxQueueSize bytes,
	// waits for the next keyframe. One that is keyframeSkipDelay behind when a keyframe arrives skips to it.
	maxQueueDelay     = time.Second
	keyframeSkipDelay = maxQueueDelay / 4
	maxQueueSize      = 3 * maxGOPSize
)

// Viewer is a bounded queue of decodable frames. Its feed's mutex guards it.
type Viewer struct {
	feed      *Feed
	wakeup    chan<- struct{}
	queue     []queuedFrame
	queueSize int
	// filter restarts wherever the viewer misses a frame.
	filter                mp4mux.StartFilter
	hasFrames, hasOmitted bool
}

type queuedFrame struct {
	Frame
	queuedAt time.Time
}

func (v *Viewer) pushFrame(frame Frame, now time.Time) {
	if len(v.queue) > 0 {
		delay := now.Sub(v.queue[0].queuedAt)
		if delay > maxQueueDelay || frame.Keyframe && delay > keyframeSkipDelay ||
			v.queueSize+len(frame.Data) > maxQueueSize {
			v.discardQueue()
		}
	}
	followsGap := v.hasFrames && !v.filter.HasKeyframe()
	if v.filter.RejectFrame(frame.Frame) {
		v.hasOmitted = v.hasOmitted || !v.filter.HasKeyframe()
		return
	}
	if followsGap && frame.Parameters.Codec == media.H265 {
		frame.Buffer = bufferpool.Copy(frame.Data)
		defer frame.Release()
		frame.Data = frame.Buffer.Bytes
		mp4mux.MarkBrokenLink(media.H265, frame.Data)
	}
	v.queue, v.queueSize = append(v.queue, queuedFrame{frame.retain(), now}), v.queueSize+len(frame.Data)
	v.hasFrames, v.hasOmitted = true, false
	select {
	case v.wakeup <- struct{}{}:
	default:
	}
}

func (v *Viewer) discardQueue() {
	for _, frame := range v.queue {
		frame.Release()
	}
	v.queue, v.queueSize, v.filter = nil, 0, mp4mux.StartFilter{}
}

// PopFrame returns the next frame, if there is one. The caller releases it.
func (v *Viewer) PopFrame() (frame Frame, found bool) {
	v.feed.mutex.Lock()
	defer v.feed.mutex.Unlock()
	if len(v.queue) == 0 {
		return Frame{}, false
	}
	frame, v.queue[0] = v.queue[0].Frame, queuedFrame{}
	v.queue, v.queueSize = v.queue[1:], v.queueSize-len(frame.Data)
	return frame, true
}

// TakeOmission reports whether the viewer has omitted a frame since the previous call, and still waits for a keyframe.
func (v *Viewer) TakeOmission() (hasOmitted bool) {
	v.feed.mutex.Lock()
	defer v.feed.mutex.Unlock()
	hasOmitted, v.hasOmitted = v.hasOmitted, false
	return hasOmitted
}

// IsSourceSilent reports whether the feed's source has had no frame for MaxSilence, counting omitted ones.
func (v *Viewer) IsSourceSilent() bool {
	v.feed.mutex.Lock()
	defer v.feed.mutex.Unlock()
	return time.Since(v.feed.offeredAt) >= MaxSilence
}

// Close removes the viewer from its feed.
func (v *Viewer) Close() {
	v.feed.mutex.Lock()
	defer v.feed.mutex.Unlock()
	v.discardQueue()
	delete(v.feed.viewers, v)
	v.feed.viewerCount.Store(int32(len(v.feed.viewers)))
}
