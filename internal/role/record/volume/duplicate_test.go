package volume

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/media/segment"
)

func TestAnotherSegmentWithAStoredIDIsRefused(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		f.appendRange(1, 3, 200, "a")
		other := makeSegment("a", 2, 200)
		other.Start, other.End = other.Start.Add(time.Hour), other.End.Add(time.Hour)
		require.ErrorIs(t, <-startAppend(f.Store, other), segment.ErrCorrupt)
		require.Equal(t, []uint64{1, 2, 3}, f.verifySegments("a"))
	})
}
