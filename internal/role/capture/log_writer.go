package capture

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/role/capture/join"
	"github.com/faircam/faircam/internal/videolog"
)

// tailReadTimeout bounds the wait for the end of the log. A join without it loses no frame, since an import
// offers the skipped ones again.
const tailReadTimeout = 3 * time.Second

// A writer that has worked on a backlog for maxCatchUpDuration, and is still minSkippedDuration behind, continues with the
// live video and leaves the rest to the importer. A shorter backlog is not worth a gap and an import's commits.
const (
	maxCatchUpDuration = 2 * time.Second
	minSkippedDuration = 10 * time.Second
)

// logWriter appends a pipeline's backlog to the camera's log, from one takeover until the writer is closed.
type logWriter struct {
	*services
	assignment *assignment
	local      *localWriter
	follower   *follower
	observer   *gapObserver
	backlog    *backlog
	writer     *videolog.Writer
	takeover   takeover

	logEnd logEdge
	// extendedAt is a time by which every frame of the log had been captured.
	extendedAt time.Time
	last       *backlogSegment // the segment that ends at logEnd, if this writer has appended it
	// lastSerial is that of the last segment that was appended or left to the importer.
	lastSerial uint64
	// skippedSerial is that of the last segment that skipBacklog has left to the importer. No join takes it back.
	skippedSerial uint64
	neighbors     *neighborReader // nil unless a join is in progress
	// catchUpStart is when the writer last had no backlog, or a window that stayed full for maxCatchUpDuration.
	catchUpStart time.Time
}

// writeLog moves the backlog into the log until the writer is fenced or the input has ended.
func (o *ownership) writeLog(ctx context.Context, writer *videolog.Writer, takeover takeover, inputEnded <-chan struct{}) {
	w := &logWriter{
		services: o.services, assignment: o.assignment, local: o.local, follower: o.follower, observer: o.observer,
		backlog: o.backlog, writer: writer, takeover: takeover,
		logEnd: logEdge{time: writer.PreviousEnd()}, extendedAt: time.Now(), catchUpStart: time.Now(),
	}
	o.local.recordOpen(writer)
	o.observer.observeTakeover(takeover, w.logEnd.time)
	defer w.close()
	go o.publishRecoveredSegments(context.WithoutCancel(ctx), w.logEnd.time)
	for {
		next, isReady := w.findNextSegment()
		o.local.setBacklogWritten(next == nil)
		if isReady {
			if w.writeSegment(ctx, next) != nil {
				return
			}
			continue
		}
		if next == nil && inputEnded == nil {
			_ = writer.Flush(ctx) // close offers whatever was not acknowledged.
			return
		}
		select {
		case <-o.backlog.writable:
		case <-inputEnded:
			inputEnded = nil
		case <-writer.Fenced():
			return
		case <-ctx.Done():
			return
		}
	}
}

// isInputOffline reports whether the writer has appended all of this node's video, and no frame has arrived for
// stallThreshold. A new session gets that long for its first frame. The sender calls it with its own mutex locked.
func (o *ownership) isInputOffline() bool {
	session := o.reception.getState()
	return o.local.getState().isBacklogWritten && session.streamingSince == 0 &&
		o.env.Clock.Now().Sub(max(session.lastArrival, o.assignment.startedAt)) >= stallThreshold
}

// close offers what the node still has, which may fill the gap before the successor's first frame.
func (w *logWriter) close() {
	w.backlog.returnUnacknowledged(w.writer.Close())
	w.observer.gaps.publishDueCause(clock.MaxTime)
	w.local.recordClose()
	w.importer.offerUntil(w.backlog, math.MaxUint64)
}

// findNextSegment returns the next segment that may follow the log, or nil, and whether it can be written now.
func (w *logWriter) findNextSegment() (next *backlogSegment, isReady bool) {
	next = w.backlog.findSegment(w.lastSerial, func(entry *backlogSegment) bool {
		isReady = entry.isEncoded
		return entry.state == statePending || entry.state == stateOffered && entry.End.Add(maxJoinDistance) > w.logEnd.time
	})
	if next == nil || !isReady {
		return next, false
	}
	return next, !w.budget.isWindowFull() || w.backlog.findSegment(0, hasState(stateWriting)) == nil
}

// writeSegment appends entry, or the first frames after it that follow the log.
func (w *logWriter) writeSegment(ctx context.Context, entry *backlogSegment) error {
	if err := w.writer.WaitForCredit(ctx); err != nil {
		return err
	}
	if camera := w.assignment.getCamera(); entry.sourceStart < camera.GetSourceStart() && w.backlog.discardFormerSource(camera) {
		return nil
	}
	if w.skipBacklog(entry) {
		return nil
	}
	if w.last != nil && entry.continues(w.last) {
		return w.appendPart(ctx, entry, 0, true)
	}
	run, found := w.backlog.getRun(entry)
	if !found {
		w.lastSerial = entry.serial
		return nil
	}
	unskipped := slices.IndexFunc(run.segments, func(entry *backlogSegment) bool { return entry.serial > w.skippedSerial })
	run.First = max(run.First, run.offsets[unskipped])
	placement, err := w.fitRun(ctx, run)
	if err != nil {
		return err
	}
	position := run.findSegment(min(placement.From, run.Limit))
	if position > 0 { // A later proof can still take these segments back.
		w.lastSerial = max(w.lastSerial, run.segments[position-1].serial)
		w.importer.offerUntil(w.backlog, run.segments[position-1].serial)
	}
	if placement.IsEmpty() {
		return nil
	}
	w.counters.countJoin(placement.IsStartProved)
	return w.appendPart(ctx, run.segments[position], placement.From-run.offsets[position], placement.IsStartProved)
}

