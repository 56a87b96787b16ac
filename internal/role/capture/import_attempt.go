package capture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/capture/join"
	"github.com/faircam/faircam/internal/videolog"
)

const (
	// maxImportSegments is the size of one import epoch. Its segments become visible together.
	maxImportSegments = 16
	// Video that is older than bulkVideoAge is in no hurry. Its epoch grows for maxBulkImportDuration, and each of its
	// segments waits up to maxBulkPause for the node's live video.
	bulkVideoAge          = 30 * time.Second
	maxBulkImportDuration = 20 * time.Second
	maxBulkPause          = time.Second
)

// importFloorMargin leaves room after a run for the shift that joins it to the end of the log.
const importFloorMargin = time.Second

var (
	errLogBehind      = errors.New("the camera's log has not continued past the video yet")
	errRunShortened   = errors.New("the end of the run is from after a removal or a change of main_url")
	errProofPending   = errors.New("the video that can prove the join has not arrived yet")
	errNextGapPending = fmt.Errorf("another import may fill the next gap: %w", errProofPending)
)

// importAttempt fills at most one gap from one run, or else settles the run's offered segments.
type importAttempt struct {
	*importer
	backlog     *backlog
	neighbors   *neighborReader
	run         backlogRun
	hasProgress bool

	listing videolog.GapListing
	// passedUntil is a capture time that the listed log has certainly passed. Gaps from gapLimit on are after the run.
	passedUntil, gapLimit clock.Time
}

// gapFill is the part of a run that belongs in one gap.
type gapFill struct {
	join.Placement
	times join.TimeMap
	// mayBeAdjacent is true if no frame need be missing before the first one.
	mayBeAdjacent bool
}

func (a *importAttempt) importRun() error {
	ctx, cancel := context.WithTimeout(a.ctx, videolog.MaxImportDuration)
	defer cancel()
	// Most runs contain nothing that the log lacks, and then no epoch is opened.
	fill, err := a.planFill(ctx)
	switch {
	case err != nil:
		return err
	case fill == nil:
		a.backlog.importingSince.store(0)
		return a.settleRun()
	case !fill.IsStartProved && (!fill.IsEndProved || fill.mayBeAdjacent):
		// A node that can prove the edge goes first. A short piece in the middle of a gap may not suffice for a proof, and
		// no import can close a gap that lacks no frame.
		first := a.run.segments[a.run.findSegment(a.run.First)]
		first.unprovedSince = cmp.Or(first.unprovedSince, a.env.Clock.Now())
		if a.env.Clock.Now().Sub(first.unprovedSince) < handoverTimeout {
			return errProofPending
		}
	}
	a.backlog.importingSince.store(cmp.Or(a.backlog.importingSince.load(), a.env.Clock.Now()))
	epoch, err := a.sender.OpenImport(ctx, a.listing.Camera)
	if err != nil {
		return err
	}
	defer epoch.Abandon()
	// Every earlier import is sealed now and any later one seals this one, so the gaps cannot change.
	if fill, err = a.planFill(ctx); fill == nil {
		return err
	}
	if err := a.appendFill(ctx, epoch, *fill); err != nil {
		return err
	}
	imported, err := epoch.Commit(ctx)
	for _, info := range imported {
		a.hasProgress = true
		a.backlog.acknowledgePart(info.Header, a.env.Clock.Now())
		a.counters.importedSegments.Add(1)
		a.publishSegment(info.Header, info.Machines, a.env.Clock.Now())
	}
	if err == nil {
		a.explainRemainder(fill.times.Target)
	}
	return err
}

