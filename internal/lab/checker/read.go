package checker

import (
	"context"
	"net/http"

	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/videolog/segment"
)

// readSegment fetches a segment and verifies its bytes. After a failure the segment stays pending.
func (w *cameraWatcher) readSegment(ctx context.Context, tracked *trackedSegment) {
	o := w.observer
	if tracked.FrameCount > 0 {
		o.rereadSlots <- struct{}{}
		defer func() { <-o.rereadSlots }()
	}
	buffer := <-o.readBuffers
	defer func() { o.readBuffers <- buffer }()
	data, err := FetchReply(ctx, o.config.Gateways, func(ctx context.Context, client *apiclient.Client) ([]byte, error) {
		return client.ReadSegment(ctx, w.camera.ID, tracked.ID, buffer[:0])
	})
	if err != nil {
		if ctx.Err() == nil {
			w.handleReadError(tracked, err)
		}
		return
	}
	buffer = data
	summary, violations := w.verifySegment(tracked, data)
	o.updateCounters(func(c *Counters) {
		if tracked.FrameCount > 0 {
			c.RereadSegmentCount++
			return
		}
		c.VerifiedSegmentCount++
		c.VerifiedFrameCount += int64(summary.FrameCount)
		c.VerifiedBytes += int64(len(data))
	})
	w.mutex.Lock()
	defer w.mutex.Unlock()
	tracked.Segment, tracked.needsRead = summary, false
	for _, violation := range violations {
		w.addViolation(violation.Kind, violation.getTime(), "segment %s: %s", tracked.ID, violation.Message)
	}
}

// handleReadError retries every error except the claim that an unexpired segment does not exist,
// which is a wrong answer.
func (w *cameraWatcher) handleReadError(tracked *trackedSegment, err error) {
	w.observer.countRetry("read segment "+tracked.ID+" of "+w.camera.ID, err)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now, status := w.observer.getElapsed(), apiclient.GetStatusCode(err)
	if now >= tracked.Start+w.observer.config.Retention-expiryTolerance {
		return
	}
	tracked.readError = err
	if status == http.StatusNotFound || status == http.StatusGone {
		tracked.needsRead = false
		w.addViolation(SegmentLost, now, "segment %s, acknowledged at %.3f s, was reported absent: %v", tracked.ID,
			tracked.AcknowledgedAt.Seconds(), err)
	}
}

// verifySegment returns the segment's summary and its first violation of each kind.
func (w *cameraWatcher) verifySegment(tracked *trackedSegment, data []byte) (Segment, map[Kind]Violation) {
	summary, at := tracked.Segment, tracked.Start
	violations := map[Kind]Violation{}
	addViolation := func(kind Kind, format string, arguments ...any) {
		if _, found := violations[kind]; !found {
			violations[kind] = NewViolation(kind, w.camera.ID, at, format, arguments...)
		}
	}
	if checksum := segment.ComputeChecksum(data); int64(len(data)) != tracked.size || checksum != tracked.checksum {
		addViolation(SegmentChanged, "read %d bytes with CRC32C %08x, expected %d with %08x", len(data), checksum,
			tracked.size, tracked.checksum)
	}
	frames, err := segment.ParseFrames(data)
	if err != nil || len(frames) == 0 {
		addViolation(SegmentChanged, "the body has no valid frames: %v", err)
	}
	summary.FrameCount = 0
	changedCount := uint64(0) // frames since the last verified one
	for _, frame := range frames {
		previousTime := at
		at = w.observer.convertClusterTime(frame.Time.Std())
		if at < previousTime || at >= tracked.End {
			addViolation(OutOfOrder, "a frame at %v follows %v in a segment of %s", at, previousTime,
				formatInterval(tracked.Interval))
		}
		sequence, err := w.camera.VerifyFrame(frame.Data)
		switch {
		case err != nil:
			addViolation(FrameChanged, "a frame differs from what the camera sent: %v", err)
			changedCount++
			continue
		case summary.FrameCount == 0:
			summary.FirstSequence, summary.FirstFrameTime = sequence, at
		case sequence <= summary.LastSequence:
			addViolation(DuplicateFrame, "frame %d follows frame %d", sequence, summary.LastSequence)
			continue
		case sequence > summary.LastSequence+1+changedCount:
			addViolation(SilentHole, "frame %d follows frame %d", sequence, summary.LastSequence)
		}
		summary.LastSequence, changedCount = sequence, 0
		summary.FrameCount++
	}
	return summary, violations
}
