package videolog

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/videolog/framematch"
	"github.com/faircam/faircam/internal/videolog/segment"
)

const (
	maxConcurrentSearchReads = 16
	// Skews that differ by less than maxSkewChange locate the same frame, even at 60 fps.
	maxSkewChange = 8 * time.Millisecond
)

// gapEdge is one end of a gap in the log.
type gapEdge struct {
	time    clock.Time
	frame   framematch.Signature // the recorded frame next to the gap
	isStart bool
	epoch   uint32 // of frame
	// position is the edge in the times of the import, if isLocated.
	position  clock.Time
	isLocated bool
	hasFrame  bool // the import has frame; otherwise position is only a bound
	// commonSkew is how much later the import times the nearest common frame beyond the edge, or zero.
	commonSkew time.Duration
}

// selectBoundary returns the end of interval that faces the gap.
func (e *gapEdge) selectBoundary(interval clock.Interval) clock.Time {
	if e.isStart {
		return interval.End
	}
	return interval.Start
}

// readEdges returns the edges at which runs touch gap, with their positions in segments.
func (s *Sender) readEdges(ctx context.Context, segments []segment.Segment, gap clock.Interval,
	runs []segment.Run) (edges []gapEdge, _ error) {
	for _, run := range runs {
		edge, sequence := gapEdge{time: gap.End, epoch: run.Epoch}, run.First
		if run.End == gap.Start {
			edge.time, edge.isStart, sequence = gap.Start, true, run.Last
		} else if run.Start != gap.End {
			continue
		}
		neighbor, err := s.reader.ReadSegment(ctx, segments[0].Camera, run.Epoch, sequence)
		if err != nil {
			return nil, err
		}
		frames := computeSignatures(neighbor)
		neighbor.Body.Release()
		if len(frames) == 0 {
			continue
		}
		edge.frame = frames[0]
		if edge.isStart {
			edge.frame = frames[len(frames)-1]
		}
		if err := s.locateEdge(ctx, segments, &edge); err != nil {
			return nil, err
		}
		edges = append(edges, edge)
	}
	return edges, nil
}

// findEpochSkew returns how much later the import times the frame at an edge of target's epoch, or zero. A skew
// above maxSessionSkew comes from congestion and changes with it, so a frame beyond target must have it too.
func findEpochSkew(edges []gapEdge, target gapEdge) time.Duration {
	for _, edge := range edges {
		skew := edge.position.Sub(edge.time)
		isConstant := skew.Abs() < maxSessionSkew || (skew-target.commonSkew).Abs() < maxSkewChange
		if edge.hasFrame && edge.epoch == target.epoch && isConstant {
			return skew
		}
	}
	return 0
}

// locateEdge sets the position of edge in the times of segments, if a common frame gives it.
func (s *Sender) locateEdge(ctx context.Context, segments []segment.Segment, edge *gapEdge) error {
	if edge.matchFrame(segments, 0) || hasBoundary(segments, edge.time) {
		return nil
	}
	common, err := s.findCommonFrames(ctx, segments, *edge)
	if len(common) == 0 {
		return err
	}
	innermost := common[0]
	if edge.isStart {
		innermost = common[len(common)-1]
	}
	edge.commonSkew = innermost.GetOffset()
	if !edge.matchFrame(segments, edge.commonSkew) {
		// Contiguous video that has a frame beyond the edge, but not edge.frame, has no frame of the gap.
		edge.position = edge.selectBoundary(findContiguousInterval(segments, innermost.SessionTime))
		edge.isLocated = edge.isStart == (edge.position > edge.time)
	}
	return nil
}

// matchFrame locates the edge if segments have its frame near that frame's time plus skew.
func (e *gapEdge) matchFrame(segments []segment.Segment, skew time.Duration) bool {
	match, found := locateFrame(segments, e.frame, skew)
	e.position, e.isLocated, e.hasFrame = e.selectBoundary(match), found, found
	return found
}

// findCommonFrames returns the frames of segments that the log has beyond edge. It omits unreadable
// segments of the log, which must not delay an import.
func (s *Sender) findCommonFrames(ctx context.Context, segments []segment.Segment,
	edge gapEdge) ([]framematch.CommonFrame, error) {
	bounds := clock.Interval{Start: segments[0].Start, End: segments[len(segments)-1].End}
	if !addMargin(bounds, framematch.MaxCommonOffset).Contains(edge.time) {
		return nil, nil
	}
	// The video on the gap's other side shows whether the picture changes, however short the run at edge is.
	window := addMargin(clock.Interval{Start: edge.time, End: edge.time}, framematch.MaxCommonOffset)
	if edge.isStart {
		window.Start = edge.time.Add(-framematch.SearchDuration)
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
	common := framematch.FindCommonFrames(slices.Concat(recorded...), computeSignatures(segments...))
	return slices.DeleteFunc(common, func(frame framematch.CommonFrame) bool {
		return edge.isStart != (frame.RecordedTime < edge.time)
	}), nil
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
	return slices.ContainsFunc(segments, func(source segment.Segment) bool {
		return source.Start == edge || source.End == edge
	})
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
