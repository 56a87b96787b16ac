package motion

import (
	"fmt"
	"image"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

func TestObjectHidesNoWalker(t *testing.T) {
	const entryIndex = 20
	isPlank := func(p image.Point) bool { return p.X > 100 && p.X < 500 && getMagnitude(p.Y-p.X/2-20) < 9 }
	isInside := func(bounds image.Rectangle) func(image.Point) bool {
		return func(p image.Point) bool { return p.In(bounds) }
	}
	// The object appears in picture objectIndex. The walker appears in walkerIndex, and stops at (150,142)-(174,202).
	for name, test := range map[string]struct {
		isObject                 func(image.Point) bool
		objectIndex, walkerIndex int
	}{
		"beside a plank":     {isPlank, 1, 0},
		"beside a new plank": {isPlank, 15, 0},
		"across a plank":     {func(p image.Point) bool { return isPlank(p.Sub(image.Pt(0, 70))) }, 1, 0},
		"before a train": {func(p image.Point) bool {
			return p.X > 60 && p.Y > 90+p.X/4 && p.Y < 110+p.X/3
		}, 1, 0},
		"before a cabinet":  {isInside(image.Rect(120, 130, 220, 330)), 1, 0},
		"out of a cabinet":  {isInside(image.Rect(120, 130, 220, 330)), 1, entryIndex},
		"before a post":     {isInside(image.Rect(146, 150, 170, 230)), 1, 0},
		"onto a newspaper":  {isInside(image.Rect(154, 176, 170, 186)), 1, 0},
		"onto a bag":        {isInside(image.Rect(148, 160, 178, 204)), 1, 0},
		"appears on litter": {isInside(image.Rect(154, 176, 170, 186)), 1, entryIndex},
	} {
		for _, isMirrored := range []bool{false, true} {
			t.Run(fmt.Sprint(name, isMirrored), func(t *testing.T) {
				t.Parallel()
				mirrorX := func(x int) int {
					if isMirrored {
						return 639 - x
					}
					return x
				}
				entries := listEntries(cluster.DetectionOptions{}, entryIndex+5, func(index int) mediatest.Scene {
					walker := getWalker(min(index, entryIndex+2), entryIndex, 150, personSize)
					return mediatest.Scene{Light: func(point image.Point, luma float64) float64 {
						switch point.X = mirrorX(point.X); {
						case index >= test.walkerIndex && point.In(walker):
							return 40
						case index >= test.objectIndex && test.isObject(point):
							return 232
						}
						return luma * 0.8
					}}
				})
				require.Len(t, entries, 2)
				requireEntry(t, entries[1], entryIndex, mirrorX(162))
			})
		}
	}
}

func TestPersonWhoWaitsAndWalksOnAlertsOnce(t *testing.T) {
	for _, width := range []int{24, 60} {
		for _, step := range []image.Point{{3, 0}, {-8, 0}, {14, 0}, {0, 8}, {-4, -4}} {
			t.Run(fmt.Sprint(width, step), func(t *testing.T) {
				t.Parallel()
				require.Len(t, listEntries(cluster.DetectionOptions{}, 26, func(index int) (scene mediatest.Scene) {
					if index > 0 {
						scene.Objects = []image.Rectangle{image.Rect(300, 280-3*width, 300+width, 280).Add(step.Mul(max(index-14, 0)))}
					}
					return scene
				}), 1)
			})
		}
	}
}

func TestStandingPersonWhoMovesAnArmAlertsOnce(t *testing.T) {
	t.Parallel()
	require.Len(t, listEntries(cluster.DetectionOptions{}, 24, func(index int) mediatest.Scene {
		return mediatest.Scene{Light: func(point image.Point, luma float64) float64 {
			switch {
			case index >= 16 && point.In(image.Rect(320, 200, 334, 236)):
				return 200
			case index > 0 && point.In(image.Rect(300, 150, 360, 320)):
				return 30
			}
			return luma * 0.7
		}}
	}), 1)
}
