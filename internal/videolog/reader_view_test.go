package videolog_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/videolog"
)

// staleView is a connection to control whose view of the camera has stopped.
type staleView struct {
	*captureNode
	camera        cluster.Camera
	isControlDown bool
	electionEnd   time.Time // control is also down until then
	isSilent      bool      // calls end only with their context
}

func (v *staleView) GetCamera(string) (cluster.Camera, bool) { return v.camera, true }

func (v *staleView) FetchCamera(ctx context.Context, id string) (cluster.Camera, error) {
	if v.isSilent {
		<-ctx.Done()
	}
	if v.isControlDown || time.Now().Before(v.electionEnd) {
		return cluster.Camera{}, controlclient.ErrUnavailable
	}
	return v.captureNode.FetchCamera(ctx, id)
}

// disconnectReader replaces the reader with one that keeps the current view and cannot reach control.
func (c *testCluster) disconnectReader() *staleView {
	view := &staleView{captureNode: &captureNode{testCluster: c, env: c.addNode(cluster.RoleGateway)}, isControlDown: true}
	view.camera, _ = c.GetCamera(cameraID)
	c.reader = videolog.NewReader(view.env.GetVideoEnvironment(), view)
	c.t.Cleanup(c.reader.Close)
	return view
}

func (c *testCluster) requireUnavailableFrom(second int) {
	c.t.Helper()
	c.requireMissing(toInterval(0, 9), videolog.MissingRange{
		Interval: toInterval(second, 9), Cause: cluster.CauseUnavailable,
	})
	c.requireMissing(toInterval(0, second))
}

func TestReaderFindsEpochThatViewLacks(t *testing.T) {
	for _, hasOwnerCrashed := range []bool{false, true} {
		runCluster(t, 3, func(_ *testing.T, c *testCluster) {
			previous := c.startCapture(videolog.SenderConfig{})
			previous.recordSeconds(0, 1)
			c.disconnectReader().isControlDown = false
			if hasOwnerCrashed {
				previous.crash()
			}
			c.startCapture(videolog.SenderConfig{}).recordSeconds(2)
			c.requireSeconds(0, 1, 2)
		})
	}
}

func TestOnlyAGapInTheFocusWaitsForControl(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.startCapture(videolog.SenderConfig{}).recordSeconds(0, 3, 4)
		c.disconnectReader().isSilent = true
		measureListing := func(focus clock.Interval) time.Duration {
			startedAt := time.Now()
			coverage, err := c.reader.ListRunsAround(t.Context(), cameraID, toInterval(0, 5), focus, 10)
			require.NoError(t, err)
			require.Len(t, coverage.Runs, 2)
			return time.Since(startedAt)
		}
		require.Less(t, measureListing(toInterval(3, 5)), time.Second)
		require.GreaterOrEqual(t, measureListing(toInterval(2, 5)), time.Second)
	})
}

func TestPartitionedReaderDoesNotTrustReplacedOwner(t *testing.T) {
	runCluster(t, 4, func(_ *testing.T, c *testCluster) {
		c.startCapture(videolog.SenderConfig{}).recordSeconds(0, 1)
		view, successor := c.disconnectReader(), c.startCapture(videolog.SenderConfig{})
		view.env.Partition.SetRules(rpc.PartitionRules{BlockTo: []string{"record-1", "record-2", "record-3"}})
		successor.env.Partition.SetRules(rpc.PartitionRules{BlockTo: []string{"record-0"}})
		successor.recordSeconds(2)

		c.requireUnavailableFrom(2)
		c.requireReadError(1, 3, videolog.ErrUnavailable)
		c.requireReadError(2, 1, videolog.ErrUnavailable)
	})
}

func TestReaderWithoutControlDetectsPlannedSeal(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		previous := c.startCapture(videolog.SenderConfig{})
		writer := previous.recordSeconds(0, 1)
		c.disconnectReader()
		require.Empty(t, writer.Close())
		require.Eventually(t, func() bool {
			camera, _ := c.GetCamera(cameraID)
			return camera.Epochs[0].Seal != nil
		}, 20*time.Second, time.Millisecond)
		previous.crash()
		readerWithoutSeal := c.reader
		c.disconnectReader()
		c.startCapture(videolog.SenderConfig{}).recordSeconds(2)

		c.requireUnavailableFrom(2)
		c.reader = readerWithoutSeal
		c.requireUnavailableFrom(2)
	})
}

