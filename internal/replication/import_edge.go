package replication

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/clock"
	"github.com/faircam/faircam/internal/framematch"
	"github.com/faircam/faircam/internal/segment"
)

const maxConcurrentSearchReads = 16

// gapEdge is one end of a gap in the log.
type gapEdge struct {
	time    clock.Time
	frame   framematch.Signature // the recorded frame next to the gap
	isStart bool
}

// selectBoundary returns the end of interval that faces the gap.
func (e gapEdge) selectBoundary(interval clock.Interval) clock.Time {
	if e.isStart {
		return interval.End
	}
	return interval.Start
}

// locateEdge returns the position of edge in the times of segments, or false if no common frame gives it.
func (s *Sender) locateEdge(ctx context.Context, segments []segment.Segment, edge gapEdge) (_ clock.Time, found bool, _ error) {
	if match, found := locateFrame(segments, edge.frame, 0); found || hasBoundary(segments, edge.time) {
		return edge.selectBoundary(match), found, nil
	}
	common, err := s.findCommonFrames(ctx, segments, edge)
	if len(common) == 0 {
		return 0, false, err
	}
	innermost := common[0]
	if edge.isStart {
		innermost = common[len(common)-1]
	}
	if match, found := locateFrame(segments, edge.frame, innermost.GetOffset()); found {
		return edge.selectBoundary(match), true, nil
	}
	// Contiguous video that has a frame beyond the edge, but not edge.frame, has no frame of the gap.
	boundary := edge.selectBoundary(findContiguousInterval(segments, innermost.SessionTime))
	return boundary, edge.isStart == (boundary > edge.time), nil
}

// findCommonFrames returns the frames of segments that the log has beyond edge. It omits unreadable
// segments of the log, which must not delay an import.
func (s *Sender) findCommonFrames(ctx context.Context, segments []segment.Segment, edge gapEdge) ([]framematch.CommonFrame, error) {
	bounds := clock.Interval{Start: segments[0].Start, End: segments[len(segments)-1].End}
	if !addMargin(bounds, framematch.MaxCommonOffset).Contains(edge.time) {
		return nil, nil
	}
	window := clock.Interval{Start: edge.time, End: edge.time.Add(framematch.SearchDuration)}
	if edge.isStart {
		window = clock.Interval{Start: edge.time.Add(-framematch.SearchDuration), End: edge.time}
	}
	list, err := s.reader.ListSegments(ctx, segments[0].Camera, window, 0)
	if err != nil {
		return nil, err
	}
	recorded := make([][]framematch.Signature, len(list.Segments))
	var group errgroup.Group
	group.SetLimit(maxConcurrentSearchReads)
	for index, info := range list.Segments {
		group.Go(func() error {
			if stored, err := s.reader.ReadListedSegment(ctx, info); err == nil {
				recorded[index] = computeSignatures(stored)
				stored.Body.Release()
			}
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return framematch.FindCommonFrames(slices.Concat(recorded...), computeSignatures(segments...)), nil
}

func computeSignatures(segments ...segment.Segment) (signatures []framematch.Signature) {
	var end clock.Time
	for _, source := range segments {
		if source.End > end { // A recovered spool can hold a segment twice.
			frames, _ := segment.ParseFrames(source.Body.Bytes) // appendParts reports an invalid body
			signatures, end = append(signatures, framematch.ComputeSignatures(frames)...), source.End
		}
	}
	return signatures
}

// hasBoundary reports whether a segment starts or ends exactly at edge, which then comes from the same session.
func hasBoundary(segments []segment.Segment, edge clock.Time) bool {
	return slices.ContainsFunc(segments, func(source segment.Segment) bool { return source.Start == edge || source.End == edge })
}

// findContiguousInterval returns the longest interval around frameTime that segments cover without a gap.
func findContiguousInterval(segments []segment.Segment, frameTime clock.Time) (interval clock.Interval) {
	for _, source := range segments {
		if source.Start > interval.End {
			if source.Start > frameTime {
				break
			}
			interval.Start = source.Start
		}
		interval.End = max(interval.End, source.End)
	}
	return interval
}
