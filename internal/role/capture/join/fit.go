// Package join decides which frames of a session belong in a gap of a camera's log, and whether they are contiguous
// with the video on either side. It is pure, and serves takeovers, reconnections and imports alike.
//
// An edge of a gap is joined only with a proof, of which there are three:
//
//   - The node's own records show that the stored frame at the edge is a frame of the same session.
//   - The log and the session have an equal keyframe whose time bounds overlap. It must not repeat within the
//     combined width of those bounds, and one of the two must have that much contiguous video to show it.
//   - The time bounds leave no room for a frame between the edge and a keyframe, at the frame rate on both sides.
//     With the usual time error, that needs at most about 8 frames/s.
//
// Without a proof, the frames start at a keyframe that the log cannot have, end before the first one that it may
// have, and stay MinGap away from the edge. So a frame is never stored twice and never missing without a gap.
package join

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/bitstream"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Frame describes a frame that was captured between Earliest and Latest, inclusive.
type Frame struct {
	Earliest, Latest clock.Time
	// KeyframeHash identifies the content of a keyframe. It is zero for any other frame.
	KeyframeHash uint64
	// PresentationOffset is that of media.Frame.
	PresentationOffset time.Duration
}

// DescribeFrame returns the Frame of a frame that was captured at its Time or up to timeError earlier.
func DescribeFrame(frame media.Frame, timeError time.Duration) Frame {
	described := Frame{
		Earliest: frame.Time.Add(-timeError), Latest: frame.Time, PresentationOffset: frame.PresentationOffset,
	}
	if !frame.Keyframe {
		return described
	}
	size, checksum := uint64(1), uint32(0)
	for nalUnit := range media.NALUnits(frame.Data) {
		switch bitstream.GetKind(frame.Parameters.Codec, nalUnit[0]) {
		case bitstream.KindVPS, bitstream.KindSPS, bitstream.KindPPS, bitstream.KindDelimiter:
			// A camera may add these to the first frame of a session.
		default:
			size, checksum = size+uint64(len(nalUnit)), crc32.Update(checksum, castagnoliTable, nalUnit)
		}
	}
	described.KeyframeHash = size<<32 | uint64(checksum)
	return described
}

// DescribeStoredFrame is DescribeFrame for Gap.Left and Gap.Right, whose keyframes serve only as proof. It also hashes
// an inter frame with an SPS, which another session may have taken for the start of a cycle of intra refresh.
func DescribeStoredFrame(frame media.Frame, timeError time.Duration) Frame {
	for nalUnit := range media.NALUnits(frame.Data) {
		frame.Keyframe = frame.Keyframe || bitstream.GetKind(frame.Parameters.Codec, nalUnit[0]) == bitstream.KindSPS
	}
	return DescribeFrame(frame, timeError)
}

func (f Frame) isKeyframe() bool { return f.KeyframeHash != 0 }

func (f Frame) getTimeError() time.Duration { return f.Latest.Sub(f.Earliest) }

// mayCoincide also compares the presentation times, because a session's first decode times are estimates.
func (f Frame) mayCoincide(other Frame) bool {
	overlapsAt := func(shift time.Duration) bool {
		return f.Earliest.Add(shift) <= other.Latest && other.Earliest <= f.Latest.Add(shift)
	}
	return overlapsAt(0) || overlapsAt(f.PresentationOffset-other.PresentationOffset)
}

// getCombinedWidth returns the largest possible distance between the capture times of f and other.
func (f Frame) getCombinedWidth(other Frame) time.Duration {
	return max(f.Latest.Sub(other.Earliest), other.Latest.Sub(f.Earliest))
}

func (f Frame) mayBeSameKeyframe(other Frame) bool {
	return f.isKeyframe() && f.KeyframeHash == other.KeyframeHash && f.mayCoincide(other)
}

// Gap is an interval in which the log has no video. Its End is clock.MaxTime at the end of the log.
type Gap struct {
	clock.Interval
	// Left and Right are contiguous stored frames that end and start at the gap. Each is empty if it is unreadable
	// or absent.
	Left, Right []Frame
	// Next is the keyframe that followed the stored video in its writer's session, if that writer has reported one. Segments end at
	// keyframes, so it is often the only frame that a successor has in common with that session.
	Next Frame
	// IsRightDeleted is true if the gap ends at stored video that has been evicted, has expired or is lost.
	IsRightDeleted bool

	// followsStep is set by RemoveClockSteps if the run cannot be contiguous with Left.
	followsStep bool
}

