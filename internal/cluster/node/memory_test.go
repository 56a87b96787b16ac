package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/bufferpool"
)

func TestGarbageLimitFollowsScannableMemory(t *testing.T) {
	for name, test := range map[string]struct{ liveMiB, scannableMiB, expectedMiB int64 }{
		"an empty heap":        {0, 0, 12},
		"an index of pointers": {50, 60, 15},
		"a large index":        {200, 220, 55},
		"long epoch histories": {800, 800, 200},
		"video buffers":        {160, 4, 12},
		"many video buffers":   {8000, 4, 400},
	} {
		var pacer collectionPacer
		sample := heapSample{liveBytes: test.liveMiB << 20, scannableBytes: test.scannableMiB << 20}
		for range 3 {
			for !pacer.isCollectionDue(sample) {
				sample.totalGarbageBytes += 1 << 20
			}
			sample.cycleCount++
			require.Equal(t, sample.cycleCount*test.expectedMiB, sample.totalGarbageBytes>>20, name)
		}
	}
}

func TestGarbageDoesNotRaiseItsOwnLimit(t *testing.T) {
	var pacer collectionPacer
	sample := heapSample{scannableBytes: 80 << 20}
	for !pacer.isCollectionDue(sample) {
		sample.totalGarbageBytes += 1 << 20
		sample.scannableBytes += 1 << 20
	}
	require.InDelta(t, 20, sample.totalGarbageBytes>>20, 1)
}

func TestCollectionByTheRuntimeResetsTheGarbage(t *testing.T) {
	var pacer collectionPacer
	require.False(t, pacer.isCollectionDue(heapSample{cycleCount: 1, totalGarbageBytes: 1 << 30}))
	require.False(t, pacer.isCollectionDue(heapSample{cycleCount: 1, totalGarbageBytes: 1<<30 + 1<<20}))
}

func TestPooledVideoIsGarbageOnlyOnceDropped(t *testing.T) {
	const burstBytes = 256 << 20
	initialBytes := readHeapSample().totalGarbageBytes
	bufferpool.Get(burstBytes).Release()
	require.InDelta(t, initialBytes, readHeapSample().totalGarbageBytes, burstBytes/4)
	bufferpool.DropIdleBuffers()
	bufferpool.DropIdleBuffers()
	require.InDelta(t, initialBytes+burstBytes, readHeapSample().totalGarbageBytes, burstBytes/4)
}
