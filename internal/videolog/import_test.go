package videolog_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/testutil/videologtest"
	"github.com/faircam/faircam/internal/videolog"
)

func buildSeconds(first, last int) (segments []segment.Segment) {
	for second := first; second <= last; second++ {
		segments = append(segments, buildSecond(cameraID, second, 40_000))
	}
	return segments
}

// Import stores those of segments that lie in a gap, as a capture node does after it has fitted them.
func (n *captureNode) Import(ctx context.Context, id string, segments []segment.Segment) error {
	listing, err := n.FetchGaps(ctx, id, allTime, segments[len(segments)-1].End)
	if err != nil {
		return err
	}
	epoch, err := n.OpenImport(ctx, listing.Camera)
	if err != nil {
		return err
	}
	defer epoch.Abandon()
	if listing, err = n.FetchGaps(ctx, id, allTime, segments[len(segments)-1].End); err != nil {
		return err
	}
	for _, s := range segments {
		if slices.ContainsFunc(listing.Gaps, s.Interval().Overlaps) {
			if err := epoch.Append(ctx, s); err != nil {
				return err
			}
		}
	}
	_, err = epoch.Commit(ctx)
	return err
}

func TestImportFillsOnlyFinalGaps(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		writer := c.startCapture(videolog.SenderConfig{}).recordSeconds(0, 3)
		importer := c.startCapture(videolog.SenderConfig{})
		require.NoError(t, importer.Import(t.Context(), cameraID, buildSeconds(0, 5)))
		c.requireSeconds(0, 1, 2, 3)

		appendSeconds(t, writer, 5, 6)
		for range 2 {
			require.NoError(t, importer.Import(t.Context(), cameraID, buildSeconds(0, 5)))
			c.requireSeconds(0, 1, 2, 3, 4, 5, 6)
		}
	})
}

func TestImportFillsAHeldGapBetweenExpiredSegments(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		capture := c.startCapture(videolog.SenderConfig{})
		capture.recordSeconds(0, 1, 5, 6, 7)
		for _, record := range c.records {
			record.ExpireSegments(toTime(7))
		}
		listStarts := func() (starts []clock.Time) {
			require.NoError(t, capture.Import(t.Context(), cameraID, buildSeconds(2, 4)))
			list, err := c.reader.ListSegments(t.Context(), cameraID, allTime, 0)
			require.NoError(t, err)
			for _, info := range list.Segments {
				starts = append(starts, info.Start)
			}
			return starts
		}
		require.Equal(t, []clock.Time{toTime(7)}, listStarts())

		c.updateCamera(func(camera *cluster.Camera) { camera.Holds = []cluster.Hold{{Interval: toInterval(3, 4)}} })
		for range 2 {
			require.Equal(t, []clock.Time{toTime(2), toTime(3), toTime(4), toTime(7)}, listStarts())
		}
	})
}

func TestImportLeavesAGapBetweenTwoEpochsOnceLaterVideoHasExpired(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.startCapture(videolog.SenderConfig{}).recordSeconds(0, 1)
		capture := c.startCapture(videolog.SenderConfig{})
		capture.recordSeconds(5, 6, 7)
		for _, record := range c.records {
			record.ExpireSegments(toTime(7))
		}
		listing, err := capture.FetchGaps(t.Context(), cameraID, toInterval(0, 8), toTime(5))
		require.NoError(t, err)
		require.Empty(t, listing.Gaps)
	})
}

