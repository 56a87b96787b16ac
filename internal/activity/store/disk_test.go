package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/activity"
	"github.com/faircam/faircam/internal/base/vfs"
)

// reservingFS records the sizes that its files reserve.
type reservingFS struct {
	vfs.FS
	reservedSizes []int64
}

type reservingFile struct {
	vfs.File
	owner *reservingFS
}

func (f *reservingFS) Open(path string, flags vfs.OpenFlags) (vfs.File, error) {
	file, err := f.FS.Open(path, flags)
	return reservingFile{file, f}, err
}

func (f reservingFile) ReserveSpace(size int64) {
	f.owner.reservedSizes = append(f.owner.reservedSizes, size)
	f.File.ReserveSpace(size)
}

func TestDayOfAppendsIsInFewReservedRanges(t *testing.T) {
	const appendCount, chunkSize = 2880, 2800
	fileSystem := &reservingFS{FS: vfs.OS{}}
	target, key := newDisk(fileSystem, t.TempDir()), activity.MakeKey("camera", activity.KindSeconds, 0)
	target.limitBytes.Store(1 << 30)
	var reservedSize int64
	for count := 1; count <= appendCount; count++ {
		require.NoError(t, target.appendChunk(activity.Chunk{Key: key, Data: make([]byte, chunkSize)}))
		reservedSize = fileSystem.reservedSizes[len(fileSystem.reservedSizes)-1]
		require.GreaterOrEqual(t, reservedSize, int64(count*chunkSize))
		require.Less(t, reservedSize, int64(2*count*chunkSize))
	}
	require.Less(t, len(fileSystem.reservedSizes), 20)
	require.Equal(t, reservedSize, target.getExcessBytes(0), "the limit counts reserved space")
	require.NoError(t, target.readFile(key, func(data []byte) { require.Len(t, data, appendCount*chunkSize) }))
}
