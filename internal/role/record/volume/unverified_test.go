package volume

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/media/segment"
)

func TestUnverifiedSegmentsAreARunOfTheirOwnAfterEveryKindOfRestart(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		for sequence := uint64(1); sequence <= 6; sequence++ {
			appended := makeSegment("a", sequence, 1000)
			appended.IsUnverified = sequence == 3 || sequence == 4
			require.NoError(t, <-startAppend(f.Store, appended))
		}
		unverified := makeRun(3, 4)
		unverified.IsUnverified = true
		requireFlags := func(store *fixture) {
			require.Equal(t, []segment.Run{makeRun(1, 2), unverified, makeRun(5, 6)}, store.listAllRuns("a"))
			headers, err := store.ListHeaders(t.Context(), "a", unverified.Epoch, 2, getInterval(2, 3), 10)
			require.NoError(t, err)
			require.Equal(t, []bool{false, true}, []bool{headers[0].IsUnverified, headers[1].IsUnverified})
			require.Len(t, store.GetInventory("a", unverified.Epoch).Runs, 1)
		}
		requireFlags(f)
		requireFlags(f.reopenAfterCrash())
		require.NoError(t, f.Close())
		requireFlags(f.reopenAfterCrash())
		require.NoError(t, f.memory.Remove(filepath.Join(testDirectory, catalogName)))
		requireFlags(f.openOn(f.memory))
	})
}
