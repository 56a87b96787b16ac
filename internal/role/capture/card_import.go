package capture

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/role/capture/card"
	"github.com/faircam/faircam/internal/role/capture/join"
	"github.com/faircam/faircam/internal/role/capture/rtsp"
	"github.com/faircam/faircam/internal/videolog"
)

var (
	errGapChanged     = errors.New("another import has changed the gap")
	errReplayOverRate = errors.New("its video exceeds twice bitrate_mbps, and no disk space is spare: declare the true rate or add disks")
)

// cardGap is a gap with the stored video at its edges.
type cardGap struct {
	clock.Interval
	// anchor is the last keyframe before the gap, or zero. start is the index of the gap's first frame, counted from it.
	// Without a known start, the import begins at a keyframe that is certainly in the gap.
	anchor join.Frame
	start  join.KnownIndex
	right  []join.Frame // empty if the gap does not end at stored video
}

func (f *cardFiller) readEdges(ctx context.Context, gap clock.Interval) (cardGap, error) {
	edges := cardGap{Interval: gap, start: join.KnownIndex{IsKnown: true}}
	before, err := f.reader.ListSegments(ctx, f.assignment.id, clock.Interval{Start: gap.Start.Add(-maxKeyframeWait), End: gap.Start}, 0)
	if err != nil {
		return edges, err
	}
	edge := gap.Start
	for _, info := range slices.Backward(before.Segments) {
		if info.End != edge || edges.anchor.KeyframeHash != 0 {
			break
		}
		frames, err := f.readFrames(ctx, info)
		if err != nil {
			return edges, ignoreDeletion(err)
		}
		for index := len(frames) - 1; index >= 0 && edges.anchor.KeyframeHash == 0; index-- {
			edges.anchor, edges.start.Index = frames[index], edges.start.Index+1
		}
		// The card may have frames that an unverified segment lacks, so counting does not find its end.
		edge, edges.start.IsKnown = info.Start, edges.start.IsKnown && !info.IsUnverified
	}
	after, err := f.reader.ListSegments(ctx, f.assignment.id, clock.Interval{Start: gap.End, End: gap.End + 1}, 1)
	if err != nil || len(after.Segments) == 0 || after.Segments[0].Start != gap.End {
		return cardGap{}, err
	}
	edges.right, err = f.readFrames(ctx, after.Segments[0])
	return edges, err
}

func (f *cardFiller) readFrames(ctx context.Context, info videolog.SegmentInfo) ([]join.Frame, error) {
	stored, err := f.reader.ReadSegmentInBackground(ctx, info.Camera, info.Epoch, info.Sequence)
	if err != nil {
		return nil, err
	}
	defer stored.Body.Release()
	return describeFrames(stored, join.DescribeFrame)
}

// cardImport stores one replay in one import epoch. The card keeps the video, so nothing is spooled: segments are appended as
// they arrive, except those near the gap's end, which join.Fit places together.
type cardImport struct {
	*cardFiller
	gap       cardGap // its Start and start advance with each appended segment
	listedGap clock.Interval
	dater     *card.Dater
	segmenter *segmenter
	session   rtspSession
	pending   []*backlogSegment
	epoch     *videolog.ImportEpoch // nil until the first segment
	// excessBytes is the size of the frames from the anchor to latestTime, minus what the sustained rate allows.
	excessBytes float64
	latestTime  clock.Time
}

func (r cardRecording) importVideo(ctx context.Context, gap cardGap) (importedUntil clock.Time, err error) {
	ctx, cancel := context.WithTimeout(ctx, videolog.MaxImportDuration)
	defer cancel()
	i := &cardImport{cardFiller: r.cardFiller, gap: gap, listedGap: gap.Interval}
	defer i.close()
	camera := r.assignment.getCamera()
	i.segmenter = newSegmenter(camera.ID, r.config.SegmentDuration, func(entry *backlogSegment) {
		entry.sourceStart, i.pending = camera.GetSourceStart(), append(i.pending, entry)
	})
	now, cameraNow := r.readClocks()
	i.dater = card.NewDater(gap.anchor, now, cameraNow, func(frame media.Frame, timeError time.Duration) error {
		return i.addFrame(ctx, frame, timeError)
	})
	replayErr := r.replay(ctx, i.dater.GetReplayInterval(i.getProofEnd()), i.dater.AddFrame)
	if errors.Is(replayErr, card.ErrEnded) || replayErr == nil {
		replayErr = i.dater.Finish()
	}
	switch isPlanned := errors.Is(replayErr, errReplayDone) || errors.Is(replayErr, errLiveVideoLate); {
	case replayErr != nil && !isPlanned && !rtsp.IsClassified(replayErr), replayErr != nil && !i.dater.IsConfirmed():
		return 0, replayErr
	case i.lacksSpace():
		return 0, errReplayOverRate
	case errors.Is(replayErr, errReplayDone):
		replayErr = nil
	}
	importedUntil, err = i.commit(ctx)
	return importedUntil, cmp.Or(err, replayErr)
}

// getProofEnd returns a time by which the replay has passed the keyframe at the gap's end, and shown that it does not repeat.
func (i *cardImport) getProofEnd() clock.Time {
	first := i.gap.right[0]
	return first.Latest.Add(time.Second + 2*first.Latest.Sub(first.Earliest))
}

