package replication

import (
	"bytes"
	"context"
	"time"

	"github.com/faircam/faircam/internal/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/segment"
)

// maxSessionSkew bounds the difference between the capture times that two sessions give one frame.
const maxSessionSkew = 400 * time.Millisecond

func addSessionSkew(interval clock.Interval) clock.Interval {
	return clock.Interval{Start: interval.Start.Add(-maxSessionSkew), End: interval.End.Add(maxSessionSkew)}
}

// alignGap returns the interval that, in the times of segments, holds exactly the frames between
// the runs adjacent to gap.
func (s *Sender) alignGap(ctx context.Context, segments []segment.Segment, gap clock.Interval, runs []segment.Run) (clock.Interval, error) {
	aligned := gap
	for _, run := range runs {
		isBefore, sequence := run.End == gap.Start, run.First
		if isBefore {
			sequence = run.Last
		} else if run.Start != gap.End {
			continue
		}
		neighbor, err := s.reader.ReadSegment(ctx, segments[0].Camera, run.Epoch, sequence)
		if err != nil {
			return gap, err
		}
		switch frames, _ := segment.ParseFrames(neighbor.Body.Bytes); {
		case len(frames) == 0:
		case isBefore:
			aligned.Start = snapToBoundary(segments, gap.Start)
			if match, found := locateFrame(segments, frames[len(frames)-1]); found {
				aligned.Start = match.End
			}
		default:
			aligned.End = snapToBoundary(segments, gap.End)
			if match, found := locateFrame(segments, frames[0]); found {
				aligned.End = match.Start
			}
		}
		neighbor.Body.Release()
	}
	return aligned, nil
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

// locateFrame returns the interval of the frame of segments that equals target and is nearest to it
// in time. Only the last NAL units are compared, because a session may prepend parameter sets.
func locateFrame(segments []segment.Segment, target media.Frame) (match clock.Interval, found bool) {
	nearest, window := maxSessionSkew, addSessionSkew(clock.Interval{Start: target.Time, End: target.Time})
	for _, source := range segments {
		if !source.Interval().Overlaps(window) {
			continue
		}
		frames, _ := segment.ParseFrames(source.Body.Bytes) // appendParts reports an invalid body
		for index, frame := range frames {
			distance := frame.Time.Sub(target.Time).Abs()
			if distance >= nearest || !bytes.Equal(getLastUnit(frame), getLastUnit(target)) {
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

func getLastUnit(frame media.Frame) (last []byte) {
	for unit := range media.NALUnits(frame.Data) {
		last = unit
	}
	return last
}

// appendParts appends the parts of segments within sourceGap, with their times mapped onto gap.
func appendParts(parts, segments []segment.Segment, sourceGap, gap clock.Interval) ([]segment.Segment, error) {
	startSkew, endSkew := gap.Start-sourceGap.Start, gap.End-sourceGap.End
	mapTime := func(t clock.Time) clock.Time {
		share := float64(t-sourceGap.Start) / float64(sourceGap.End-sourceGap.Start)
		return t + startSkew + clock.Time(share*float64(endSkew-startSkew))
	}
	for _, source := range segments {
		if !source.Interval().Overlaps(sourceGap) {
			continue
		}
		frames, err := segment.ParseFrames(source.Body.Bytes)
		if err != nil {
			return parts, err
		}
		var builder segment.Builder
		for _, frame := range frames {
			if sourceGap.Contains(frame.Time) {
				frame.Time = mapTime(frame.Time)
				builder.AddFrame(frame)
			}
		}
		if builder.Size() > 0 {
			interval := clock.Interval{Start: mapTime(max(source.Start, sourceGap.Start)), End: mapTime(min(source.End, sourceGap.End))}
			parts = append(parts, builder.Finish(source.Camera, interval))
		}
	}
	return parts, nil
}