// Run is contiguous video of one session.
type Run struct {
	Frames []Frame
	End    clock.Time // of the last frame
	// Only Frames[First:Limit] can be written. The others serve as proof.
	First, Limit int
	// OwnStart is the index of the frame that follows the gap's left neighbor, and OwnEnd that of its right neighbor,
	// if those are frames of the same session. A negative index lies in an earlier run, and one above
	// len(Frames) in a later run.
	OwnStart, OwnEnd KnownIndex
}

// GetEnd returns the end of Frames[:count].
func (r Run) GetEnd(count int) clock.Time {
	if count == len(r.Frames) {
		return r.End
	}
	return r.Frames[count].Latest
}

// KnownIndex is an optional index.
type KnownIndex struct {
	Index   int
	IsKnown bool
}

// Placement says that Run.Frames[From:To] belong in a gap.
type Placement struct {
	From, To                   int
	IsStartProved, IsEndProved bool
}

// IsEmpty reports whether no frame belongs in the gap.
func (p Placement) IsEmpty() bool { return p.From >= p.To }

// Fit returns the frames of run that belong in gap.
func Fit(gap Gap, run Run) Placement {
	isNew := func(keyframe Frame) bool {
		return !slices.ContainsFunc(gap.Left, keyframe.mayBeSameKeyframe) &&
			!slices.ContainsFunc(gap.Right, keyframe.mayBeSameKeyframe)
	}
	placement := Placement{From: run.First, To: run.Limit}
	start := run.OwnStart
	if !start.IsKnown {
		known := gap.Left
		if gap.Next.isKeyframe() {
			known = append(slices.Clip(known), gap.Next)
		}
		start = alignFrames(known, run.Frames, slices.Backward(known))
		start.Index += len(gap.Left)
	}
	if !start.IsKnown {
		start = run.findAdjacentStart(gap.Left)
	}
	if start.IsKnown {
		placement.From = max(start.Index, run.First)
		placement.IsStartProved = start.Index >= run.First && !gap.followsStep
	}
	for ; !placement.IsStartProved && placement.From < run.Limit; placement.From++ {
		if first := run.Frames[placement.From]; first.isKeyframe() &&
			(start.IsKnown || gap.isAfterLeft(first) && isNew(first)) {
			break
		}
	}
	if gap.End == clock.MaxTime || placement.IsEmpty() {
		return placement
	}

	end := run.OwnEnd
	if !end.IsKnown {
		end = alignFrames(gap.Right, run.Frames, slices.All(gap.Right))
	}
	if end.IsKnown {
		placement.To = min(end.Index, run.Limit)
		placement.IsEndProved = end.Index <= run.Limit && end.Index < len(run.Frames)
		return placement
	}
	if end = run.findAdjacentEnd(gap.Right); end.IsKnown {
		placement.To, placement.IsEndProved = min(end.Index, run.Limit), end.Index <= run.Limit
		return placement
	}
	limit := run.Limit
	if gap.IsRightDeleted && len(gap.Right) == 0 {
		limit = min(limit, run.findKeyframeAt(gap.End))
	}
	for placement.To = placement.From; placement.To < limit; placement.To++ {
		next := run.Frames[placement.To]
		// The frames from placement.From on follow gap.Left, even if they equal its keyframes.
		if next.Latest >= gap.End.Add(-2*MinGap) ||
			next.isKeyframe() && (!gap.isBeforeRight(next) || slices.ContainsFunc(gap.Right, next.mayBeSameKeyframe)) {
			break
		}
	}
	return placement
}

// findKeyframeAt returns the index of the keyframe that another session has dated t, or len(r.Frames). That is the last
// one that may precede t, if r reaches beyond t or the two dates are within r's time error.
func (r Run) findKeyframeAt(t clock.Time) int {
	for index, frame := range slices.Backward(r.Frames) {
		if frame.isKeyframe() && frame.Earliest <= t {
			if r.Frames[len(r.Frames)-1].Earliest > t || frame.Latest.Add(frame.getTimeError()) >= t {
				return index
			}
			break
		}
	}
	return len(r.Frames)
}

