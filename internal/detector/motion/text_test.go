package motion

import (
	"fmt"
	"image"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/testutil/knownbug"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

func TestDistantWalkerAtTheTopIsFoundWithoutZones(t *testing.T) {
	var analyzer Analyzer
	detectionCount := 0
	for index := range 6 {
		scene := mediatest.Scene{Objects: []image.Rectangle{image.Rect(8*index-6, 20, 8*index, 36)}}
		detectionCount += len(analyzer.Analyze(scene.Render(nil), &cluster.CameraSpec{}, isArmed))
	}
	require.Positive(t, detectionCount)
}

// drawClock returns the strokes of six digits of 10x16 pixels, each with an arbitrary shape for each value.
func drawClock(seconds int) (strokes []image.Rectangle) {
	for index, digit := range fmt.Sprintf("%02d%02d%02d", seconds/3600, seconds/60%60, seconds%60) {
		shape := rand.New(rand.NewPCG(uint64(digit), 0)).Perm(8)
		for _, part := range shape[:5] {
			strokes = append(strokes, image.Rect(0, 0, 5, 4).Add(image.Pt(500+14*index+5*(part%2), 12+4*(part/2))))
		}
	}
	return strokes
}

func TestWalkerInTheMarginIsFoundAndClockIsNot(t *testing.T) {
	const startIndex, stepCount = 20, 10
	for name, test := range map[string]struct {
		first image.Rectangle
		step  image.Point
	}{
		"slow":     {image.Rect(100, 20, 108, 38), image.Pt(3, 0)},
		"mirrored": {image.Rect(400, 14, 410, 38), image.Pt(-5, 0)},
		"at 1 fps": {image.Rect(20, 330, 28, 350), image.Pt(30, 0)},
		"downward": {image.Rect(300, 2, 308, 20), image.Pt(0, 2)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var analyzer Analyzer
			for index := range startIndex + 2*stepCount {
				scene := mediatest.Scene{Objects: drawClock(3590 + index)}
				if index >= startIndex {
					scene.Objects = append(scene.Objects, test.first.Add(test.step.Mul(min(index-startIndex, stepCount))))
				}
				detections := analyzer.Analyze(scene.Render(nil), &cluster.CameraSpec{}, isArmed)
				if index < startIndex {
					require.Empty(t, detections, "picture %d", index)
				} else if index >= startIndex+stepCount {
					require.Len(t, detections, 1, "picture %d", index)
				}
			}
		})
	}
}

// drawTicker returns two words and a letter between them, which scroll to the left.
func drawTicker(index int) (parts []image.Rectangle) {
	for _, part := range []image.Rectangle{image.Rect(0, 334, 80, 348), image.Rect(100, 334, 110, 348), image.Rect(130, 334, 200, 348)} {
		parts = append(parts, part.Add(image.Pt(640-8*index, 0)))
	}
	return parts
}

func TestScrollingWordsAreTextAndWalkerInOtherRowsIsNot(t *testing.T) {
	t.Parallel()
	const startIndex, stepCount = 40, 10
	for _, walker := range []image.Rectangle{image.Rect(100, 20, 108, 38), image.Rect(20, 320, 28, 342)} {
		var analyzer Analyzer
		for index := range startIndex + 2*stepCount {
			scene := mediatest.Scene{Objects: drawTicker(index)}
			if index >= startIndex {
				scene.Objects = append(scene.Objects, walker.Add(image.Pt(4*(index-startIndex), 0)))
			}
			detections := analyzer.Analyze(scene.Render(nil), &cluster.CameraSpec{}, isArmed)
			if index < startIndex {
				require.Empty(t, detections, "picture %d", index)
			} else if index >= startIndex+stepCount {
				require.Len(t, detections, 1, "picture %d", index)
			}
		}
	}
}

func TestScrollingPartsOfWordsAreTextAndPeopleInSingleFileAreNot(t *testing.T) {
	t.Parallel()
	for width, expectedCount := range map[int]int{22: 0, 6: 5} {
		var analyzer Analyzer
		var detections []detector.Detection
		for index := range 40 {
			var scene mediatest.Scene
			for part := range 5 {
				scene.Objects = append(scene.Objects, image.Rect(0, 334, width, 350).Add(image.Pt(640+40*part-6*index, 0)))
			}
			detections = analyzer.Analyze(scene.Render(nil), &cluster.CameraSpec{}, isArmed)
		}
		require.Len(t, detections, expectedCount, "width %d", width)
	}
}

func TestNarrowDigitThatStaysBesideOthersIsText(t *testing.T) {
	t.Parallel()
	var analyzer Analyzer
	for index := range 20 {
		scene := mediatest.Scene{Objects: append(drawClock(123456), image.Rect(586, 12, 586+6*min(index, 1), 28))}
		require.Empty(t, analyzer.Analyze(scene.Render(nil), &cluster.CameraSpec{}, isArmed), "picture %d", index)
	}
}

func TestStillPersonOfAnotherColorBesideTextIsFound(t *testing.T) {
	t.Parallel()
	var analyzer Analyzer
	var detections []detector.Detection
	for index := range 15 {
		scene := mediatest.Scene{Objects: drawClock(123456), Light: func(point image.Point, luma float64) float64 {
			if index >= 5 && point.In(image.Rect(486, 10, 494, 28)) {
				return 235
			}
			return luma
		}}
		detections = analyzer.Analyze(scene.Render(nil), &cluster.CameraSpec{}, isArmed)
	}
	require.Len(t, detections, 1)
	require.InDelta(t, 486, 640*detections[0].Box[0], 2)
}

// detectWalkerInTicker returns the last detections of a walker who follows the words of drawTicker at their speed.
func detectWalkerInTicker(width int) (detections []detector.Detection) {
	var analyzer Analyzer
	for index := range 60 {
		walker := image.Rect(260, 334, 260+width, 348).Add(image.Pt(640-8*index, 0))
		detections = analyzer.Analyze(mediatest.Scene{Objects: append(drawTicker(index), walker)}.Render(nil), &cluster.CameraSpec{}, isArmed)
	}
	return detections
}

func TestWalkerWithTheSpeedOfScrollingTextIsFound(t *testing.T) {
	t.Parallel()
	requireWalker := func(t require.TestingT, detections []detector.Detection) {
		require.Len(t, detections, 1)
		require.InDelta(t, 428, 640*detections[0].Box[0], 2)
	}
	requireWalker(t, detectWalkerInTicker(8))
	detections := detectWalkerInTicker(6)
	knownbug.ExpectFailure(t, "distant-person-taken-for-text", func(t knownbug.T) { requireWalker(t, detections) })
}

func TestIconOrBoldDigitInTheMarginIsNoObject(t *testing.T) {
	t.Parallel()
	for _, shape := range []image.Rectangle{image.Rect(126, 26, 150, 38), image.Rect(130, 22, 136, 38)} {
		var analyzer Analyzer
		var detections []detector.Detection
		for index := range 15 {
			scene := mediatest.Scene{Light: func(point image.Point, luma float64) float64 {
				if index >= 5 && point.In(shape) {
					return 235
				}
				return luma
			}}
			detections = analyzer.Analyze(scene.Render(nil), &cluster.CameraSpec{}, isArmed)
		}
		knownbug.ExpectFailure(t, "distant-person-taken-for-text", func(t knownbug.T) { require.Empty(t, detections) })
	}
}
