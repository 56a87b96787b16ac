package livefeed

import "time"

const (
	// A viewer whose oldest frame has waited for maxQueueDelay, or whose queue exceeds maxQueueSize bytes,
	// waits for the next keyframe. One that is keyframeSkipDelay behind when a keyframe arrives skips to it.
	maxQueueDelay     = time.Second
	keyframeSkipDelay = maxQueueDelay / 4
	maxQueueSize      = 3 * maxGOPSize
)

// Viewer is a bounded queue of decodable frames. Its feed's mutex guards it.
type Viewer struct {
	feed          *Feed
	wakeup        chan<- struct{}
	queue         []queuedFrame
	queueSize     int
	needsKeyframe bool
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
	v.needsKeyframe = v.needsKeyframe && !frame.Keyframe
	if v.needsKeyframe {
		return
	}
	v.queue, v.queueSize = append(v.queue, queuedFrame{frame.retain(), now}), v.queueSize+len(frame.Data)
	select {
	case v.wakeup <- struct{}{}:
	default:
	}
}

func (v *Viewer) discardQueue() {
	for _, frame := range v.queue {
		frame.Release()
	}
	v.queue, v.queueSize, v.needsKeyframe = nil, 0, true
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

// Close removes the viewer from its feed.
func (v *Viewer) Close() {
	v.feed.mutex.Lock()
	defer v.feed.mutex.Unlock()
	v.discardQueue()
	delete(v.feed.viewers, v)
	v.feed.viewerCount.Store(int32(len(v.feed.viewers)))
}
