package video

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/mp4mux"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/videolog"
)

const (
	// liveStartOffset gives a player three media segments at once, which it needs in order to start.
	liveStartOffset = 3 * time.Second
	liveWindow      = 30 * time.Second
	// maxUncertainDelay is how far a live playlist may be behind while newer video may exist. It outlasts a failover,
	// because some players stop at the first error.
	maxUncertainDelay = 7 * time.Second
)

// LiveAnchor is where a live view began. It is part of the view's URL, so that every gateway numbers
// the media segments alike.
type LiveAnchor struct {
	Origin clock.Time
	Epoch  uint32
	// TargetDuration is that of the view's first playlist. Later ones only raise it.
	TargetDuration time.Duration
}

// FindLiveAnchor returns the anchor of a live view that starts now and shows nothing before earliest.
func (l *Library) FindLiveAnchor(ctx context.Context, camera string, earliest clock.Time) (LiveAnchor, error) {
	coverage, err := l.listRuns(ctx, camera, clock.Interval{Start: earliest, End: clock.MaxTime})
	if err != nil {
		return LiveAnchor{}, err
	} else if len(coverage.Runs) == 0 {
		return LiveAnchor{}, cmp.Or(checkAvailable(coverage.Missing), mp4mux.ErrNoFrames)
	}
	run := coverage.Runs[len(coverage.Runs)-1]
	origin, err := l.FindPlaylistStart(ctx, camera, max(run.Start, run.End.Add(-liveStartOffset)), earliest)
	if err != nil {
		return LiveAnchor{}, err
	}
	anchor := LiveAnchor{Origin: max(origin, run.Start, earliest), Epoch: run.Epoch}
	// The latest segments show the usual duration. Those back to the origin's keyframe can be many.
	recent := clock.Interval{Start: max(anchor.Origin, run.End.Add(-liveStartOffset)), End: run.End}
	segments, _, err := l.ListSegments(ctx, camera, recent, api.MaxPageSize)
	if err != nil {
		return LiveAnchor{}, err
	}
	first := Playlist{IsLive: true}
	first.MediaSegments, err = l.buildLiveSegments(ctx, segments, anchor.Origin, livePosition{})
	first.raiseTargetDuration()
	anchor.TargetDuration = first.TargetDuration.Round(time.Second)
	return anchor, err
}

// ErrLiveViewExpired means that the segments from which a live playlist is numbered no longer exist.
var ErrLiveViewExpired = errors.New("this gateway cannot continue a live playlist whose beginning has expired or is lost: " +
	"open live.m3u8 again without origin and epoch")

type liveKey struct {
	camera string
	anchor LiveAnchor
}

// livePosition is the numbering of a live view's latest playlist, from which the next one continues. It keeps
// the numbers rising after the video at the anchor has expired. A value is immutable.
type livePosition struct {
	start clock.Time
	// sequenceOffsets has the number of segments before each epoch, from the epoch at start on.
	sequenceOffsets map[uint32]uint64
	// gapCount gaps end at or before start, the last of them at lastGapEnd. gapEnds has the later ones.
	lastGapEnd     clock.Time
	gapCount       int
	gapEnds        []clock.Time
	targetDuration time.Duration
	countedUntil   clock.Time // the end of the runs whose gaps are known
}