// skipBacklog reports whether it has left the segments from next to the newest keyframe to the importer.
func (w *logWriter) skipBacklog(next *backlogSegment) bool {
	if w.env.Clock.Now().Sub(next.End) < minSkippedDuration || time.Since(w.extendedAt) > maxCatchUpDuration {
		w.catchUpStart = time.Now()
	}
	if time.Since(w.catchUpStart) < maxCatchUpDuration || !w.assignment.isOwner() || !w.backlog.isReceiving.Load() {
		return false
	}
	live := next
	w.backlog.findSegment(next.serial, func(entry *backlogSegment) bool {
		if entry.state == statePending && entry.isEncoded && entry.FirstKeyframe != 0 {
			live = entry
		}
		return false
	})
	if live.Start.Sub(next.Start) < minSkippedDuration {
		return false
	}
	w.lastSerial, w.skippedSerial = live.serial-1, live.serial-1
	w.importer.offerUntil(w.backlog, w.lastSerial)
	return true
}

// hasPassedBacklog reports whether entry follows a gap that begins with video that the backlog still has.
func (w *logWriter) hasPassedBacklog(entry *backlogSegment) (hasPassed bool) {
	w.backlog.findSegment(w.last.serial, func(next *backlogSegment) bool {
		hasPassed = next.serial < entry.serial && next.Start == w.last.End && (next.state == stateOffered || next.state == statePaged)
		return true
	})
	return hasPassed
}

// fitRun returns the frames of run that follow the log. It reads the log only if they may overlap it.
func (w *logWriter) fitRun(ctx context.Context, run backlogRun) (join.Placement, error) {
	gap := join.Gap{Interval: clock.Interval{Start: w.logEnd.time, End: clock.MaxTime}}
	run.OwnStart = w.backlog.locateOwnEdge(run, w.logEnd, true)
	// After a backward step of the clock, the times of the log say nothing about which frames it has.
	if now := w.env.Clock.Now(); gap.Start.Sub(now) > 2*maxFrameInterval {
		gap.Start = now.Add(-time.Since(w.extendedAt))
		return join.Fit(gap, run.Run), nil
	}
	fitGap := func() join.Placement { return join.Fit(w.removeClockSteps(gap, run), run.Run) }
	if placement := fitGap(); run.OwnStart.IsKnown || placement.From == run.First {
		return placement, nil
	}
	// The predecessor's report of the keyframe after the log often suffices, and then no record node has to be read.
	fitByReport := func(keyframes []cluster.NextKeyframe) (_ join.Placement, isDecided bool) {
		if gap.Next = findNextKeyframe(keyframes, logEdge{time: gap.Start}); w.last != nil || gap.Next.KeyframeHash == 0 {
			return join.Placement{}, false
		}
		if placement := fitGap(); placement.IsStartProved {
			return placement, true
		}
		// That keyframe is still in the open segment, whose join can take these segments back.
		return join.Placement{From: run.Limit, To: run.Limit}, run.isGrowing && run.End <= gap.Next.Latest.Add(tickInterval)
	}
	if placement, isDecided := fitByReport(w.follower.getProgress(w.takeover.predecessor.Name).nextKeyframes); isDecided {
		return placement, nil
	}
	reply := w.requestNextKeyframes(ctx)
	select {
	case keyframes := <-reply:
		reply <- keyframes
		if placement, isDecided := fitByReport(keyframes); isDecided {
			return placement, nil
		}
	case <-time.After(tickInterval):
	}
	if err := w.writer.Flush(ctx); err != nil {
		return join.Placement{}, err
	}
	tail := w.writer.GetTail()
	if w.neighbors == nil {
		w.neighbors = newNeighborReader(tail.ReadSegment, w.backlog)
	}
	w.neighbors.fetchSegment = tail.ReadSegment
	readContext, cancel := context.WithTimeout(ctx, tailReadTimeout)
	defer cancel()
	repeatAttempts(readContext, func() {
		var err error
		if gap.Left, err = w.neighbors.readLeft(readContext, tail.ListSpans(), gap.Start, &run); err == nil {
			cancel()
		}
	})
	// The predecessor is the only source of the next keyframe if the record node has restarted or has a repaired copy.
	gap.Next = run.leftNext
	if progress := w.follower.getState().progress; progress != nil && gap.Next.KeyframeHash == 0 {
		gap.Next = findNextKeyframe(progress.nextKeyframes, run.leftEdge)
	}
	if len(gap.Left) > 0 && gap.Next.KeyframeHash == 0 && !fitGap().IsStartProved {
		// The wait counts from the capture, so that a predecessor that does not answer cannot exceed the recording lag.
		keyframes := w.waitForNextKeyframes(reply, run.Frames[run.First].Latest.Add(tailReadTimeout))
		gap.Next = findNextKeyframe(keyframes, run.leftEdge)
	}
	return fitGap(), ctx.Err()
}