func TestReaderConfirmsEndWithoutControlAndOneMachine(t *testing.T) {
	for recordCount := 2; recordCount <= 4; recordCount++ {
		runCluster(t, recordCount, func(_ *testing.T, c *testCluster) {
			owner := c.startCapture(videolog.SenderConfig{})
			owner.recordSeconds(0, 1)
			c.disconnectReader()
			c.records[0].env.Close()
			c.requireSeconds(0, 1)
			c.requireReadError(1, 3, videolog.ErrNotFound)
			owner.crash()
			c.requireSeconds(0, 1)
		})
	}
}

func TestReaderBeyondItsBroadcastBudgetReportsEndAsUnavailable(t *testing.T) {
	const recordCount = 4
	runCluster(t, recordCount, func(_ *testing.T, c *testCluster) {
		owner := c.startCapture(videolog.SenderConfig{})
		owner.recordSeconds(0, 1)
		view := c.disconnectReader()
		owner.crash()
		c.reader.LimitBroadcasts(recordCount)
		c.requireMissing(toInterval(0, 9))
		c.requireUnavailableFrom(2)
		view.isControlDown = false
		c.requireMissing(toInterval(0, 9))
	})
}

func TestReadsWithAShortTimeoutStopWaitingForControl(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		owner := c.startCapture(videolog.SenderConfig{})
		owner.recordSeconds(0, 1)
		owner.crash()
		c.disconnectReader().isSilent = true
		listRuns := func() (videolog.Coverage, error) {
			ctx, cancel := context.WithTimeout(t.Context(), 700*time.Millisecond)
			defer cancel()
			return c.reader.ListRuns(ctx, cameraID, allTime)
		}
		_, err := listRuns()
		require.ErrorIs(t, err, context.DeadlineExceeded)
		time.Sleep(time.Second)
		coverage, err := listRuns()
		require.NoError(t, err)
		require.True(t, coverage.Exact)
		require.Equal(t, toTime(2), coverage.AcknowledgedUntil)
	})
}

func TestGapsAreUnavailableWhileControlMayLackEpochs(t *testing.T) {
	runCluster(t, 3, func(_ *testing.T, c *testCluster) {
		owner := c.startCapture(videolog.SenderConfig{})
		owner.recordSeconds(0, 1, 4, 5)
		c.requireMissing(toInterval(0, 9))
		c.reader.GetSettings = func() cluster.Settings { return cluster.Settings{EpochsLostSince: toTime(5)} }
		c.requireMissing(toInterval(0, 9))
		c.reader.GetSettings = func() cluster.Settings { return cluster.Settings{EpochsLostSince: toTime(1)} }
		gap := videolog.MissingRange{Interval: toInterval(2, 4), Cause: cluster.CauseUnavailable}
		c.requireMissing(toInterval(0, 9), gap) // The writer shows that no epoch follows its own.
		owner.crash()
		c.requireMissing(toInterval(0, 9), gap, videolog.MissingRange{
			Interval: toInterval(6, 9), Cause: cluster.CauseUnavailable,
		})
	})
}

func TestOldGapIsListedOnlyAfterTheRecordsHaveMerged(t *testing.T) {
	runCluster(t, 3, func(_ *testing.T, c *testCluster) {
		c.startCapture(videolog.SenderConfig{}).recordSeconds(0, 1, 4, 5)
		setMergeDuration := func(duration time.Duration) {
			end := time.Now().Add(duration)
			c.reader.GetSettings = func() cluster.Settings {
				if time.Now().Before(end) {
					return cluster.Settings{EpochsLostSince: toTime(5), AreSnapshotsMerging: true}
				}
				return cluster.Settings{}
			}
		}
		setMergeDuration(time.Second)
		c.requireMissing(toInterval(0, 9))
		setMergeDuration(time.Hour)
		c.requireMissing(toInterval(0, 9), videolog.MissingRange{Interval: toInterval(2, 4), Cause: cluster.CauseUnavailable})
	})
}
