package replication

import (
	"time"

	"github.com/faircam/faircam/internal/clock"
	"github.com/faircam/faircam/internal/framematch"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/segment"
)

// findSkew returns how much later segments time the recorded frames, or zero without a common sequence.
func findSkew(segments []segment.Segment, recorded []media.Frame) (skew time.Duration) {
	if !hasDistinctKeyframes(segments) {
		return 0
	}
	window := addMargin(clock.Interval{Start: recorded[0].Time, End: recorded[len(recorded)-1].Time}, framematch.MaxSessionOffset)
	signatures, isFound := framematch.ComputeSignatures(recorded), false
	for _, source := range segments {
		if !source.Interval().Overlaps(window) {
			continue
		}
		frames, _ := segment.ParseFrames(source.Body.Bytes) // appendParts reports an invalid body
		offset, found := framematch.FindSessionOffset(signatures, framematch.ComputeSignatures(frames))
		if found && (!isFound || offset.Abs() < skew.Abs()) {
			skew, isFound = offset, true
		}
	}
	return skew
}

// hasDistinctKeyframes reports whether segments have two or more keyframes that all differ. Otherwise the
// picture may be constant, and its GOPs would match at a wrong offset.
func hasDistinctKeyframes(segments []segment.Segment) bool {
	checksums, keyframeCount := map[uint32]bool{}, 0
	for _, source := range segments {
		frames, _ := segment.ParseFrames(source.Body.Bytes) // appendParts reports an invalid body
		for _, frame := range frames {
			if frame.Keyframe {
				checksums[segment.ComputeChecksum(frame.Data)] = true
				keyframeCount++
			}
		}
	}
	return keyframeCount >= 2 && len(checksums) == keyframeCount
}
