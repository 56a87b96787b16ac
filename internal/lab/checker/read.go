package checker

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/media/segment"
)

// maxRangeSize bounds the bytes of one request, and so the time for which it keeps a read slot from first reads.
const maxRangeSize = 1 << 20

// takeRange splits off the first segments of unread, which is in order, that one request can read. They are contiguous,
// and all on their first read or all on a later one. The last reread is by ID, which also tests that route.
func takeRange(unread []*trackedSegment) (taken, rest []*trackedSegment) {
	length, size := 1, unread[0].size
	for ; length < len(unread); length++ {
		previous, next := unread[length-1], unread[length]
		if length == len(unread)-1 && next.isReread() {
			break
		}
		if size += next.size; size > maxRangeSize || next.Start != previous.End || next.isReread() != previous.isReread() {
			break
		}
	}
	return unread[:length], unread[length:]
}

func (s *trackedSegment) isReread() bool { return s.FrameCount > 0 }

// acquireReadBuffer waits for a read slot. The caller passes the buffer, which it may have grown, to release.
func (o *Observer) acquireReadBuffer(isReread bool) (buffer []byte, release func([]byte)) {
	if isReread {
		o.rereadSlots <- struct{}{}
	}
	return <-o.readBuffers, func(buffer []byte) {
		o.readBuffers <- buffer
		if isReread {
			<-o.rereadSlots
		}
	}
}

// readRange verifies segments with one request, and returns those that must be read by their IDs instead.
func (w *cameraWatcher) readRange(ctx context.Context, segments []*trackedSegment) (unread []*trackedSegment) {
	if len(segments) == 1 {
		return segments
	}
	o, unread := w.observer, slices.Clone(segments)
	start, end := o.config.ClusterStart.Add(segments[0].Start), o.config.ClusterStart.Add(segments[len(segments)-1].End)
	buffer, release := o.acquireReadBuffer(segments[0].isReread())
	onOverdue := func() { w.markOverdue(segments...) }
	err := o.config.Gateways.readVideoFrom(ctx, w.gatewayIndex, onOverdue, func(ctx context.Context, client *apiclient.Client) (err error) {
		buffer, err = client.ReadSegments(ctx, w.camera.ID, start, end, buffer, func(id string, body []byte) {
			// The audits find a segment that no event has named.
			if index := slices.IndexFunc(unread, func(tracked *trackedSegment) bool { return tracked.ID == id }); index >= 0 {
				w.acceptBody(unread[index], body)
				unread = slices.Delete(unread, index, index+1)
			}
		})
		return err
	})
	release(buffer)
	if err != nil && !isAbsence(err) {
		o.countRetry("read a range of "+w.camera.ID, err)
		return unread
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, tracked := range unread {
		if !w.isNearExpiry(tracked) {
			w.addViolation(SegmentLost, o.getElapsed(), "a read of its range omits acknowledged segment %s %s", tracked.ID,
				formatInterval(tracked.Interval))
		}
	}
	return unread
}

// readSegment fetches a segment and verifies its bytes. After a failure the segment stays pending.
func (w *cameraWatcher) readSegment(ctx context.Context, tracked *trackedSegment) {
	o := w.observer
	buffer, release := o.acquireReadBuffer(tracked.isReread())
	onOverdue := func() { w.markOverdue(tracked) }
	err := o.config.Gateways.readVideoFrom(ctx, w.gatewayIndex, onOverdue, func(ctx context.Context, client *apiclient.Client) (err error) {
		buffer, err = client.ReadSegment(ctx, w.camera.ID, tracked.ID, buffer[:0])
		return err
	})
	defer release(buffer)
	if err == nil {
		w.acceptBody(tracked, buffer)
	} else if ctx.Err() == nil {
		w.handleReadError(tracked, err)
	}
}

// acceptBody verifies the bytes that a read returned for tracked.
func (w *cameraWatcher) acceptBody(tracked *trackedSegment, data []byte) {
	summary, violations := w.verifySegment(tracked, data)
	w.observer.updateCounters(func(c *Counters) {
		if tracked.isReread() {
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
	if errors.Is(tracked.readError, errReadOverdue) {
		tracked.readError = nil
	}
	for _, violation := range violations {
		w.addViolation(violation.Kind, violation.getTime(), "segment %s: %s", tracked.ID, violation.Message)
	}
}

var errReadOverdue = fmt.Errorf("its read took over %v and did not end before it expired", requestTimeout)

// markOverdue makes it a violation if the running read of segments does not end before they expire.
func (w *cameraWatcher) markOverdue(segments ...*trackedSegment) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, tracked := range segments {
		if tracked.needsRead && tracked.readError == nil && !w.isNearExpiry(tracked) {
			tracked.readError = errReadOverdue
		}
	}
}

func (w *cameraWatcher) isNearExpiry(tracked *trackedSegment) bool {
	return w.observer.getElapsed() >= tracked.Start+w.observer.config.Retention-expiryTolerance
}

// isAbsence reports whether err is the claim that the requested video does not exist.
func isAbsence(err error) bool {
	status := apiclient.GetStatusCode(err)
	return status == http.StatusNotFound || status == http.StatusGone
}

// handleReadError retries every error except the claim that an unexpired segment does not exist,
// which is a wrong answer.
func (w *cameraWatcher) handleReadError(tracked *trackedSegment, err error) {
	w.observer.countRetry("read segment "+tracked.ID+" of "+w.camera.ID, err)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isNearExpiry(tracked) {
		return
	}
	tracked.readError = err
	if isAbsence(err) {
		tracked.needsRead = false
		w.addViolation(SegmentLost, w.observer.getElapsed(), "segment %s, acknowledged at %.3f s, was reported absent: %v", tracked.ID,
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
