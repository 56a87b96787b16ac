package capture

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/captureapi"
	"github.com/faircam/faircam/internal/role/capture/join"
	"github.com/faircam/faircam/internal/videolog"
	"github.com/faircam/faircam/internal/videolog/segment"
)

// tailReadTimeout bounds the wait for the end of the log. A join without it loses no frame, since an import
// offers the skipped ones again.
const tailReadTimeout = 3 * time.Second

// logWriter appends a pipeline's backlog to the camera's log, from one takeover until the writer is closed.
type logWriter struct {
	*pipeline
	writer *videolog.Writer
	// takeoverCause explains a gap after the predecessor's video.
	takeoverCause cluster.GapCause
	predecessor   cluster.Node // zero if the log had no open epoch

	logEnd logEdge
	// extendedAt is a time by which every frame of the log had been captured.
	extendedAt time.Time
	last       *heldSegment // the segment that ends at logEnd, if this writer has appended it
	// lastSerial is that of the last segment that was appended or left to the importer.
	lastSerial uint64
	neighbors  *neighborReader // nil unless a join is in progress
}

// writeLog moves the backlog into the log until the writer is fenced or the input has ended.
func (p *pipeline) writeLog(ctx context.Context, writer *videolog.Writer, predecessor cluster.Node,
	takeoverCause cluster.GapCause, inputEnded <-chan struct{}) {
	w := &logWriter{
		pipeline: p, writer: writer, takeoverCause: takeoverCause, predecessor: predecessor,
		logEnd: logEdge{time: writer.PreviousEnd()}, extendedAt: time.Now(),
	}
	if writer.GetStatus().AcknowledgedUntil < w.logEnd.time {
		p.provisionalEnd.store(w.logEnd.time)
	}
	p.contiguousSince.store(w.logEnd.time)
	p.acknowledgedUntil.store(w.logEnd.time)
	p.writer.Store(writer)
	p.gaps.attributeRefusal(takeoverCause)
	p.gaps.publishClosedGaps(w.logEnd.time)
	defer w.close()
	go p.publishRecoveredSegments(context.WithoutCancel(ctx), w.logEnd.time)
	for {
		next, isReady := w.findNextSegment()
		p.isBacklogWritten.Store(next == nil)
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
		case <-p.backlog.writable:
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
// stallThreshold. A new session gets that long for its first frame. It takes no lock, since the sender holds its own.
func (p *pipeline) isInputOffline() bool {
	return p.isBacklogWritten.Load() && p.streamingSince.load() == 0 &&
		p.env.Clock.Now().Sub(max(p.lastArrival.load(), p.startedAt)) >= stallThreshold
}

// close offers what the node still holds, which may fill the gap before the successor's first frame.
func (w *logWriter) close() {
	w.backlog.returnUnacknowledged(w.writer.Close())
	w.contiguousSince.store(clock.MaxTime)
	w.pipeline.writer.Store(nil)
	w.isBacklogWritten.Store(false)
	w.offerUntil(math.MaxUint64)
}

// findNextSegment returns the next segment that may follow the log, or nil, and whether it can be written now.
func (w *logWriter) findNextSegment() (next *heldSegment, isReady bool) {
	next = w.backlog.findSegment(w.lastSerial, func(held *heldSegment) bool {
		isReady = held.isEncoded
		return held.state == statePending || held.state == stateOffered && held.End.Add(maxJoinDistance) > w.logEnd.time
	})
	if next == nil || !isReady {
		return next, false
	}
	return next, !w.budget.isExceeded() || w.backlog.findSegment(0, hasState(stateWriting)) == nil
}

// writeSegment appends held, or the first frames after it that follow the log.
func (w *logWriter) writeSegment(ctx context.Context, held *heldSegment) error {
	if err := w.writer.WaitForCredit(ctx); err != nil {
		return err
	}
	if camera := w.camera.Load(); held.sourceStart < camera.GetSourceStart() && w.backlog.discardFormerSource(camera) {
		return nil
	}
	if w.last != nil && held.continues(w.last) {
		return w.appendPart(ctx, held, 0, true)
	}
	run, found := w.backlog.getRun(held)
	if !found {
		w.lastSerial = held.serial
		return nil
	}
	placement, err := w.fitRun(ctx, run)
	if err != nil {
		return err
	}
	position := run.findSegment(min(placement.From, run.Limit))
	if position > 0 { // A later proof can still take these segments back.
		w.lastSerial = max(w.lastSerial, run.segments[position-1].serial)
		w.offerUntil(run.segments[position-1].serial)
	}
	if placement.IsEmpty() {
		return nil
	}
	w.counters.countJoin(placement.IsStartProved)
	return w.appendPart(ctx, run.segments[position], placement.From-run.offsets[position], placement.IsStartProved)
}

// fitRun returns the frames of run that follow the log. It reads the log only if they may overlap it.
func (w *logWriter) fitRun(ctx context.Context, run heldRun) (join.Placement, error) {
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
	if err := w.writer.Flush(ctx); err != nil {
		return join.Placement{}, err
	}
	if w.neighbors == nil {
		w.neighbors = newNeighborReader(w.reader.ReadSegment, w.backlog)
	}
	reply := w.requestNextKeyframes(ctx)
	readContext, cancel := context.WithTimeout(ctx, tailReadTimeout)
	defer cancel()
	repeatAttempts(readContext, func() {
		tail := clock.Interval{Start: gap.Start.Add(-maxJoinDistance), End: gap.Start}
		coverage, err := w.reader.ListRuns(readContext, w.id, tail)
		if err == nil {
			gap.Left, err = w.neighbors.readLeft(readContext, coverage.Runs, gap.Start, &run)
		}
		if err == nil {
			cancel()
		}
	})
	// The predecessor is the only source of the next keyframe if it or the record node is of an earlier release.
	gap.Next = run.leftNext
	if progress := w.writerProgress.Load(); progress != nil && gap.Next.KeyframeHash == 0 {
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
		w.takeoverStart.store(deadline)
		defer func() { w.takeoverStart.store(w.env.Clock.Now()) }()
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
func (w *logWriter) requestNextKeyframes(ctx context.Context) <-chan []cluster.NextKeyframe {
	reply := make(chan []cluster.NextKeyframe, 1)
	if w.last != nil || w.predecessor.Address == "" || w.predecessor.DownSince != 0 {
		reply <- nil
		return reply
	}
	go func() {
		ctx, cancel := context.WithTimeout(ctx, tailReadTimeout)
		defer cancel()
		keyframes, _ := captureapi.ListNextKeyframes.Call(ctx, w.env.Client, w.predecessor.Address, w.id)
		reply <- keyframes
	}()
	return reply
}

// findNextKeyframe returns the keyframe that follows the segment at edge, or zero.
func findNextKeyframe(keyframes []cluster.NextKeyframe, edge logEdge) join.Frame {
	for _, next := range keyframes {
		if edge == (logEdge{next.SegmentEnd, optionalChecksum{next.SegmentChecksum, true}}) {
			return join.Frame{Earliest: next.Earliest, Latest: next.Latest, KeyframeHash: next.Hash}
		}
	}
	return join.Frame{}
}

// appendPart appends held.frames[from:]. isProved says whether they are contiguous with the log.
func (w *logWriter) appendPart(ctx context.Context, held *heldSegment, from int, isProved bool) error {
	times := join.NewTimeMap(join.Run{Frames: held.frames, End: held.End},
		clock.Interval{Start: w.logEnd.time, End: clock.MaxTime},
		join.Placement{From: from, To: len(held.frames), IsStartProved: isProved})
	part := storedPart{Interval: times.Target, from: from, to: len(held.frames)}
	w.lastSerial = held.serial
	appended, err := w.buildSegment(w.backlog, held, &part, times)
	if errors.Is(err, errNotHeld) {
		return ctx.Err()
	}
	if err != nil {
		w.publishGap(newGapEvent(w.id, max(held.Start, w.logEnd.time), cluster.Gap{
			Cause: cluster.CauseStorageUnavailable, Message: "a spool file is unreadable",
		}))
		return nil
	}
	if !isProved && w.last == nil && w.logEnd.time != 0 { // The predecessor could not announce this gap.
		gap := w.gaps.explainTakeoverGap(clock.Interval{Start: w.logEnd.time, End: held.frames[from].Latest},
			w.getTakeoverCause(), w.writerSilentAt.load() > w.logEnd.time || w.hasLogEndedBeforeMove(w.logEnd.time))
		// A predecessor that reached the camera lost it only because this node had the session, and has not failed.
		if cause := w.writerRefusalCause.Load(); cause != nil && w.camera.Load().LastMove.Reason == cluster.MoveReceiveLate &&
			(gap.Cause == cluster.CauseCaptureFailover || isConnectivityCause(gap.Cause) && !isConnectivityCause(*cause)) {
			gap = cluster.Gap{Cause: *cause, IsConfirmed: isConnectivityCause(*cause)}
		}
		gap.End = part.Start
		for _, event := range splitAtRemovals(w.camera.Load(), w.logEnd.time, gap) {
			w.publishGap(event)
		}
	}
	w.backlog.recordWrite(held, part, appended.Body)
	if err := w.writer.Append(ctx, appended); err != nil {
		w.backlog.returnUnacknowledged([]segment.Segment{appended})
		return err
	}
	w.logEnd, w.last, w.neighbors = logEdge{part.End, optionalChecksum{part.checksum, true}}, held, nil
	w.extendedAt = time.Now()
	return nil
}

// getTakeoverCause returns the cause of a gap after the predecessor's video. One that left by a planned move, and was
// running without video, has not failed.
func (w *logWriter) getTakeoverCause() cluster.GapCause {
	move, cause := w.camera.Load().LastMove, w.writerSilenceCause.Load()
	if move.From == w.predecessor.Name && move.Reason.IsPlanned() && !move.ClosesFirst && cause != nil &&
		w.writerSilentAt.load() > w.logEnd.time && isConnectivityCause(*cause) {
		return *cause
	}
	return w.takeoverCause
}

// buildSegment returns the segment that stores part of held, and sets part's checksum. It discards a held segment
// that is unreadable.
func (s *services) buildSegment(b *backlog, held *heldSegment, part *storedPart,
	times join.TimeMap) (built segment.Segment, err error) {
	// Without this charge, every writer would pass the budget's check while the others read their spool files.
	s.budget.writingBytes.Add(int64(held.Size))
	defer s.budget.writingBytes.Add(-int64(held.Size))
	body, err := b.loadBody(held)
	if err == nil {
		if held.isEncodingDeferred.Swap(false) {
			s.encoder.encodeAndWait(held.Header, float64(b.creditLimit.Load())/contractBurstSeconds, body.Bytes)
		}
		built, err = held.buildPart(body, *part, times)
	}
	if err != nil {
		if !errors.Is(err, errNotHeld) {
			b.discardSegment(held, err)
		}
		return built, err
	}
	if !s.canStoreTimeError.Load() {
		built.TimeErrorMillis = 0
	}
	part.checksum = built.CRC32C
	return built, nil
}
