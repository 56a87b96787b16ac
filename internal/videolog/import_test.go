package videolog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/testutil/videologtest"
	"github.com/faircam/faircam/internal/videolog"
	"github.com/faircam/faircam/internal/videolog/segment"
)

func buildSeconds(first, last int) (segments []segment.Segment) {
	for second := first; second <= last; second++ {
		segments = append(segments, buildSecond(cameraID, second, 40_000))
	}
	return segments
}

func TestImportFillsOnlyFinalGaps(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		writer := c.startCapture(videolog.SenderConfig{}).recordSeconds(0, 3)
		importer := c.startCapture(videolog.SenderConfig{})
		require.ErrorIs(t, importer.Import(t.Context(), cameraID, buildSeconds(0, 5)), videolog.ErrImportTooEarly)
		c.requireSeconds(0, 1, 2, 3)

		appendSeconds(t, writer, 5, 6)
		for range 2 {
			require.NoError(t, importer.Import(t.Context(), cameraID, buildSeconds(0, 5)))
			c.requireSeconds(0, 1, 2, 3, 4, 5, 6)
		}
		camera, _ := c.GetCamera(cameraID)
		require.Len(t, camera.Epochs, 3, "an import without a gap opens no epoch")
		require.NoError(t, importer.Import(t.Context(), "expired-camera", buildSeconds(0, 0)))
	})
}

func TestConcurrentImportsStoreEachFrameOnce(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.startCapture(videolog.SenderConfig{}).recordSeconds(0, 4)
		var group errgroup.Group
		for _, importer := range []*captureNode{
			c.startCapture(videolog.SenderConfig{}), c.startCapture(videolog.SenderConfig{}),
		} {
			group.Go(func() (err error) {
				for range 20 {
					if err = importer.Import(t.Context(), cameraID, buildSeconds(1, 3)); err == nil {
						break
					}
					time.Sleep(200 * time.Millisecond)
				}
				return err
			})
		}
		require.NoError(t, group.Wait())
		c.requireSeconds(0, 1, 2, 3, 4)
	})
}

// buildFrames returns the frames first to last of a 25 fps camera, as a session with skew times them.
func buildFrames(first, last int, skew time.Duration) segment.Segment {
	getTime := func(index int) clock.Time { return toTime(0).Add(time.Duration(index)*40*time.Millisecond + skew) }
	var builder segment.Builder
	for index := first; index <= last; index++ {
		builder.AddFrame(media.Frame{
			Time: getTime(index), Keyframe: index%250 == 0, Parameters: &media.Parameters{},
			Data: media.AppendNALUnit(nil, []byte{byte(index)}),
		})
	}
	return builder.Finish(cameraID, clock.Interval{Start: getTime(first), End: getTime(last + 1)})
}

func TestImportSplicesSessionsWithDifferentTimes(t *testing.T) {
	for variant := range 4 {
		// The imported frames either overlap the log on both sides or are only adjacent to it.
		skew, overlap := []time.Duration{-7 * time.Millisecond, 7 * time.Millisecond}[variant%2], 5*(variant/2)
		runCluster(t, 2, func(t *testing.T, c *testCluster) {
			capture := c.recordSegments(buildFrames(0, 9, 0), buildFrames(20, 39, 0))
			require.NoError(t, capture.Import(t.Context(), cameraID, []segment.Segment{
				buildFrames(10-overlap, 14, skew), buildFrames(15, 19+overlap, skew),
			}))

			log := c.listLog()
			require.Equal(t, toTime(0), log[0].Start)
			require.Zero(t, c.countGaps(log))
			frames := c.readFrames(log)
			for index, frame := range frames {
				require.EqualValues(t, index, frame.Data[len(frame.Data)-1])
			}
			require.Len(t, frames, 40)
		})
	}
}

