package motion

import (
	"image"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/knownbug"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

// countStripeEntries lets dark people walk in front of stripes of 30 pixels.
func countStripeEntries(stripeLuma float64, people ...image.Rectangle) int {
	return len(listEntries(cluster.DetectionOptions{}, 15, func(index int) mediatest.Scene {
		return mediatest.Scene{Light: func(point image.Point, _ float64) float64 {
			if index >= 3 && slices.ContainsFunc(people, point.Sub(image.Pt(10*index, 0)).In) {
				return 40
			} else if point.Y/30%2 == 0 {
				return stripeLuma
			}
			return 220
		}}
	}))
}

func TestPersonInFrontOfStripesAlertsOnce(t *testing.T) {
	t.Parallel()
	person := image.Rect(100, 190, 150, 340)
	require.Equal(t, 1, countStripeEntries(150, person))
	entryCount := countStripeEntries(40, person)
	require.Positive(t, entryCount)
	knownbug.ExpectFailure(t, "stripes-split-person", func(t knownbug.T) { require.Equal(t, 1, entryCount) })
}

func TestPeopleThatAStripeSeparatesAlertEach(t *testing.T) {
	t.Parallel()
	require.Equal(t, 2, countStripeEntries(40, image.Rect(100, 210, 112, 240), image.Rect(100, 270, 112, 300)), "upright")
	require.Equal(t, 2, countStripeEntries(150, image.Rect(100, 220, 160, 240), image.Rect(100, 270, 160, 290)), "of another color")
	entryCount := countStripeEntries(40, image.Rect(100, 190, 150, 340), image.Rect(200, 190, 250, 340))
	require.GreaterOrEqual(t, entryCount, 2, "side by side")
	knownbug.ExpectFailure(t, "stripes-split-person", func(t knownbug.T) { require.Equal(t, 2, entryCount) })
}

func TestHeadAboveAStripeRaisesNoSecondAlert(t *testing.T) {
	t.Parallel()
	countEntries := func(stripeLuma float64) int {
		return len(listEntries(cluster.DetectionOptions{}, 15, func(index int) mediatest.Scene {
			return mediatest.Scene{Light: func(point image.Point, _ float64) float64 {
				if index >= 3 && point.In(image.Rect(100, 200, 144, 330).Add(image.Pt(10*index, 0))) {
					return 40
				} else if point.Y >= 216 && point.Y < 236 {
					return stripeLuma
				}
				return 220
			}}
		}))
	}
	require.Equal(t, 1, countEntries(150))
	entryCount := countEntries(40)
	require.Positive(t, entryCount)
	knownbug.ExpectFailure(t, "stripes-split-person", func(t knownbug.T) { require.Equal(t, 1, entryCount) })
}
