package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/media/segment"
)

func TestRetentionAfterZeroExpiresOnlyWhatItsConfirmationStates(t *testing.T) {
	runHarness(t, 1, 3, 1, func(t *testing.T, h *harness) {
		usage := []cluster.UsageBucket{{End: h.clock.Now(), Bytes: 3e9}, {End: h.clock.Now() + 1, Bytes: 6e9}}
		h.setRecordCapacity(cluster.Capacity{DiskBytes: 10e9}, cluster.RecordReport{Usage: usage})
		h.advanceTime(2 * time.Minute)
		require.Equal(t, usage[0].End, h.store.header.Settings.ExpiryTime, "the byte budget is 19 GB")

		require.ErrorContains(t, h.retention.setRetention(time.Minute, false), "expires about 27 GB")
		err := h.retention.setRetention(14*24*time.Hour, false)
		require.ErrorContains(t, err, "expires about 0 B")
		require.ErrorContains(t, err, "will be evicted earlier")
		require.ErrorContains(t, err, "alerts that are older than 30d")
		require.Nil(t, h.retention.setRetention(14*24*time.Hour, true))
		require.Less(t, h.store.header.Settings.ExpiryTime, usage[0].End)
		require.Equal(t, usage[0].End, h.store.header.Settings.GetLatestExpiryTime(), "video that was deleted is no loss")
	})
}

func TestRolledBackStateExpiresNoEventUntilItsRetentionIsConfirmed(t *testing.T) {
	runHarness(t, 1, 2, 1, func(t *testing.T, h *harness) {
		require.Nil(t, h.retention.setRetention(time.Second, true))
		h.advanceTime(10 * time.Second)
		image := h.store.clone()
		require.NotZero(t, image.header.Settings.ConfirmedTime)
		require.Nil(t, h.retention.setRetention(365*24*time.Hour, false))
		h.advanceTime(time.Second)
		snapshot := &controlclient.ControlSnapshot{Revision: h.store.header.Revision, Settings: h.store.header.Settings}

		h.electLeader(image)
		require.True(t, h.merger.mergeControlSnapshot("record-0", snapshot))
		h.advanceTime(time.Minute)
		require.Zero(t, h.store.header.Settings.ConfirmedTime)
		require.Nil(t, h.retention.setRetention(time.Second, true))
		h.advanceTime(time.Minute)
		require.NotZero(t, h.store.header.Settings.ConfirmedTime)
	})
}

func TestDestroyedVideoThatANewRetentionMadeUnexpiredIsALoss(t *testing.T) {
	runHarness(t, 1, 3, 1, func(t *testing.T, h *harness) {
		stored := segment.Run{Epoch: h.store.cameras["0"].LastEpoch, First: 1, Last: 9, Start: h.clock.Now() - 9, End: h.clock.Now()}
		usage := []cluster.UsageBucket{{End: stored.End, Bytes: 9e9}}
		h.setRecordCapacity(cluster.Capacity{DiskBytes: 10e9}, cluster.RecordReport{Usage: usage})
		h.advanceTime(time.Minute)
		require.Nil(t, h.retention.setRetention(time.Hour, true))
		require.Less(t, h.store.header.Settings.ExpiryTime, stored.Start)
		// The first segment was deleted under the byte budget, and the camera sent nothing before the last.
		parts := []clock.Interval{{Start: stored.Start + 1, End: stored.Start + 5}, {Start: stored.End - 1, End: stored.End}}
		answer := controlclient.EpochInventory{
			Runs:      []segment.Run{{Epoch: stored.Epoch, First: 2, Last: 9, Start: parts[0].Start, End: stored.End}},
			Announced: stored, ExpiredSequence: stored.Last, Revived: parts,
		}
		camera := h.store.cameras["0"]
		listLosses := func() (intervals []clock.Interval) {
			audit := h.auditor.newAudit([]*cluster.Camera{camera}, false)
			audit.fetch = func(_ cluster.Node, queries []controlclient.InventoryQuery) ([]controlclient.EpochInventory, error) {
				require.True(t, queries[0].Revived.Contains(stored.Start))
				return slices.Repeat([]controlclient.EpochInventory{answer}, len(queries)), nil
			}
			if audit.run(); len(audit.revised) > 0 {
				camera = &audit.revised[0]
			}
			for _, loss := range camera.Losses {
				intervals = append(intervals, loss.Interval)
			}
			return intervals
		}
		require.Empty(t, listLosses())
		answer.Runs, answer.Revived = nil, nil
		require.Equal(t, parts, listLosses())
	})
}

func TestShorterRetentionExpiresAtOnce(t *testing.T) {
	runHarness(t, 1, 3, 1, func(t *testing.T, h *harness) {
		require.Nil(t, h.retention.setRetention(14*24*time.Hour, true))
		require.Nil(t, h.retention.confirmClock(h.clock.Now()))
		h.advanceTime(time.Minute)
		expected := h.clock.Now().Add(-7 * 24 * time.Hour)
		require.Nil(t, h.retention.setRetention(7*24*time.Hour, true))
		h.advanceTime(5 * time.Second)
		require.GreaterOrEqual(t, h.store.header.Settings.ExpiryTime, expected)
	})
}
