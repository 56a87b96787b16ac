package volume

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
)

func (f *fixture) getAvailableShare() float64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.disks[0].getAvailableShare()
}

// listSequencesInTier returns the camera's stored sequences whose volume has that tier.
func (f *fixture) listSequencesInTier(camera string, tier budgetTier) []uint64 {
	sequences := f.verifySegments(camera)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.DeleteFunc(sequences, func(sequence uint64) bool {
		return f.findExtent(streamKey{camera, testEpoch}, sequence).volume.tier != tier
	})
}

func TestPowerLossAtEveryOperationOfAnEvictionKeepsOtherVideo(t *testing.T) {
	t.Parallel()
	const heldSequence = 12
	recorder := newCrashRecorder(vfs.NewMemory(), 1)
	var isEvicting atomic.Bool
	faulty := vfs.NewFaulty(recorder.memory)
	faulty.Hook = func(path string, operation vfs.Operation) error {
		if isEvicting.Load() {
			return recorder.takeImages(path, operation)
		}
		return nil
	}
	runWithBudgets(t, Options{FS: faulty}, makeHolds("c", heldSequence, heldSequence), func(t *testing.T, f *fixture) {
		f.SetSpaceShort(false)
		var last uint64
		for f.getAvailableShare() >= excessEvictionShare/2 { // The preallocated space depends on the batches.
			last++
			f.recordWithExcess(last, last, 2)
		}
		require.Zero(t, f.GetEviction("c"))
		reserved := f.listSequencesInTier("c", tierReserved)
		require.Contains(t, f.listSequencesInTier("c", tierBurst), uint64(heldSequence))

		isEvicting.Store(true)
		f.SetSpaceShort(true)
		time.Sleep(3 * maintenanceInterval / 2)
		isEvicting.Store(false)
		require.NoError(t, recorder.takeImages("", "exit"))
		retained := f.verifySegments("c")
		require.Less(t, len(retained), int(last))
		require.Greater(t, f.GetEviction("c").End, getInterval(heldSequence, heldSequence).End, "the held segment is copied")
		require.Subset(t, retained, append(reserved, heldSequence))
		require.NoError(t, f.Close())

		storedCounts := map[int]bool{}
		for _, image := range recorder.images {
			recovered := f.openOn(image.memory)
			for _, camera := range []string{"a", "b"} {
				recovered.requireRuns(camera, makeRun(1, last))
				deleted, _ := recovered.GetLastDeletion(camera)
				require.Zero(t, deleted, image.description)
			}
			stored := recovered.verifySegments("c")
			require.Subset(t, stored, retained, image.description)
			deleted, cause := recovered.GetLastDeletion("c")
			for sequence := uint64(1); sequence <= last; sequence++ {
				if !slices.Contains(stored, sequence) {
					require.LessOrEqual(t, sequence, deleted.Last, image.description)
					require.Equal(t, cluster.CauseDiskFull, cause, image.description)
				}
			}
			storedCounts[len(stored)] = true
			require.NoError(t, recovered.Close())
		}
		require.Greater(t, len(storedCounts), 2, "an image has a partial eviction")
		t.Logf("%d crash images", len(recorder.images))
	})
}
