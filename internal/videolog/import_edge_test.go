package videolog_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/videolog"
	"github.com/faircam/faircam/internal/videolog/segment"
)

// buildUniqueFrames returns the frames [first, end) with a GOP of 25 frames, in segments of at most 10.
// A frame's first NAL unit has its index, and its last one repeats in every GOP.
func buildUniqueFrames(first, end int, skew time.Duration) (segments []segment.Segment) {
	for ; first < end; first += 10 {
		source := buildFrames(first, min(first+10, end)-1, skew)
		frames, _ := segment.ParseFrames(source.Body.Bytes)
		var builder segment.Builder
		for index, frame := range frames {
			frame.Keyframe, frame.Data = (first+index)%25 == 0, media.AppendNALUnit(nil, []byte{1, byte(first + index)})
			frame.Data = media.AppendNALUnit(frame.Data, []byte{1, byte((first + index) % 25)})
			builder.AddFrame(frame)
		}
		segments = append(segments, builder.Finish(cameraID, source.Interval()))
	}
	return segments
}

func listFrameIndexes(segments ...segment.Segment) (indexes []int) {
	for _, source := range segments {
		frames, _ := segment.ParseFrames(source.Body.Bytes)
		for _, frame := range frames {
			indexes = append(indexes, int(frame.Data[5]))
		}
	}
	return indexes
}

// The log has the frames [0, 58) and [175, 250).
func TestImportRepeatsNoRecordedFrame(t *testing.T) {
	build := buildUniqueFrames
	for name, test := range map[string]struct{ offered, expected []segment.Segment }{
		"ends before the gap":    {offered: build(25, 51, 350*time.Millisecond)},
		"one cached keyframe":    {offered: build(50, 55, time.Second)},
		"predicted frames only":  {offered: build(30, 45, 2*time.Second)},
		"starts after the gap":   {offered: build(200, 220, -3*time.Second)},
		"equal last NAL unit":    {build(75, 125, -990*time.Millisecond), build(100, 125, 0)},
		"late by 3 s":            {build(50, 190, 3010*time.Millisecond), build(58, 175, 0)},
		"one keyframe in common": {build(160, 190, -900*time.Millisecond), build(160, 175, 0)},
		"lacks both edge frames": {
			slices.Concat(build(25, 40, 2*time.Second), build(100, 125, 0), build(200, 210, -2*time.Second)), build(100, 125, 0),
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 2, func(t *testing.T, c *testCluster) {
				before, after := build(0, 58, 0), build(175, 250, 0)
				expected := listFrameIndexes(slices.Concat(before, test.expected, after)...)
				capture := c.recordSegments(slices.Concat(before, after)...)
				if err := capture.Import(t.Context(), cameraID, test.offered); test.offered[len(test.offered)-1].End > toTime(10) {
					require.ErrorIs(t, err, videolog.ErrImportTooEarly)
				} else {
					require.NoError(t, err)
				}

				require.Equal(t, expected, readFrameIndexes(c))
			})
		})
	}
}

// One writer has recorded the frames [0, 10) and [25, 50). The import shares frames only with the first run.
func TestImportAppliesTheSkewOfOneEdgeToTheOther(t *testing.T) {
	for _, skew := range []time.Duration{-33 * time.Millisecond, 33 * time.Millisecond, 150 * time.Millisecond} {
		for end, expectedGapCount := range map[int]int{24: 1, 25: 0} {
			runCluster(t, 2, func(t *testing.T, c *testCluster) {
				capture := c.recordSegments(slices.Concat(buildUniqueFrames(0, 10, 0), buildUniqueFrames(25, 50, 0))...)
				require.NoError(t, capture.Import(t.Context(), cameraID, buildUniqueFrames(5, end, skew)))

				require.Equal(t, expectedGapCount, c.countGaps(c.listLog()), "skew %v, import ends before frame %d", skew, end)
			})
		}
	}
}

// A late writer has recorded the frames [0, 10) and [25, 100). The import lacks frame 25, but has frames after it.
func TestImportAppliesALargeSkewThatIsEqualOnBothSidesOfAGap(t *testing.T) {
	const writerSkew = 490 * time.Millisecond
	for end, expectedGapCount := range map[int]int{24: 1, 25: 0} {
		runCluster(t, 2, func(t *testing.T, c *testCluster) {
			capture := c.recordSegments(slices.Concat(buildUniqueFrames(0, 10, writerSkew),
				buildUniqueFrames(25, 100, writerSkew))...)
			require.NoError(t,
				capture.Import(t.Context(), cameraID, slices.Concat(buildUniqueFrames(0, end, 0), buildUniqueFrames(50, 60, 0))))
			require.Equal(t, expectedGapCount, c.countGaps(c.listLog()), "import ends before frame %d", end)
			require.Equal(t, listFrameIndexes(slices.Concat(buildUniqueFrames(0, end, 0), buildUniqueFrames(25, 100, 0))...),
				readFrameIndexes(c))
		})
	}
}

func TestImportEndsAtTheOnlyKeyframeOfALateSuccessor(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		capture := c.recordSegments(slices.Concat(buildUniqueFrames(0, 44, 0),
			buildUniqueFrames(50, 51, 1180*time.Millisecond))...)
		require.NoError(t, capture.Import(t.Context(), cameraID, buildUniqueFrames(44, 72, 0)))
		require.Equal(t, listFrameIndexes(buildUniqueFrames(0, 51, 0)...), readFrameIndexes(c))
	})
}

func readFrameIndexes(c *testCluster) (indexes []int) {
	for _, frame := range c.readFrames(c.listLog()) {
		indexes = append(indexes, int(frame.Data[5]))
	}
	return indexes
}