// alignFrames returns the index in run of stored[0]. It tries the keyframes of stored in the order of candidates.
func alignFrames(stored, run []Frame, candidates func(yield func(int, Frame) bool)) KnownIndex {
	for storedIndex, keyframe := range candidates {
		if !keyframe.isKeyframe() {
			continue
		}
		for runIndex, other := range run {
			if !keyframe.mayBeSameKeyframe(other) {
				continue
			}
			width := keyframe.getCombinedWidth(other)
			if isUnique(stored, storedIndex, width) || isUnique(run, runIndex, width) {
				return KnownIndex{Index: runIndex - storedIndex, IsKnown: true}
			}
		}
	}
	return KnownIndex{}
}

// isUnique reports whether frames show that the keyframe frames[index] does not repeat within width of itself.
func isUnique(frames []Frame, index int, width time.Duration) bool {
	keyframe := frames[index]
	widened := keyframe
	widened.Earliest, widened.Latest = keyframe.Earliest.Add(-width), keyframe.Latest.Add(width)
	return (frames[0].Latest <= widened.Earliest || frames[len(frames)-1].Earliest >= widened.Latest) &&
		!slices.ContainsFunc(frames[:index], widened.mayBeSameKeyframe) &&
		!slices.ContainsFunc(frames[index+1:], widened.mayBeSameKeyframe)
}

// isAfterLeft reports whether a keyframe that g.Left lacks follows it: certainly, or possibly while g.Left reaches
// back past its lower bound, so that it cannot belong before g.Left either.
func (g Gap) isAfterLeft(keyframe Frame) bool {
	if len(g.Left) == 0 {
		return keyframe.Earliest >= g.Start
	}
	first, last := g.Left[0], g.Left[len(g.Left)-1]
	return keyframe.Earliest > last.Latest || keyframe.Latest > last.Earliest && first.Latest <= keyframe.Earliest
}

// isBeforeRight mirrors isAfterLeft for a keyframe whose upper bound is before g.End.
func (g Gap) isBeforeRight(keyframe Frame) bool {
	return len(g.Right) == 0 || keyframe.Latest < g.Right[0].Earliest ||
		keyframe.Latest <= g.Right[len(g.Right)-1].Earliest
}

// MayProveLater reports whether r has a keyframe in common with stored, and is still too short to show that it does
// not repeat.
func (r Run) MayProveLater(stored []Frame) bool {
	last := r.Frames[len(r.Frames)-1]
	return slices.ContainsFunc(stored, func(keyframe Frame) bool {
		return keyframe.isKeyframe() && slices.ContainsFunc(r.Frames[:r.Limit], func(run Frame) bool {
			return keyframe.mayBeSameKeyframe(run) && last.Earliest < run.Latest.Add(keyframe.getCombinedWidth(run))
		})
	})
}

// NeedsEarlierFrames reports whether stored frames before left, which is not empty, could change Fit's result.
func (r Run) NeedsEarlierFrames(left []Frame) bool {
	last := left[len(left)-1]
	if r.Frames[len(r.Frames)-1].Latest < last.Earliest {
		return false
	}
	var anchor Frame // the last keyframe that is certainly before the gap, or else the first one
	for _, frame := range r.Frames {
		if frame.isKeyframe() && (!anchor.isKeyframe() || frame.Latest <= last.Earliest) {
			anchor = frame
		}
	}
	if !anchor.isKeyframe() || anchor.Earliest > last.Latest {
		return false
	}
	width := anchor.getTimeError() + max(last.getTimeError(), left[0].getTimeError())
	return left[0].Latest > anchor.Latest.Add(-2*width)
}

// NeedsLaterFrames reports whether stored frames after right, which is not empty, could change Fit's result.
func (r Run) NeedsLaterFrames(right []Frame) bool {
	first, last := right[0], right[len(right)-1]
	if r.Frames[len(r.Frames)-1].Latest < first.Earliest {
		return false
	}
	var width time.Duration
	for _, frame := range r.Frames {
		if frame.mayBeSameKeyframe(first) {
			width = max(width, frame.getTimeError()+first.getTimeError())
		}
	}
	return last.Earliest < first.Latest.Add(width)
}
