package ffmpeg

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/media"
)

// The queue holds a backlog of 40 s of a 1 Mbit/s stream at 25 fps.
const (
	maxQueuedSize     = media.MaxFrameSize
	maxInFlightCount  = 1024
	timestampRounding = 50 * time.Microsecond
)

type queuedFrame struct {
	media.Frame
	buffer *bufferpool.Buffer
}

// frameQueue holds the frames that wait for ffmpeg, and tracks each until it is accounted for.
type frameQueue struct {
	ready chan struct{}

	mutex      sync.Mutex
	open       bool
	continuity Continuity
	frames     []queuedFrame
	queuedSize int
	// inFlight holds the sorted presentation times of the frames that are queued or inside ffmpeg.
	inFlight []clock.Time
}

// pushFrame copies frame into the queue, or returns the reason for skipping it.
func (q *frameQueue) pushFrame(frame media.Frame) (skipReason string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isDecodable := q.continuity.AddFrame(frame)
	switch {
	case !q.open:
		return detector.SkipDecoderFailed
	case q.queuedSize+len(frame.Data) > maxQueuedSize || len(q.inFlight) >= maxInFlightCount:
		q.continuity.Interrupt()
		return detector.SkipDecoderOverloaded
	case !isDecodable:
		return detector.SkipAwaitingKeyframe
	}
	buffer := bufferpool.Copy(frame.Data)
	frame.Data, frame.Buffer = buffer.Bytes, nil
	q.frames, q.queuedSize = append(q.frames, queuedFrame{frame, buffer}), q.queuedSize+len(frame.Data)
	presentation := frame.Time.Add(frame.PresentationOffset)
	index, _ := slices.BinarySearch(q.inFlight, presentation)
	q.inFlight = slices.Insert(q.inFlight, index, presentation)
	concurrency.SendSignal(q.ready)
	return ""
}

// waitForFrame returns the first frame once there is one, or false when ctx ends.
func (q *frameQueue) waitForFrame(ctx context.Context) (queuedFrame, bool) {
	for {
		if frame, found := q.popFrame(); found {
			return frame, true
		}
		select {
		case <-ctx.Done():
			return queuedFrame{}, false
		case <-q.ready:
		}
	}
}

func (q *frameQueue) popFrame() (queuedFrame, bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.frames) == 0 {
		return queuedFrame{}, false
	}
	frame := q.frames[0]
	q.frames, q.queuedSize = slices.Delete(q.frames, 0, 1), q.queuedSize-len(frame.Data)
	return frame, true
}

// completeFrames removes the frames up to the one shown at presentation. It returns that frame's exact
// time, or zero if there is no such frame, and the number of frames before it.
func (q *frameQueue) completeFrames(presentation clock.Time) (captureTime clock.Time, omittedCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count, _ := slices.BinarySearch(q.inFlight, presentation.Add(timestampRounding))
	if count == 0 {
		return 0, 0
	}
	captureTime = q.inFlight[count-1]
	q.inFlight = slices.Delete(q.inFlight, 0, count)
	return captureTime, count - 1
}

// isPictureDue reports whether more frames are in flight than sampling and reordering can hold back.
func (q *frameQueue) isPictureDue() bool {
	const maxDelayedCount = 4
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := len(q.inFlight)
	return count >= maxInFlightCount || len(q.frames) > 0 ||
		count > maxDelayedCount && q.inFlight[count-1].Sub(q.inFlight[0]) > time.Second
}

// reset empties the queue, sets whether it accepts frames, and returns the number of frames dropped.
func (q *frameQueue) reset(open bool) (droppedCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, frame := range q.frames {
		frame.buffer.Release()
	}
	droppedCount = len(q.inFlight)
	q.open, q.frames, q.queuedSize, q.inFlight = open, nil, 0, nil
	q.continuity.Interrupt()
	return droppedCount
}
