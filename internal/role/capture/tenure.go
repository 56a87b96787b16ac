package capture

import (
	"context"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/videolog"
	"github.com/faircam/faircam/internal/videolog/framematch"
	"github.com/faircam/faircam/internal/videolog/segment"
)

const (
	// maxKeyframeWait covers the longest supported GOP.
	maxKeyframeWait = 65 * time.Second
	// redialKeyframeWait applies when this node cannot connect while the predecessor records. A camera that
	// allows one session accepts this node only after the predecessor has been fenced.
	redialKeyframeWait = 6 * time.Second
	// failedKeyframeWait applies when the predecessor is down, or neither node receives the camera.
	failedKeyframeWait = 2 * time.Second
	// standbyPrecedence is how long a successor whose video does not overlap the log leaves a failed
	// predecessor unfenced. Control meanwhile promotes the standby, which has the video since the failure.
	standbyPrecedence = 7 * time.Second
	// spliceOverlap is how far past this node's first keyframe a live predecessor keeps writing.
	spliceOverlap = 300 * time.Millisecond
)

// runTenures writes the camera's log whenever this node is its owner. It returns when the node is
// neither owner nor standby and its session is no longer needed, or when ctx ends. writeContext
// outlives ctx for the final flush.
func (p *pipeline) runTenures(ctx, writeContext context.Context, inputEnded <-chan struct{}) {
	for ctx.Err() == nil && p.isAssigned() {
		if p.isOwner() {
			p.runTenure(ctx, writeContext, inputEnded)
		}
		// After a fence or a refusal, the view may not show the new owner yet.
		select {
		case <-p.assignmentChanged:
		case <-time.After(time.Second):
		case <-ctx.Done():
		}
		p.waitForSuccessorSession(ctx)
	}
}

func (p *pipeline) runTenure(ctx, writeContext context.Context, inputEnded <-chan struct{}) {
	writeContext, cancel := context.WithCancel(writeContext)
	defer cancel()
	p.cancelTenure.Store(&cancel)
	ctx, cancelTakeover := context.WithCancel(ctx)
	context.AfterFunc(writeContext, cancelTakeover)
	writer, err := p.sender.TakeOver(ctx, p.id, videolog.TakeoverOptions{
		WaitUntil: p.waitForOverlap(ctx), OnAcknowledge: p.handleAcknowledgement, OnHandover: p.segmenter.handoverTime.store,
	})
	if err != nil {
		return
	}
	p.writeLog(writeContext, writer, inputEnded)
	if p.overlap != nil {
		// The splice is unfinished. An import of the later segments finds its position by these frames.
		if newest, err := p.overlap.copyNewest(); err == nil {
			p.backlog.putBack(newest)
		}
		p.importOverlap()
	}
	// What this node still holds may fill the gap before the successor's first frame.
	p.startImport(p.backlog.split())
	p.backlog.reclaimCredit() // The writer's window alone can exceed the credit.
}

// waitForOverlap waits for this node's first keyframe while a predecessor may be writing, and
// returns the time up to which the predecessor should continue.
func (p *pipeline) waitForOverlap(ctx context.Context) clock.Time {
	for start := time.Now(); ctx.Err() == nil && p.isOwner(); time.Sleep(tickInterval / 2) {
		name, found := p.findPredecessor()
		since := p.streamingSince.load()
		if !found || p.hasOverlap() {
			break
		}
		if p.shouldDeferToStandby() && time.Since(start) < maxKeyframeWait {
			continue
		}
		if since != 0 {
			return since.Add(spliceOverlap)
		}
		if time.Since(start) > p.computeKeyframeTimeout(name) {
			break
		}
	}
	return 0
}

// shouldDeferToStandby reports whether standbyPrecedence applies. It counts from the predecessor's last
// progress, unless this node cannot connect: the camera may accept it only after the fence.
func (p *pipeline) shouldDeferToStandby() bool {
	now, watermark, start := p.env.Clock.Now(), p.ownerWatermark.load(), p.startedAt
	if !p.hasSessionFailed(now) {
		start = max(start, watermark)
	}
	return p.camera.Load().Standby != "" && !p.wasStandby.Load() && watermark != 0 && now.Sub(start) < standbyPrecedence
}

// hasSessionFailed is false for a session that only waits for its first keyframe.
func (p *pipeline) hasSessionFailed(now clock.Time) bool {
	return p.gaps.getState().Cause != "" && p.isSilent(now)
}

