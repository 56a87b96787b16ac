package videolog

import (
	"context"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/videolog/framematch"
	"github.com/faircam/faircam/internal/videolog/segment"
)

// maxSessionSkew bounds the difference between the capture times that two uncongested sessions give one
// frame. A larger one, up to framematch.MaxCommonOffset, needs a unique common frame as evidence.
const maxSessionSkew = 400 * time.Millisecond

func addMargin(interval clock.Interval, margin time.Duration) clock.Interval {
	return clock.Interval{Start: interval.Start.Add(-margin), End: interval.End.Add(margin)}
}

// appendGapParts appends the parts of segments that hold exactly the frames between the runs adjacent to gap.
func (s *Sender) appendGapParts(ctx context.Context, parts, segments []segment.Segment, gap clock.Interval,
	runs []segment.Run, requireMatch bool) ([]segment.Segment, error) {
	edges, err := s.readEdges(ctx, segments, gap, runs)
	if err != nil {
		return parts, err
	}
	aligned := gap // in the times of segments
	isAmbiguous := false
	for _, edge := range edges {
		alignedTime := &aligned.End
		if edge.isStart {
			alignedTime = &aligned.Start
		}
		switch {
		case edge.isLocated:
			*alignedTime = edge.position
		case edge.isStart && containsInterval(segments, clock.Interval{
			Start: edge.frame.Time.Add(-maxSessionSkew / 2), End: gap.Start,
		}):
			// The camera encodes each session separately, so these frames cannot continue the run's GOP.
			gap.Start = findKeyframe(segments, gap)
			aligned.Start = gap.Start
		default:
			*alignedTime = snapToBoundary(segments, edge.time.Add(findEpochSkew(edges, edge)))
			isAmbiguous = isAmbiguous || isEdgeAmbiguous(segments, edge.time)
		}
	}
	// An edge that touches no run keeps its time, so that the session's adjacent segments can join it.
	// If that time is outside the gap, it keeps its distance from the run.
	if start := segments[0].Start; aligned.Start < start {
		aligned.Start, gap.Start = start, selectTimeInGap(gap, start, gap.Start.Add(start.Sub(aligned.Start)))
	}
	if end := segments[len(segments)-1].End; aligned.End > end {
		aligned.End, gap.End = end, selectTimeInGap(gap, end, gap.End.Add(end.Sub(aligned.End)))
	}
	if gap.Start >= gap.End {
		return parts, nil
	}
	if requireMatch && isAmbiguous {
		return parts, ErrImportUnmatched
	}
	return appendParts(parts, segments, aligned, gap)
}

// selectTimeInGap returns preferred if it is strictly inside gap, and otherwise fallback.
func selectTimeInGap(gap clock.Interval, preferred, fallback clock.Time) clock.Time {
	if gap.Start < preferred && preferred < gap.End {
		return preferred
	}
	return fallback
}

// isEdgeAmbiguous reports whether the video of segments starts or ends so near edge that the distance
// may be a session offset.
func isEdgeAmbiguous(segments []segment.Segment, edge clock.Time) bool {
	window := clock.Interval{Start: edge.Add(-maxSessionSkew / 2), End: edge.Add(maxSessionSkew / 2)}
	isNear := slices.ContainsFunc(segments, func(source segment.Segment) bool {
		return source.Interval().Overlaps(window)
	})
	return isNear && !hasBoundary(segments, edge) && !containsInterval(segments, window)
}

// containsInterval reports whether segments cover interval without a gap.
func containsInterval(segments []segment.Segment, interval clock.Interval) bool {
	for _, source := range segments {
		if source.Interval().Contains(interval.Start) {
			interval.Start = source.End
		}
	}
	return interval.Start >= interval.End
}

// findKeyframe returns the time of the first keyframe of segments within interval, or else its End.
func findKeyframe(segments []segment.Segment, interval clock.Interval) clock.Time {
	for _, source := range segments {
		frames, _ := segment.ParseFrames(source.Body.Bytes) // an invalid body has no usable keyframe
		for _, frame := range frames {
			if frame.Keyframe && interval.Contains(frame.Time) {
				return frame.Time
			}
		}
	}
	return interval.End
}

// snapToBoundary returns the Start or End of a segment within half a frame interval of edge, or else
// edge. It aligns segments that are adjacent to a run and therefore share no frame with it.
func snapToBoundary(segments []segment.Segment, edge clock.Time) clock.Time {
	for _, source := range segments {
		for _, boundary := range []clock.Time{source.Start, source.End} {
			if distance := boundary.Sub(edge).Abs(); distance < maxSessionSkew {
				frames, _ := segment.ParseFrames(source.Body.Bytes) // appendParts reports an invalid body
				if 2*distance*time.Duration(len(frames)) < source.End.Sub(source.Start) {
					return boundary
				}
			}
		}
	}
	return edge
}

// locateFrame returns the interval of the frame of segments that equals target and is nearest to its
// time plus skew.
func locateFrame(segments []segment.Segment, target framematch.Signature, skew time.Duration) (match clock.Interval,
	found bool) {
	target.Time = target.Time.Add(skew)
	nearest, window := maxSessionSkew, addMargin(clock.Interval{Start: target.Time, End: target.Time}, maxSessionSkew)
	for _, source := range segments {
		if !source.Interval().Overlaps(window) {
			continue
		}
		frames, _ := segment.ParseFrames(source.Body.Bytes) // appendParts reports an invalid body
		for index, frame := range framematch.ComputeSignatures(frames) {
			distance := frame.Time.Sub(target.Time).Abs()
			if distance >= nearest || !frame.HasSameContent(target) {
				continue
			}
			nearest, match, found = distance, clock.Interval{Start: frame.Time, End: source.End}, true
			if index == 0 { // After a stall, a segment starts slightly before its first frame.
				match.Start = source.Start
			}
			if index+1 < len(frames) {
				match.End = frames[index+1].Time
			}
		}
	}
	return match, found
}

// appendParts appends the parts of segments within sourceGap, with their times mapped onto gap.
func appendParts(parts, segments []segment.Segment, sourceGap, gap clock.Interval) ([]segment.Segment, error) {
	startSkew, endSkew := gap.Start-sourceGap.Start, gap.End-sourceGap.End
	mapTime := func(t clock.Time) clock.Time {
		share := float64(t-sourceGap.Start) / float64(sourceGap.End-sourceGap.Start)
		return t + startSkew + clock.Time(share*float64(endSkew-startSkew))
	}
	start := sourceGap.Start
	for _, source := range segments {
		if source.End <= start || max(source.Start, start) >= sourceGap.End { // A recovered spool can hold a segment twice.
			continue
		}
		frames, err := segment.ParseFrames(source.Body.Bytes)
		if err != nil {
			return parts, err
		}
		var builder segment.Builder
		for _, frame := range frames {
			if frame.Time < sourceGap.End && (frame.Time >= start || start > sourceGap.Start) {
				frame.Time = mapTime(max(frame.Time, start)) // A splice may have delayed the previous segment.
				builder.AddFrame(frame)
			}
		}
		if builder.Size() > 0 {
			interval := clock.Interval{Start: mapTime(max(source.Start, start)), End: mapTime(min(source.End, sourceGap.End))}
			parts, start = append(parts, builder.Finish(source.Camera, interval)), source.End
		}
	}
	return parts, nil
}