func (i *cardImport) addFrame(ctx context.Context, frame media.Frame, timeError time.Duration) error {
	i.segmenter.addFrame(receivedFrame{Frame: frame, timeError: timeError, session: &i.session}, 0)
	bytesPerSecond, interval := i.assignment.getCamera().Spec.BitrateMbps*1e6/8, frame.Time.Sub(cmp.Or(i.latestTime, frame.Time))
	if i.excessBytes -= contractRateFactor * bytesPerSecond * interval.Seconds(); frame.Keyframe && i.lacksSpace() {
		return errReplayOverRate
	}
	if i.latestTime, i.excessBytes = frame.Time, i.excessBytes+float64(len(frame.Data)); !i.dater.IsConfirmed() {
		return nil
	} else if frame.Time.Add(-2*timeError) > i.getProofEnd() {
		return errReplayDone
	} else if i.lacksSpace() { // The rest of the GOP may make up for its keyframe.
		return nil
	}
	// The margin leaves the last segments room to move back before the gap's end.
	limit := i.gap.right[0].Earliest.Add(-time.Second)
	count := slices.IndexFunc(i.pending, func(entry *backlogSegment) bool { return entry.End > limit })
	if count < 0 {
		count = len(i.pending)
	}
	return i.appendSegments(ctx, count, join.Gap{Interval: clock.Interval{Start: i.gap.Start, End: clock.MaxTime}})
}

// lacksSpace enforces the sustained rate while no disk space is spare. Admission has reserved space for a gap like for any
// other time, but a gap can also be video that was dropped for its rate.
func (i *cardImport) lacksSpace() bool { return i.isDiskSpaceShort.Load() && i.excessBytes > 0 }

// appendSegments stores the frames of the first count pending segments that belong in gap.
func (i *cardImport) appendSegments(ctx context.Context, count int, gap join.Gap) error {
	if count == 0 {
		return nil
	}
	run := join.Run{End: i.pending[count-1].End, OwnStart: i.gap.start}
	for _, entry := range i.pending[:count] {
		run.Frames = append(run.Frames, entry.frames...)
	}
	run.Limit = len(run.Frames)
	placement := join.Fit(gap, run)
	var times join.TimeMap
	if i.gap.start.Index -= run.Limit; !placement.IsEmpty() {
		if times = join.NewTimeMap(run, gap.Interval, placement); !times.HasRoom(minFrameInterval) {
			return nil
		} else if len(gap.Right) > 0 {
			times.EndOffset = gap.Right[0].PresentationOffset
		}
		i.gap.Start, i.gap.start = times.Target.End, join.KnownIndex{IsKnown: true}
	}
	for offset := 0; count > 0; count-- {
		entry := i.pending[0]
		part := selectPart(entry, offset, placement, times)
		if i.pending, offset = i.pending[1:], offset+len(entry.frames); part.from >= part.to {
			entry.body.Release()
		} else if err := i.appendPart(ctx, entry, part, times); err != nil {
			return err
		}
	}
	return nil
}

// appendPart consumes the body of entry.
func (i *cardImport) appendPart(ctx context.Context, entry *backlogSegment, part storedPart, times join.TimeMap) error {
	built, err := entry.buildPart(entry.body, part, times)
	if err != nil {
		return err
	}
	built.IsFromCard = true
	if i.epoch == nil {
		err = i.openEpoch(ctx)
	}
	if err == nil {
		err = i.epoch.WaitForCredit(ctx)
	}
	if err == nil {
		err = i.epoch.Append(ctx, built)
	}
	if err != nil {
		built.Body.Release()
	}
	return err
}

// openEpoch lists the gap again. Imports exclude each other, so it cannot change afterwards.
func (i *cardImport) openEpoch(ctx context.Context) (err error) {
	if i.epoch, err = i.sender.OpenImport(ctx, *i.assignment.getCamera()); err != nil {
		return err
	}
	listing, err := i.sender.FetchGaps(ctx, i.assignment.id, i.listedGap, 0)
	if err == nil && (!slices.Equal(listing.Gaps, []clock.Interval{i.listedGap}) || listing.Camera.GetSourceStart() >= i.listedGap.Start) {
		return errGapChanged
	}
	return err
}

// commit stores the remaining segments, and returns the end of the imported video or zero.
func (i *cardImport) commit(ctx context.Context) (importedUntil clock.Time, err error) {
	i.segmenter.finishOpenSegment()
	if err := i.appendSegments(ctx, len(i.pending), join.Gap{Interval: i.gap.Interval, Right: i.gap.right}); err != nil || i.epoch == nil {
		return 0, err
	}
	imported, err := i.epoch.Commit(ctx)
	for _, info := range imported {
		importedUntil = info.End
		i.counters.cardSegments.Add(1)
		i.publishSegment(info.Header, info.Machines, i.env.Clock.Now())
	}
	return importedUntil, err
}

func (i *cardImport) close() {
	i.segmenter.finishOpenSegment()
	for _, entry := range i.pending {
		entry.body.Release()
	}
	if i.epoch != nil {
		i.epoch.Abandon()
	}
}
