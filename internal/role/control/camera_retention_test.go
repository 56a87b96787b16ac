package control

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/media/segment"
)

func (h *harness) putRetention(id string, retention time.Duration, isConfirmed bool) *controlclient.Error {
	return h.admission.putCameras(&controlclient.PutCamerasRequest{Puts: []controlclient.CameraPut{{
		ID: id, Spec: cluster.CameraSpec{BitrateMbps: 4, Retention: retention}, IsConfirmed: isConfirmed,
	}}})[0].Err
}

// getRecordedExpiry returns the expiry time that a member of the camera's nodeset computes from its view.
func (h *harness) getRecordedExpiry(id string) clock.Time {
	epoch, _ := h.store.cameras[id].GetLatestEpoch()
	projected := projectCamera(h.store.cameras[id], epoch.Nodeset[0], cluster.RoleRecord)
	return h.store.header.Settings.ResolveCamera(redactCamera(projected, cluster.RoleRecord)).ExpiryTime
}

func (h *harness) requireExpiryAge(id string, expected time.Duration) {
	h.t.Helper()
	age := h.clock.Now().Sub(h.getRecordedExpiry(id))
	require.GreaterOrEqual(h.t, age, expected, "camera %s", id)
	require.Less(h.t, age, expected+expected/expiryStepCount+3*time.Second, "camera %s", id)
}

func TestEachCameraExpiresByItsOwnRetention(t *testing.T) {
	for _, clusterRetention := range []time.Duration{0, 2 * time.Minute} {
		runHarness(t, 1, 3, 3, func(t *testing.T, h *harness) {
			require.Nil(t, h.retention.setRetention(clusterRetention, true))
			require.Nil(t, h.putRetention("0", 30*time.Second, true))
			require.Nil(t, h.putRetention("1", 5*time.Minute, true))
			h.advanceTime(8 * time.Minute)
			h.requireExpiryAge("0", 30*time.Second)
			h.requireExpiryAge("1", 5*time.Minute)
			if clusterRetention == 0 {
				require.Zero(t, h.getRecordedExpiry("2"))
			} else {
				h.requireExpiryAge("2", clusterRetention)
			}
		})
	}
}

func TestLengtheningStopsTheCamerasExpiryAndShorteningNeedsAConfirmation(t *testing.T) {
	runHarness(t, 1, 3, 2, func(t *testing.T, h *harness) {
		require.Nil(t, h.retention.setRetention(time.Minute, true))
		h.advanceTime(3 * time.Minute)
		expected := h.getRecordedExpiry("0")
		require.Nil(t, h.putRetention("0", time.Hour, false))
		h.advanceTime(3 * time.Minute)
		require.Equal(t, expected, h.getRecordedExpiry("0"))
		h.requireExpiryAge("1", time.Minute)

		for _, shorter := range []time.Duration{0, 2 * time.Minute} {
			err := h.putRetention("0", shorter, false)
			require.ErrorIs(t, err, controlclient.ErrConflict)
			require.ErrorContains(t, err, "expires its unheld video before")
		}
		require.Equal(t, time.Hour, h.store.cameras["0"].Spec.Retention)
		require.Nil(t, h.putRetention("new", time.Second, false), "it has no video")
		require.Nil(t, h.putRetention("0", 2*time.Minute, true))
		h.advanceTime(5 * time.Second)
		h.requireExpiryAge("0", 2*time.Minute)
	})
}

func TestDistinctRetentionsAreLimited(t *testing.T) {
	runHarness(t, 1, 3, 0, func(t *testing.T, h *harness) {
		var puts []controlclient.CameraPut
		for index := range cluster.MaxOwnRetentionCount + 1 {
			puts = append(puts, controlclient.CameraPut{
				ID: fmt.Sprint(index), Spec: cluster.CameraSpec{BitrateMbps: 4, Retention: time.Duration(index+1) * 24 * time.Hour},
			})
		}
		for _, isDryRun := range []bool{true, false} {
			results := h.admission.putCameras(&controlclient.PutCamerasRequest{Puts: puts, DryRun: isDryRun})
			require.False(t, controlclient.HasFailure(results[:cluster.MaxOwnRetentionCount]))
			require.ErrorContains(t, results[cluster.MaxOwnRetentionCount].Err, "use one of 1d, 2d, 3d, 4d, 5d, 6d, 7d, 8d")
		}
		require.Nil(t, h.putRetention("7", 400*24*time.Hour, false), "its former value is unused")
		h.advanceTime(5 * time.Second)
		require.Greater(t, h.store.header.Settings.GetEventRetention(cluster.EventAlert), 400*24*time.Hour)
	})
}

func TestAdmissionReservesEachCamerasRetention(t *testing.T) {
	for _, clusterRetention := range []time.Duration{0, time.Hour} {
		runHarness(t, 1, 3, 1, func(t *testing.T, h *harness) {
			h.setRecordCapacity(cluster.Capacity{DiskBytes: 20e9}, cluster.RecordReport{})
			require.Nil(t, h.retention.setRetention(clusterRetention, true))
			// An hour takes 3.7 GB in two copies, and the limit is about 38 GB.
			require.Nil(t, h.putRetention("a", 6*time.Hour, false))
			require.Equal(t, diskSpaceResource, h.putRetention("b", 6*time.Hour, false).Resource)
			require.Equal(t, diskSpaceResource, h.putRetention("a", 12*time.Hour, false).Resource)
			require.Nil(t, h.putRetention("b", 2*time.Hour, false))
			require.Nil(t, h.admission.removeCamera("a"))
			require.Nil(t, h.putRetention("c", 6*time.Hour, false))
		})
	}
}

