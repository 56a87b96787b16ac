package vfs

import (
	"bytes"
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func makeBlocks(value byte, blockCount int) []byte {
	blocks := AllocateAligned(blockCount * BlockSize)
	copy(blocks, bytes.Repeat([]byte{value}, len(blocks)))
	return blocks
}

func createFile(t *testing.T, fileSystem FS, path string) File {
	require.NoError(t, fileSystem.MakeDirectory(filepath.Dir(path)))
	file, err := fileSystem.Open(path, Create|Direct)
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	return file
}

func readContents(t *testing.T, fileSystem FS, path string) []byte {
	data, err := ReadFile(fileSystem, path)
	require.NoError(t, err)
	return data
}

func TestImplementationsBehaveAlike(t *testing.T) {
	for name, fileSystem := range map[string]FS{
		"direct": OS{}, "buffered": OS{Buffered: true}, "memory": NewMemory(), "faulty": NewFaulty(NewMemory()),
	} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "nested", "directory")
			path := filepath.Join(directory, "data")
			file := createFile(t, fileSystem, path)
			const blockCount = 1100 // more than one pwritev takes
			require.NoError(t, file.Preallocate((blockCount+9)*BlockSize))
			require.NoError(t, file.WriteBuffers(BlockSize, slices.Repeat([][]byte{makeBlocks(7, 1), nil}, blockCount)...))
			require.NoError(t, file.Preallocate(BlockSize))
			require.NoError(t, file.Sync())
			require.Len(t, readContents(t, fileSystem, path), (blockCount+9)*BlockSize)
			require.NoError(t, file.Truncate((blockCount+2)*BlockSize))
			require.True(t, bytes.Equal(slices.Concat(makeBlocks(0, 1), makeBlocks(7, blockCount), makeBlocks(0, 1)),
				readContents(t, fileSystem, path)))
			count, err := file.ReadAt(makeBlocks(0, 3), blockCount*BlockSize)
			require.ErrorIs(t, err, io.EOF)
			require.Equal(t, 2*BlockSize, count)

			require.NoError(t, ReplaceFile(fileSystem, path, []byte("ab"), []byte("c")))
			require.Equal(t, "abc", string(readContents(t, fileSystem, path)))
			names, err := fileSystem.ListDirectory(directory)
			require.NoError(t, err)
			require.Equal(t, []string{"data"}, names)
			require.NoError(t, fileSystem.Remove(path))
			_, err = fileSystem.Open(path, 0)
			require.ErrorIs(t, err, fs.ErrNotExist)
		})
	}
}

func TestCrashKeepsWhatWasSyncedAndAnyPartOfTheRest(t *testing.T) {
	memory := NewMemory()
	file := createFile(t, memory, "/d/f")
	require.ErrorIs(t, file.WriteBuffers(0, makeBlocks(1, 2)[1:BlockSize+1]), syscall.EINVAL)
	require.NoError(t, file.WriteBuffers(0, makeBlocks(1, 1)))
	require.NoError(t, file.Sync())
	_, err := memory.Crash(nil).Open("/d/f", 0)
	require.ErrorIs(t, err, fs.ErrNotExist, "the name is not durable before SyncDirectory")

	require.NoError(t, memory.SyncDirectory("/d"))
	require.NoError(t, file.WriteBuffers(BlockSize, makeBlocks(2, 2)))
	require.Equal(t, makeBlocks(1, 1), readContents(t, memory.Crash(nil), "/d/f"))
	outcomes, random := map[string]bool{}, rand.New(rand.NewPCG(1, 2))
	for range 300 {
		data := readContents(t, memory.Crash(random), "/d/f")
		require.Equal(t, makeBlocks(1, 1), data[:BlockSize])
		outcomes[string(data)] = true
	}
	require.Len(t, outcomes, 5, "the old size, and the new size with each subset of two blocks")
}

func TestFaultsDelayAndFailOperations(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		faulty := NewFaulty(NewMemory())
		file := createFile(t, faulty, "/d/f")
		timeCommit := func(faults Faults, expected error) time.Duration {
			faulty.SetFaults(faults)
			start := time.Now()
			require.NoError(t, file.WriteBuffers(0, makeBlocks(1, 2)))
			require.ErrorIs(t, file.Sync(), expected)
			return time.Since(start)
		}
		require.Equal(t, 2*time.Second, timeCommit(Faults{SyncDelay: 2 * time.Second}, nil))
		require.Equal(t, 20*time.Millisecond, timeCommit(Faults{IOPS: 100}, nil))
		require.Zero(t, timeCommit(Faults{SyncError: true}, syscall.EIO))
		require.Zero(t, timeCommit(Faults{Hang: true, PathPrefix: "/other"}, nil))
		time.AfterFunc(time.Hour, func() { faulty.SetFaults(Faults{Full: true}) })
		require.Equal(t, time.Hour, timeCommit(Faults{Hang: true}, nil))

		require.ErrorIs(t, file.Preallocate(3*BlockSize), syscall.ENOSPC)
		require.NoError(t, faulty.Remove("/d/f"))
		other := createFile(t, faulty, "/d/g")
		require.NoError(t, other.WriteBuffers(0, makeBlocks(1, 2)))
		require.ErrorIs(t, other.WriteBuffers(0, makeBlocks(1, 3)), syscall.ENOSPC)
	})
}

func TestCutPowerDamagesOnlyUnsyncedWrites(t *testing.T) {
	faulty, path := NewFaulty(OS{}), filepath.Join(t.TempDir(), "f")
	file := createFile(t, faulty, path)
	require.NoError(t, file.WriteBuffers(0, makeBlocks(1, 4)))
	require.NoError(t, file.Sync())
	for index := range int64(4) {
		require.NoError(t, file.WriteBuffers((4+index)*BlockSize, makeBlocks(1, 1)))
	}
	require.NoError(t, faulty.CutPower())
	require.GreaterOrEqual(t, bytes.IndexByte(readContents(t, OS{}, path), 0), 4*BlockSize)
}
