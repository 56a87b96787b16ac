package bufferpool

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachClassHasOneCapacityWithBoundedWaste(t *testing.T) {
	capacities := map[int]int{}
	for size := 0; size < 20<<20; size += 1 + size/999 {
		class, capacity := findClass(size)
		require.GreaterOrEqual(t, capacity, size)
		require.LessOrEqual(t, capacity, max(size, 1<<minSizeLog2)*5/4)
		if previous, found := capacities[class]; found {
			require.Equal(t, previous, capacity)
		}
		capacities[class] = capacity
	}
}

func TestBufferLivesUntilTheLastRelease(t *testing.T) {
	buffer := Copy([]byte("frame"))
	buffer.Retain().Release()
	require.Equal(t, "frame", string(buffer.Bytes))
	buffer.Release()
	require.Panics(t, buffer.Release)
}

func TestOnlyIdleBuffersAreDropped(t *testing.T) {
	idle, busy := Get(1<<20), Get(1<<20)
	idle.Release()
	busy.Release()
	DropIdleBuffers()
	Get(1 << 20).Release()
	DropIdleBuffers()
	require.Same(t, busy, Get(1<<20))
	require.NotSame(t, idle, Get(1<<20))
}

func TestIdleBufferServesARequestOfAtLeastHalfItsSize(t *testing.T) {
	idle := Get(16 << 20)
	idle.Release()
	require.NotSame(t, idle, Get(8<<20))
	require.Same(t, idle, Get(8<<20+1))
}