func TestImportMatchedLeavesAnAmbiguousGapToAnOverlappingImport(t *testing.T) {
	// By their times, the first leaves a gap without a missing frame, and the second hides the missing frame 19.
	for _, adjacent := range []segment.Segment{
		buildFrames(5, 19, -33*time.Millisecond), buildFrames(5, 18, 33*time.Millisecond),
	} {
		runCluster(t, 2, func(t *testing.T, c *testCluster) {
			capture := c.recordSegments(buildFrames(0, 9, 0), buildFrames(20, 39, 0))
			require.ErrorIs(t, capture.ImportMatched(t.Context(), cameraID, []segment.Segment{adjacent}),
				videolog.ErrImportUnmatched)
			require.NoError(t,
				capture.ImportMatched(t.Context(), cameraID, []segment.Segment{buildFrames(5, 24, 50*time.Millisecond)}))
			require.NoError(t, capture.ImportMatched(t.Context(), cameraID, []segment.Segment{adjacent}))

			log := c.listLog()
			require.Len(t, log, 3)
			require.Equal(t, buildFrames(10, 19, 0).Interval(), log[1].Interval())
		})
	}
}

func TestImportStoresRepeatedSegmentsOnce(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		capture := c.startCapture(videolog.SenderConfig{})
		capture.recordSeconds(0, 4)
		require.NoError(t, capture.Import(t.Context(), cameraID, append(buildSeconds(1, 2), buildSeconds(2, 3)...)))
		c.requireSeconds(0, 1, 2, 3, 4)
	})
}

func TestImportAbortsOnlyTheImportOfANodeWithLowerPrecedence(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		standby, other := c.startCapture(videolog.SenderConfig{}), c.startCapture(videolog.SenderConfig{})
		other.recordSeconds(0, 2)
		c.mutex.Lock()
		camera, _ := videologtest.AppendEpoch(c.cameras[cameraID], cluster.Epoch{
			Import: true, Owner: "capture-9", OpenedAt: other.env.Clock.Now(),
		})
		camera.Standby = standby.env.Config.Name
		c.cameras[cameraID] = camera
		c.mutex.Unlock()
		require.ErrorIs(t, other.Import(t.Context(), cameraID, buildSeconds(1, 1)), videolog.ErrImportInProgress)
		require.NoError(t, standby.Import(t.Context(), cameraID, buildSeconds(1, 1)))
		c.requireSeconds(0, 1, 2)
	})
}

func TestImportOfASeparateEncodingStartsAtAKeyframe(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		capture := c.startCapture(videolog.SenderConfig{})
		capture.recordSeconds(8, 11)
		require.NoError(t, capture.Import(t.Context(), cameraID, []segment.Segment{buildFrames(175, 274, 0)}))
		list, err := c.reader.ListSegments(t.Context(), cameraID, toInterval(9, 11), 0)
		require.NoError(t, err)
		require.Len(t, list.Segments, 1)
		require.Equal(t, toInterval(10, 11), list.Segments[0].Interval())
	})
}

func TestAnnouncedImportIsListedWithAnOutdatedView(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		var announced []clock.Interval
		capture := c.startCapture(videolog.SenderConfig{OnImport: func(header segment.Header, machines []string) {
			camera, _ := c.GetCamera(cameraID)
			if epoch, _ := camera.GetEpoch(header.Epoch); epoch.Seal != nil && len(machines) >= 2 {
				announced = append(announced, header.Interval())
			}
		}})
		capture.recordSeconds(0, 2, 4)
		view := c.disconnectReader()
		c.requireMissing(toInterval(0, 5))
		require.NoError(t, capture.Import(t.Context(), cameraID, buildSeconds(1, 1)))
		require.Equal(t, []clock.Interval{toInterval(1, 2)}, announced)

		c.requireMissing(toInterval(0, 5), videolog.MissingRange{Interval: toInterval(1, 2), Cause: cluster.CauseUnavailable})
		view.isControlDown = false
		c.requireMissing(toInterval(0, 5))
		c.requireSeconds(0, 1, 2, 4)
		page, err := c.reader.ListSegments(t.Context(), cameraID, toInterval(0, 5), 2)
		require.NoError(t, err)
		require.Equal(t, toInterval(1, 2), page.Segments[1].Interval())
		coverage, err := c.reader.ListRuns(t.Context(), cameraID, toInterval(1, 2))
		require.NoError(t, err)
		require.Len(t, coverage.Runs, 1)
	})
}