// waitForNextKeyframes moves takeoverStart past the wait, which says nothing about this node's access to storage.
func (w *logWriter) waitForNextKeyframes(reply <-chan []cluster.NextKeyframe,
	deadline clock.Time) []cluster.NextKeyframe {
	if len(reply) == 0 {
		w.local.setTakeoverStart(deadline)
		defer func() { w.local.setTakeoverStart(w.env.Clock.Now()) }()
	}
	select {
	case keyframes := <-reply:
		return keyframes
	case <-time.After(max(deadline.Sub(w.env.Clock.Now()), tickInterval)):
		return nil
	}
}

// requestNextKeyframes asks a running predecessor once more after the seal, because a slow one misses the polls. The
// channel receives one value, which is nil without an answer.
func (w *logWriter) requestNextKeyframes(ctx context.Context) chan []cluster.NextKeyframe {
	reply := make(chan []cluster.NextKeyframe, 1)
	if w.last != nil || w.takeover.predecessor.Address == "" || w.takeover.predecessor.DownSince != 0 {
		reply <- nil
		return reply
	}
	go func() {
		ctx, cancel := context.WithTimeout(ctx, tailReadTimeout)
		defer cancel()
		keyframes, _ := captureapi.ListNextKeyframes.Call(ctx, w.env.Client, w.takeover.predecessor.Address, w.assignment.id)
		reply <- keyframes
	}()
	return reply
}

// findNextKeyframe returns the keyframe that follows the segment at edge, or zero. Without a checksum, keyframes
// must be those of the writer of that segment.
func findNextKeyframe(keyframes []cluster.NextKeyframe, edge logEdge) join.Frame {
	for _, next := range keyframes {
		if next.SegmentEnd == edge.time && (!edge.checksum.isKnown || edge.checksum.value == next.SegmentChecksum) {
			return join.Frame{Earliest: next.Earliest, Latest: next.Latest, KeyframeHash: next.Hash}
		}
	}
	return join.Frame{}
}

// appendPart appends entry.frames[from:]. isProved says whether they are contiguous with the log.
func (w *logWriter) appendPart(ctx context.Context, entry *backlogSegment, from int, isProved bool) error {
	times := join.NewTimeMap(join.Run{Frames: entry.frames, End: entry.End},
		clock.Interval{Start: w.logEnd.time, End: clock.MaxTime},
		join.Placement{From: from, To: len(entry.frames), IsStartProved: isProved})
	part := storedPart{Interval: times.Target, from: from, to: len(entry.frames)}
	w.lastSerial = entry.serial
	appended, err := w.buildSegment(w.backlog, entry, &part, times)
	if errors.Is(err, errNotInBacklog) {
		return ctx.Err()
	}
	if err != nil {
		w.observer.publishUnreadableSpoolFile(max(entry.Start, w.logEnd.time))
		return nil
	}
	if !isProved && w.last == nil && w.logEnd.time != 0 {
		w.observer.publishTakeoverGap(w.takeover, clock.Interval{Start: w.logEnd.time, End: part.Start}, entry.frames[from].Latest)
	} else if !isProved && w.last != nil && w.hasPassedBacklog(entry) {
		w.observer.publishBacklogGap(clock.Interval{Start: w.logEnd.time, End: part.Start})
	}
	w.backlog.recordWrite(entry, part, appended.Body)
	if err := w.writer.Append(ctx, appended); err != nil {
		w.backlog.returnUnacknowledged([]segment.Segment{appended})
		return err
	}
	w.logEnd, w.last, w.neighbors = logEdge{part.End, optionalChecksum{part.checksum, true}}, entry, nil
	w.extendedAt = time.Now()
	return nil
}

// buildSegment returns the segment that stores part of entry, and sets part's checksum. It discards an entry
// that is unreadable.
func (s *services) buildSegment(b *backlog, entry *backlogSegment, part *storedPart,
	times join.TimeMap) (built segment.Segment, err error) {
	// Without this charge, every writer would pass the budget's check while the others read their spool files.
	s.budget.writingBytes.Add(int64(entry.Size))
	defer s.budget.writingBytes.Add(-int64(entry.Size))
	body, err := b.loadBody(entry)
	if err == nil {
		if entry.isEncodingDeferred.Swap(false) {
			s.encoder.encodeAndWait(entry.Header, float64(b.creditLimit.Load())/contractBurstSeconds, body.Bytes)
		}
		built, err = entry.buildPart(body, *part, times)
	}
	if err != nil {
		if !errors.Is(err, errNotInBacklog) {
			b.discardSegment(entry, err)
		}
		return built, err
	}
	part.checksum = built.CRC32C
	return built, nil
}