// BuildLivePlaylist returns the newest acknowledged video. Each stored segment is one media segment,
// so the delay does not depend on the camera's GOP. A viewer causes no connection to the camera.
func (l *Library) BuildLivePlaylist(ctx context.Context, camera *cluster.Camera, anchor LiveAnchor,
	now clock.Time) (Playlist, error) {
	key := liveKey{camera.ID, anchor}
	position, isKnown := l.livePositions.Get(key)
	if !isKnown {
		position = livePosition{
			start: anchor.Origin, sequenceOffsets: map[uint32]uint64{anchor.Epoch: 0}, targetDuration: anchor.TargetDuration,
		}
	}
	coverage, err := l.listRuns(ctx, camera.ID, clock.Interval{Start: position.start, End: clock.MaxTime})
	if err != nil {
		return Playlist{}, err
	}
	position.sequenceOffsets = computeSequenceOffsets(camera, position.sequenceOffsets)
	if len(position.sequenceOffsets) == 0 {
		return Playlist{}, ErrLiveViewExpired
	}
	if err := checkLiveCoverage(coverage, isKnown, now); err != nil {
		return Playlist{}, err
	}
	window := clock.Interval{
		Start: max(position.start, coverage.AcknowledgedUntil.Add(-liveWindow)), End: coverage.AcknowledgedUntil,
	}
	segments, _, err := l.ListSegments(ctx, camera.ID, window, api.MaxPageSize)
	if err != nil {
		return Playlist{}, err
	}
	segments = slices.DeleteFunc(segments, func(info videolog.SegmentInfo) bool {
		return !position.isNumbered(info.Epoch)
	})
	if len(segments) == 0 {
		return Playlist{}, cmp.Or(checkAvailable(coverage.Missing), mp4mux.ErrNoFrames)
	}
	position.advanceStart(max(segments[0].Start, anchor.Origin), coverage.Runs)
	playlist := Playlist{
		Origin: anchor.Origin, IsLive: true,
		MediaSequence:         position.sequenceOffsets[segments[0].Epoch] + segments[0].Sequence,
		DiscontinuitySequence: position.gapCount, TargetDuration: position.targetDuration,
	}
	if playlist.MediaSegments, err = l.buildLiveSegments(ctx, segments, anchor.Origin, position); err != nil {
		return Playlist{}, err
	}
	playlist.raiseTargetDuration()
	position.targetDuration = playlist.TargetDuration
	l.livePositions.Add(key, position)
	return playlist, nil
}

// checkLiveCoverage fails if a playlist would be stale, or if a gateway that has not followed the view cannot count its gaps.
func checkLiveCoverage(coverage videolog.Coverage, isPositionKnown bool, now clock.Time) error {
	for _, missing := range coverage.Missing {
		isTail := missing.Start >= coverage.AcknowledgedUntil
		switch {
		case missing.Cause == cluster.CauseUnavailable:
			if !isTail && !isPositionKnown || isTail && now.Sub(coverage.AcknowledgedUntil) > maxUncertainDelay {
				return checkAvailable([]videolog.MissingRange{missing})
			}
		case !isPositionKnown:
			return ErrLiveViewExpired
		}
	}
	return nil
}

func (l *Library) buildLiveSegments(ctx context.Context, segments []videolog.SegmentInfo, origin clock.Time,
	position livePosition) (parts []MediaSegment, _ error) {
	for _, info := range segments {
		first, err := l.readFirstFrame(ctx, info)
		if err != nil && !errors.Is(err, videolog.ErrExpired) {
			return nil, err
		}
		start := max(info.Start, origin)
		part := MediaSegment{
			Interval: clock.Interval{Start: start, End: info.End}, Parameters: first.Parameters,
			StartsDecoding: start == origin || start == position.lastGapEnd || slices.Contains(position.gapEnds, start),
		}
		// The segment after a camera's pause includes that time. Its media does not, and so need not exceed the target.
		if part.End.Sub(start).Round(time.Second) > minTargetDuration {
			part.Start = max(start, first.Time)
		}
		parts = append(parts, part)
	}
	return parts, nil
}

func (p *livePosition) isNumbered(epoch uint32) bool {
	_, found := p.sequenceOffsets[epoch]
	return found
}

// advanceStart adds the gaps before new runs, and counts those that end at or before start.
func (p *livePosition) advanceStart(start clock.Time, runs []segment.Run) {
	gapEnds := slices.Clone(p.gapEnds)
	for _, run := range runs {
		if p.isNumbered(run.Epoch) {
			if p.countedUntil != 0 && run.Start > p.countedUntil {
				gapEnds = append(gapEnds, run.Start)
			}
			p.countedUntil = max(p.countedUntil, run.End)
		}
	}
	for len(gapEnds) > 0 && gapEnds[0] <= start {
		p.gapCount++
		p.lastGapEnd, gapEnds = gapEnds[0], gapEnds[1:]
	}
	p.start, p.gapEnds = start, gapEnds
}

// computeSequenceOffsets extends known to the camera's later epochs, and omits the pruned ones. Imported video
// is left out: it would be inserted behind the live edge and renumber what follows.
func computeSequenceOffsets(camera *cluster.Camera, known map[uint32]uint64) map[uint32]uint64 {
	offsets := map[uint32]uint64{}
	var segmentCount uint64
	for _, epoch := range camera.Epochs {
		if offset, isKnown := known[epoch.Number]; isKnown {
			segmentCount = offset
		} else if epoch.Import || len(offsets) == 0 {
			continue
		}
		offsets[epoch.Number] = segmentCount
		if epoch.Seal == nil {
			break
		}
		segmentCount += epoch.Seal.LastSequence
	}
	return offsets
}
