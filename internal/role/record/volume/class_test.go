package volume

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRepairedCopiesOfMixedAgesFreeTheirSpaceAsTheyExpire(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		const size = 20_000
		time.Sleep(160 * time.Second)
		f.followPolicy(Policy{Retention: 160 * time.Second})
		results := make(chan error, 160)
		for index := range uint64(160) {
			f.AppendRepaired(makeSegment("a", index*7%160+1, size), func(err error) { results <- err })
		}
		for range 160 {
			require.NoError(t, <-results)
		}
		f.reopenAfterCrash().requireRuns("a", makeRun(1, 160))
		time.Sleep(80 * time.Second)
		require.Less(t, f.GetStatus()[0].UsedBytes, int64(110*size), "80 segments are unexpired")
		f.requireStored("a", 81, 160)
	})
}
