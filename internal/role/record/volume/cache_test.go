package volume

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/media/segment"
)

const liveSegmentSize = 1000

var hardDisk = vfs.Faults{IOPS: 150}

// followRange records segments of camera "a" and reads each one as soon as it is committed.
func (f *fixture) followRange(first, last uint64) {
	for sequence := first; sequence <= last; sequence++ {
		f.recordRange(sequence, sequence, liveSegmentSize, "a")
		actual, err := f.Read(f.t.Context(), "a", testEpoch, sequence)
		require.NoError(f.t, err)
		expected := makeSegment("a", sequence, liveSegmentSize)
		require.Equal(f.t, expected.Header, actual.Header)
		require.Equal(f.t, expected.Body.Bytes, actual.Body.Bytes)
		actual.Body.Release()
	}
}

func makeCameraNames(count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprint("camera-", index))
	}
	return names
}

func (f *fixture) getTailCacheSize() int {
	synctest.Wait()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.tailCache.size
}

func TestLiveReaderCostsNoSeekOnHardDisk(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		f.followRange(1, 10)
		require.EqualValues(t, 10*liveSegmentSize, f.GetStatus()[0].ReadBytes, "a fast disk is read")

		f.faulty.SetFaults(hardDisk)
		f.followRange(11, 30)
		require.EqualValues(t, 10*liveSegmentSize, f.GetStatus()[0].ReadBytes)
		require.EqualValues(t, 20*liveSegmentSize, f.GetStatus()[0].CachedReadBytes)
		require.Zero(t, f.getTailCacheSize())
	})
}

func TestTailCacheIsBoundedAndEmptyWithoutReaders(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		f.faulty.SetFaults(hardDisk)
		cameras := makeCameraNames(40)
		f.appendRange(1, 1, liveSegmentSize, cameras...)
		require.Zero(t, f.getTailCacheSize())

		for _, camera := range cameras {
			f.verifySegments(camera)
		}
		f.appendRange(2, 2, 1<<20, cameras...)
		require.Positive(t, f.getTailCacheSize())
		require.LessOrEqual(t, f.getTailCacheSize(), tailCacheBytes)

		f.recordRange(3, 3+tailReadDistance+uint64(maxTailEntryAge/time.Second), liveSegmentSize, cameras...)
		require.Zero(t, f.getTailCacheSize())
	})
}

func TestTailCacheHidesNoCorruption(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		f.faulty.SetFaults(hardDisk)
		f.followRange(1, 2)
		f.recordRange(3, 4, liveSegmentSize, "a")
		for sequence := range uint64(3) {
			f.corruptSegment("a", 2+sequence)
		}
		_, err := f.Read(t.Context(), "a", testEpoch, 2)
		require.ErrorIs(t, err, segment.ErrCorrupt, "a second read uses the disk")
		_, err = f.findAndRead(t.Context(), streamKey{"a", testEpoch}, 3, classRepair)
		require.ErrorIs(t, err, segment.ErrCorrupt)
		f.disks[0].scrubVolume(f.disks[0].listVolumes()[0], new(int64(1<<30)))
		_, err = f.Read(t.Context(), "a", testEpoch, 4)
		require.ErrorIs(t, err, ErrNotFound)
		f.requireRuns("a", makeRun(1, 1))
	})
}

// A short retention gives many small entry blocks, which a limit on their number would evict.
func TestRecentVideoIsListedWithoutIndexReads(t *testing.T) {
	runWithStore(t, Options{}, func(t *testing.T, f *fixture) {
		f.followPolicy(Policy{Retention: 8 * time.Second})
		cameras := makeCameraNames(1000)
		f.recordRange(1, 6, 10, cameras...)
		f.faulty.SetFaults(vfs.Faults{ReadError: true})
		for _, camera := range cameras {
			headers, err := f.ListHeaders(t.Context(), camera, testEpoch, 1, allTime, 10)
			require.NoError(t, err)
			require.Len(t, headers, 6)
		}
	})
}