// planFill returns the frames for the earliest gap that the run has any for, or nil.
func (a *importAttempt) planFill(ctx context.Context) (_ *gapFill, err error) {
	span := clock.Interval{Start: a.run.Frames[a.run.First].Earliest, End: a.run.GetEnd(a.run.Limit)}
	window := clock.Interval{Start: span.Start.Add(-maxJoinDistance), End: span.End.Add(maxJoinDistance)}
	if a.listing, err = a.sender.FetchGaps(ctx, a.backlog.camera, window, span.End.Add(importFloorMargin)); err != nil {
		return nil, err
	}
	if a.backlog.discardFormerSource(&a.listing.Camera) {
		a.hasProgress = true
		return nil, errRunShortened
	}
	if err := a.findPassedTime(ctx, span); err != nil {
		return nil, err
	}
	for _, missing := range a.listing.Missing {
		if missing.Cause == cluster.CauseUnavailable && missing.End >= span.Start && missing.Start < a.gapLimit {
			return nil, fmt.Errorf("list the gaps from %s: %w", missing.Start, videolog.ErrUnavailable)
		}
	}
	var pendingErr error
	for _, gap := range a.listing.Gaps {
		if gap.End <= span.Start || gap.Start >= a.gapLimit {
			continue
		}
		if fill, err := a.fitGap(ctx, gap); errors.Is(err, errNextGapPending) {
			pendingErr = err
		} else if fill != nil || err != nil {
			return fill, err
		}
	}
	return nil, pendingErr
}

// findPassedTime sets passedUntil and gapLimit from the time errors of the log's segments at the end of span.
func (a *importAttempt) findPassedTime(ctx context.Context, span clock.Interval) error {
	logEnd, windowEnd := a.listing.AcknowledgedUntil, span.End.Add(maxJoinDistance)
	a.passedUntil, a.gapLimit = max(logEnd.Add(-maxJoinDistance), a.listing.Camera.ExpiredBefore), windowEnd
	if a.listing.IsFinal {
		a.passedUntil = clock.MaxTime
	}
	if logEnd <= span.Start {
		return nil
	}
	interval := clock.Interval{Start: min(span.End, logEnd-1), End: min(logEnd, windowEnd)}
	list, err := a.reader.ListSegments(ctx, a.backlog.camera, interval, 0)
	for _, info := range list.Segments {
		a.passedUntil = max(a.passedUntil, info.End.Add(-info.GetTimeError()))
		if info.End.Add(-info.GetTimeError()) >= span.End {
			a.gapLimit = info.End
			break
		}
	}
	return err
}

func (a *importAttempt) fitGap(ctx context.Context, interval clock.Interval) (_ *gapFill, err error) {
	run, gap := a.run, join.Gap{Interval: interval}
	if run.isGrowing && run.GetEnd(run.Limit) <= gap.End {
		return nil, errProofPending // Reading the neighbors now would take the link from the session that is behind.
	}
	var truncatedAt clock.Time
	if gap.Left, err = a.neighbors.readLeft(ctx, a.listing.Runs, gap.Start, &run); err != nil {
		return nil, err
	}
	gap.Next = run.leftNext
	gap.IsRightDeleted = slices.ContainsFunc(a.listing.Missing, func(missing videolog.MissingRange) bool {
		return missing.Start == gap.End
	})
	if gap.Right, truncatedAt, err = a.neighbors.readRight(ctx, a.listing.Runs, gap.End, &run); err != nil {
		return nil, err
	}
	if gap = a.removeClockSteps(gap, run); gap.Start >= gap.End {
		return nil, nil
	}
	placement := join.Fit(gap, run.Run)
	switch {
	case !placement.IsStartProved && run.isOpen && run.MayProveLater(gap.Left):
		return nil, errProofPending
	case placement.IsEndProved || placement.From >= run.Limit:
	case truncatedAt == a.listing.AcknowledgedUntil && !a.listing.IsFinal:
		return nil, errProofPending
	case run.isGrowing && (placement.To == run.Limit || run.Frames[len(run.Frames)-1].Earliest < gap.End):
		// The run's times are upper bounds, so the keyframe at the gap's end may still be in the open segment.
		return nil, errProofPending
	case placement.IsEmpty() && truncatedAt != 0 && a.env.Clock.Now().Sub(truncatedAt) < maxImportRetryDelay:
		return nil, errNextGapPending
	}
	if placement.IsEmpty() {
		return nil, nil
	}
	times := join.NewTimeMap(run.Run, gap.Interval, placement)
	if !times.HasRoom(minFrameInterval) {
		return nil, nil
	}
	if len(gap.Right) > 0 {
		times.EndOffset = gap.Right[0].PresentationOffset
	}
	mayBeAdjacent := run.Frames[placement.From].Earliest <= gap.Start
	return &gapFill{Placement: placement, times: times, mayBeAdjacent: mayBeAdjacent}, nil
}

