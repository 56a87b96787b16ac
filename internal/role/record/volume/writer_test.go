package volume

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/vfs"
)

func TestDiskIsSaturatedOnlyWhileItsCommitsStayBehind(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		var cameraCount int
		isSaturatedAfter := func(duration, syncDelay time.Duration) bool {
			f.faulty.SetFaults(vfs.Faults{SyncDelay: syncDelay})
			for start := time.Now(); time.Since(start) < duration; time.Sleep(30 * time.Millisecond) {
				cameraCount++
				startAppend(f.Store, makeSegment(fmt.Sprint(cameraCount), 1, 100))
			}
			return f.GetStatus()[0].IsSaturated
		}
		require.False(t, isSaturatedAfter(2*saturationTime, behindCommitTime/2))
		require.False(t, isSaturatedAfter(saturationTime/2, behindCommitTime))
		require.True(t, isSaturatedAfter(saturationTime, behindCommitTime))
		require.False(t, isSaturatedAfter(time.Second, 0))
	})
}