func TestExpiryOfAnImportReportsNoLossInTheRestOfItsGap(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		capture := c.startCapture(videolog.SenderConfig{})
		capture.recordSeconds(0, 1, 8, 9)
		require.NoError(t, capture.Import(t.Context(), cameraID, buildSeconds(2, 4)))
		before, err := c.reader.ListSegments(t.Context(), cameraID, allTime, 0)
		require.NoError(t, err)
		for _, record := range c.records {
			record.ExpireSegments(toTime(4))
		}

		list, err := c.reader.ListSegments(t.Context(), cameraID, allTime, 0)
		require.NoError(t, err)
		require.Len(t, list.Segments, 3)
		for _, missing := range list.Missing {
			require.Equal(t, cluster.CauseExpired, missing.Cause, missing.Interval)
			require.LessOrEqual(t, missing.End, toTime(4))
		}
		expired := before.Segments[1]
		_, err = c.reader.ReadSegment(t.Context(), cameraID, expired.Epoch, expired.Sequence)
		require.ErrorIs(t, err, videolog.ErrExpired)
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

func TestAnnouncedImportIsListedWithAnOutdatedView(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		capture := c.startCapture(videolog.SenderConfig{})
		capture.recordSeconds(0, 2, 4)
		view := c.disconnectReader()
		c.requireMissing(toInterval(0, 5))
		require.NoError(t, capture.Import(t.Context(), cameraID, buildSeconds(1, 1)))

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

func TestSegmentListWaitsForTheSealOfAnImportDuringAnElection(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		capture := c.startCapture(videolog.SenderConfig{})
		capture.recordSeconds(0, 2, 4)
		view := c.disconnectReader()
		require.NoError(t, capture.Import(t.Context(), cameraID, buildSeconds(1, 1)))

		page, err := c.reader.ListSegments(t.Context(), cameraID, toInterval(0, 3), 0)
		require.NoError(t, err)
		require.Equal(t, []videolog.MissingRange{{Interval: toInterval(1, 2), Cause: cluster.CauseUnavailable}}, page.Missing)

		view.isControlDown, view.electionEnd = false, time.Now().Add(3*time.Second)
		page, err = c.reader.ListSegments(t.Context(), cameraID, toInterval(0, 3), 0)
		require.NoError(t, err)
		require.Empty(t, page.Missing)
		require.Len(t, page.Segments, 3)
	})
}

func TestWriterOfAReaddedCameraStartsAfterItsImports(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		importer := c.startCapture(videolog.SenderConfig{})
		importer.recordSeconds(0).Close()
		time.Sleep(time.Second)
		c.updateCamera(func(camera *cluster.Camera) { camera.RemovedAt = toTime(4) })
		require.NoError(t, importer.Import(t.Context(), cameraID, buildSeconds(1, 2)))
		camera, _ := c.GetCamera(cameraID)
		unfinished, err := importer.OpenImport(t.Context(), camera)
		require.NoError(t, err)
		defer unfinished.Abandon()
		appendSeconds(t, unfinished.Writer, 3)

		c.updateCamera(func(camera *cluster.Camera) { camera.RemovedAt = 0 })
		writer := c.startCapture(videolog.SenderConfig{}).recordSeconds(3)
		require.Equal(t, toTime(3), writer.PreviousEnd())
		_, err = unfinished.Commit(t.Context())
		require.ErrorIs(t, err, videolog.ErrFenced)
		c.requireSeconds(0, 1, 2, 3)
	})
}

func TestImportPassesTheEndOfTheLogOfAnIdleWriter(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		importer, owner := c.startCapture(videolog.SenderConfig{}), c.startCapture(videolog.SenderConfig{})
		importer.recordSeconds(0)
		writer := owner.recordSeconds()
		time.Sleep(time.Minute)
		view := c.disconnectReader()
		view.isControlDown = false
		for range 2 {
			require.NoError(t, importer.Import(t.Context(), cameraID, buildSeconds(1, 2)))
			c.requireSeconds(0, 1, 2)
		}
		appendSeconds(t, writer, 3)

		time.Sleep(time.Minute)
		require.NoError(t, importer.Import(t.Context(), cameraID, buildSeconds(4, 5)))
		require.ErrorIs(t, writer.Append(t.Context(), buildSecond(cameraID, 5, 40_000)), videolog.ErrFenced)
		writer.Close()
		require.Equal(t, toTime(6), owner.recordSeconds(6).PreviousEnd())
		c.requireSeconds(0, 1, 2, 3, 4, 5, 6)
	})
}

func TestVideoOfAForgottenCameraIsNotImportedIntoOneWithItsID(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.updateCamera(func(camera *cluster.Camera) { camera.AdmittedAt = toTime(3600) })
		capture := c.startCapture(videolog.SenderConfig{})
		capture.recordSeconds(3602)
		require.NoError(t, capture.Import(t.Context(), cameraID, slices.Concat(buildSeconds(0, 1), buildSeconds(3601, 3601))))
		c.requireSeconds(3601, 3602)
	})
}