// appendFill stores the first segments of fill. The next attempt continues after them.
func (a *importAttempt) appendFill(ctx context.Context, epoch *videolog.ImportEpoch, fill gapFill) error {
	select {
	case a.transferSlots <- struct{}{}:
		defer func() { <-a.transferSlots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	first, last := a.run.findSegment(fill.From), a.run.findSegment(fill.To-1)
	start, isBulk := time.Now(), a.env.Clock.Now().Sub(a.run.segments[first].End) > bulkVideoAge
	for position := first; position <= last; position++ {
		if position-first >= maxImportSegments && (!isBulk || time.Since(start) >= maxBulkImportDuration) {
			break
		}
		for pausedAt := time.Now(); isBulk && a.isLiveVideoLate.Load() && time.Since(pausedAt) < maxBulkPause; {
			time.Sleep(tickInterval)
		}
		entry := a.run.segments[position]
		part := selectPart(entry, a.run.offsets[position], fill.Placement, fill.times)
		if err := epoch.WaitForCredit(ctx); err != nil {
			return err
		}
		appended, err := a.buildSegment(a.backlog, entry, &part, fill.times)
		if err != nil {
			return err
		}
		a.backlog.recordWrite(entry, part, nil)
		if err := epoch.Append(ctx, appended); err != nil {
			appended.Body.Release()
			return err
		}
	}
	return epoch.Flush(ctx)
}

// selectPart returns the frames of entry that are in placement, which may be none. offset is that of entry in its run.
func selectPart(entry *backlogSegment, offset int, placement join.Placement, times join.TimeMap) storedPart {
	part := storedPart{
		Interval: clock.Interval{Start: times.MapTime(entry.Start), End: times.MapTime(entry.End)},
		from:     max(placement.From-offset, 0), to: min(placement.To-offset, len(entry.frames)),
	}
	if offset <= placement.From {
		part.Start = times.Target.Start
	}
	if offset+len(entry.frames) >= placement.To {
		part.End = times.Target.End
	}
	return part
}

// settleRun settles the offered segments that the log has passed, when no gap can take any of their frames.
func (a *importAttempt) settleRun() (err error) {
	writable := a.run.segments[a.run.findSegment(a.run.First):a.run.findSegment(a.run.Limit)]
	a.backlog.updateStates(func(entry *backlogSegment) segmentState {
		if entry.state != stateOffered || entry.serial < writable[0].serial || entry.serial > writable[len(writable)-1].serial {
			return entry.state
		}
		if entry.End > a.passedUntil {
			err = errLogBehind
			entry.isRedundant = entry.getFrame(len(entry.frames)-1).Earliest < a.listing.AcknowledgedUntil
			return entry.state
		}
		a.hasProgress = true
		for _, frame := range entry.frames {
			if slices.ContainsFunc(a.listing.Gaps, func(gap clock.Interval) bool { return gap.Contains(frame.Latest) }) {
				a.counters.unplacedFrames.Add(1)
			}
		}
		return stateSettled
	})
	return err
}

// explainRemainder publishes the cause of what an import in filled has left of its gap, where the run has video
// for all of that remainder or no frame fits in it.
func (a *importAttempt) explainRemainder(filled clock.Interval) {
	gap := a.listing.Gaps[slices.IndexFunc(a.listing.Gaps, filled.Overlaps)]
	for _, rest := range []clock.Interval{{Start: gap.Start, End: filled.Start}, {Start: filled.End, End: gap.End}} {
		isCovered := a.run.Frames[0].Latest <= rest.Start && rest.End <= a.run.End
		if rest.Start < rest.End && (isCovered || rest.End.Sub(rest.Start) < defaultFrameInterval) {
			a.publisher.Publish(newGapEvent(a.backlog.camera, rest.Start,
				cluster.Gap{Cause: cluster.CauseDiscontinuity, End: rest.End}))
		}
	}
}