func TestByteBudgetExpiresOnlyVideoWithoutARetention(t *testing.T) {
	runHarness(t, 1, 3, 2, func(t *testing.T, h *harness) {
		require.Nil(t, h.putRetention("0", time.Hour, true))
		now := h.clock.Now()
		h.setRecordCapacity(cluster.Capacity{DiskBytes: 10e9}, cluster.RecordReport{Usage: []cluster.UsageBucket{
			{End: now - 1, Bytes: 3e9}, {End: now, Bytes: 2e9}, {End: now - 2, Bytes: 3e9, OwnRetention: time.Hour},
		}})
		h.advanceTime(2 * time.Minute)
		require.Equal(t, now-1, h.getRecordedExpiry("1"))
		require.Less(t, h.getRecordedExpiry("0"), now-2)
	})
}

func TestMissingVideoIsALossOnlyWithinItsCamerasRetention(t *testing.T) {
	runHarness(t, 1, 3, 2, func(t *testing.T, h *harness) {
		require.Nil(t, h.retention.setRetention(time.Minute, true))
		require.Nil(t, h.putRetention("0", time.Hour, false))
		start := h.clock.Now()
		h.advanceTime(3 * time.Minute)
		audit := h.auditor.newAudit([]*cluster.Camera{h.store.cameras["0"], h.store.cameras["1"]}, false)
		audit.fetch = func(_ cluster.Node, queries []controlclient.InventoryQuery) ([]controlclient.EpochInventory, error) {
			acknowledged := segment.Run{First: 1, Last: 9, Start: start, End: start.Add(9 * time.Second)}
			return slices.Repeat([]controlclient.EpochInventory{{Announced: acknowledged}}, len(queries)), nil
		}
		audit.run()
		require.Len(t, audit.revised, 1)
		require.Equal(t, "0", audit.revised[0].ID)
		require.NotEmpty(t, audit.revised[0].Losses)
	})
}

func TestRestoreReturnsALengtheningThatOnlyRecordNodesKnow(t *testing.T) {
	for _, order := range [][]int{{0, 1}, {1, 0}} {
		runHarness(t, 1, 2, 1, func(t *testing.T, h *harness) {
			require.Nil(t, h.retention.setRetention(time.Minute, true))
			h.advanceTime(2 * time.Minute)
			backup := h.store.clone()
			require.Nil(t, h.putRetention("0", 2*time.Minute, false))
			snapshots := []*controlclient.ControlSnapshot{h.buildControlSnapshot("record-0")}
			h.advanceTime(time.Second)
			require.Nil(t, h.putRetention("0", time.Hour, false))
			require.Nil(t, h.putRetention("added", time.Hour, false))
			h.advanceTime(2 * time.Minute)
			snapshots = append(snapshots, h.buildControlSnapshot("record-1"))
			expected := h.getRecordedExpiry("0")

			h.restoreBackup(backup)
			for _, index := range order {
				h.merger.mergeControlSnapshot(fmt.Sprint("record-", index), snapshots[index])
			}
			require.Nil(t, h.retention.setRetention(time.Minute, true))
			require.Nil(t, h.retention.confirmClock(h.clock.Now()))
			h.advanceTime(5 * time.Minute)
			require.Equal(t, expected, h.getRecordedExpiry("0"), "order %v", order)
			require.Equal(t, time.Hour, h.store.cameras["added"].Spec.Retention)
		})
	}
}

func TestCameraThatReturnsToALengthenedClusterRetentionKeepsItsVideo(t *testing.T) {
	runHarness(t, 1, 3, 1, func(t *testing.T, h *harness) {
		require.Nil(t, h.retention.setRetention(10*time.Second, true))
		require.Nil(t, h.putRetention("0", 2*time.Minute, false))
		h.advanceTime(3 * time.Minute)
		require.Nil(t, h.retention.setRetention(5*time.Minute, false))
		expected := h.getRecordedExpiry("0")
		require.Nil(t, h.putRetention("0", 0, false))
		h.advanceTime(2 * time.Minute)
		require.Equal(t, expected, h.getRecordedExpiry("0"), "the cluster's expiry time is from its retention of 10 s")
		h.advanceTime(4 * time.Minute)
		h.requireExpiryAge("0", 5*time.Minute)
	})
}

// The model has only each camera's history of retentions: video may expire once it was older than the retention of that time.
func TestRandomChangesOfRetentionsNeverExpireVideoEarly(t *testing.T) {
	values := []time.Duration{0, 5 * time.Second, 20 * time.Second, time.Minute, 3 * time.Minute}
	for seed := range uint64(5) {
		runHarness(t, 1, 3, 3, func(t *testing.T, h *harness) {
			random, allowed, previous := rand.New(rand.NewPCG(seed, 0)), map[string]clock.Time{}, map[string]clock.Time{}
			require.Nil(t, h.retention.setRetention(time.Minute, true))
			for step := range 60 {
				if random.IntN(3) == 0 {
					require.Nil(t, h.retention.setRetention(values[1+random.IntN(len(values)-1)], true))
				} else {
					require.Nil(t, h.putRetention(fmt.Sprint(random.IntN(3)), values[random.IntN(len(values))], true))
				}
				h.advanceTime(time.Duration(1+random.IntN(8)) * time.Second)
				for id, camera := range h.store.cameras {
					allowed[id] = max(allowed[id], h.clock.Now().Add(-cmp.Or(camera.Spec.Retention, h.store.header.Settings.Retention)))
					require.LessOrEqual(t, h.getRecordedExpiry(id), allowed[id], "seed %d, step %d, camera %s", seed, step, id)
					require.GreaterOrEqual(t, h.getRecordedExpiry(id), previous[id], "seed %d, step %d, camera %s", seed, step, id)
					previous[id] = h.getRecordedExpiry(id)
				}
			}
		})
	}
}