// computeKeyframeTimeout returns how long a successor without video waits before it fences predecessor.
func (p *pipeline) computeKeyframeTimeout(predecessor string) time.Duration {
	now := p.env.Clock.Now()
	switch peer, _ := p.control.GetNode(predecessor); {
	case peer.DownSince != 0:
		return failedKeyframeWait
	case !p.hasSessionFailed(now):
		return maxKeyframeWait
	case now.Sub(p.ownerWatermark.load()) < stallThreshold:
		return redialKeyframeWait
	default:
		return failedKeyframeWait
	}
}

// writeLog moves the backlog into the log until the writer is fenced or the input has ended.
func (p *pipeline) writeLog(ctx context.Context, writer *videolog.Writer, inputEnded <-chan struct{}) {
	isOwnLogEnd := p.acknowledgedUntil.load() == writer.PreviousEnd() && p.contiguousSince.load() < writer.PreviousEnd()
	p.contiguousSince.store(writer.PreviousEnd())
	p.acknowledgedUntil.store(writer.PreviousEnd())
	p.writer.Store(writer)
	p.gaps.publishClosedGaps(writer.PreviousEnd())
	defer func() {
		p.tenureEnd.store(p.env.Clock.Now())
		p.backlog.putBack(writer.Close()...)
		p.writer.Store(nil)
	}()
	go p.publishRecoveredSegments(context.WithoutCancel(ctx), writer.PreviousEnd())
	joiner := splicer{logEnd: writer.PreviousEnd(), isOwnLogEnd: isOwnLogEnd, tail: p.readTail(ctx, writer.PreviousEnd())}
	joiner.readHistory = func() []framematch.Signature { return p.readHistory(ctx, writer.PreviousEnd()) }
	for inputEnded != nil || !p.backlog.isEmpty() {
		if next, found := p.backlog.take(); found {
			if p.appendSegment(ctx, writer, &joiner, next) != nil {
				return
			}
			continue
		}
		select {
		case <-p.backlog.available:
		case <-inputEnded:
			inputEnded = nil
		case <-writer.Fenced():
			return
		case <-ctx.Done():
			return
		}
	}
	_ = writer.Flush(ctx) // Close returns whatever was not acknowledged.
}

func (p *pipeline) appendSegment(ctx context.Context, writer *videolog.Writer, joiner *splicer,
	source segment.Segment) error {
	logEnd := joiner.logEnd
	if source.Body == nil {
		p.publishGap(newGapEvent(p.id, source.Start, cluster.Gap{
			Cause: cluster.CauseStorageUnavailable, Message: "a spool file is unreadable",
		}))
		*joiner = splicer{logEnd: logEnd}
		return nil
	}
	spliced, found := p.spliceSegment(joiner, source)
	if !found {
		return nil
	}
	if logEnd != 0 && logEnd == writer.PreviousEnd() && spliced.Start > logEnd {
		// The predecessor could not announce this gap.
		p.publishGap(newGapEvent(p.id, logEnd, p.gaps.explainTakeoverGap(clock.Interval{Start: logEnd, End: spliced.Start})))
	}
	p.importOverlap()
	err := writer.Append(ctx, spliced)
	if err != nil {
		p.backlog.putBack(spliced)
	}
	return err
}

// spliceSegment is joiner.splice, but keeps source in p.overlap if the splice drops a frame.
func (p *pipeline) spliceSegment(joiner *splicer, source segment.Segment) (segment.Segment, bool) {
	if joiner.isJoined {
		return joiner.splice(source)
	}
	spliced, found := joiner.splice(segment.Segment{Header: source.Header, Body: source.Body.Retain()})
	if spliced.Size == source.Size && p.overlap == nil {
		source.Body.Release()
		return spliced, found
	}
	if p.overlap == nil {
		p.overlap = newBacklog(p.id, p.spool)
		p.overlap.memoryLimit.Store(p.backlog.memoryLimit.Load())
	}
	p.overlap.markEncoded(p.overlap.push(source), true)
	return spliced, found
}

// importOverlap offers the video that the splice has dropped. The log may lack it, because it has a
// gap before its end or because the splice had to resume at a keyframe.
func (p *pipeline) importOverlap() {
	if p.overlap != nil {
		p.startImport(p.overlap)
		p.overlap = nil
	}
}
