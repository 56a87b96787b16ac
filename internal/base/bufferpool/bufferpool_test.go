package bufferpool

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachClassHasOneCapacityWithBoundedWaste(t *testing.T) {
	capacities := map[int]int{}
	for size := 0; size <= MaxSmallSize; size++ {
		class, capacity := findClass(size)
		require.GreaterOrEqual(t, capacity, size)
		require.LessOrEqual(t, capacity, max(size, 1<<minSizeLog2)*5/4)
		require.Less(t, class, classCount)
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

func TestTruncationKeepsTheBytesAndReturnsTheRest(t *testing.T) {
	for _, size := range []int{MaxSmallSize, 1 << 20} {
		buffer := Get(size)
		copy(buffer.Bytes, "frame")
		buffer.Truncate(5)
		require.Equal(t, "frame", string(buffer.Bytes))
		require.LessOrEqual(t, len(buffer.storage), MaxSmallSize)
		buffer.Release()
	}
}

func TestLeakedBufferIsRecordedAndItsBytesAreNotReused(t *testing.T) {
	buffer := Get(slabSize)
	leakedBytes, leakedSlab := buffer.Bytes, buffer.allocation.slab
	require.Eventually(t, func() bool {
		runtime.GC()
		largeMemory.mutex.Lock()
		defer largeMemory.mutex.Unlock()
		return leakedSlab.leakedBytes == slabSize
	}, time.Minute, time.Millisecond)
	DropIdleBuffers()
	require.False(t, slices.Contains(largeMemory.slabs, leakedSlab))
	next := Get(slabSize)
	defer next.Release()
	require.NotSame(t, &leakedBytes[0], &next.Bytes[0])
}
