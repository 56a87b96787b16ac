package hugepages

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyDenseFramesAreCollapsedAndNoByteChanges(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, 6*hugePageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(memory)) })
	address := reflect.ValueOf(memory).Pointer()
	frames := memory[-address%hugePageSize:][:5*hugePageSize]
	start := address + -address%hugePageSize
	expected := bytes.Repeat([]byte{7}, len(frames))
	copy(frames, expected)
	for _, released := range [][2]int{{0, hugePageSize / 4}, {2 * hugePageSize, hugePageSize / 2}, {4 * hugePageSize, hugePageSize}} {
		require.NoError(t, unix.Madvise(frames[released[0]:][:released[1]], unix.MADV_DONTNEED))
		clear(expected[released[0]:][:released[1]])
	}
	mapped := addressRange{start, start + uintptr(len(frames))}
	dense := []addressRange{{start, start + 2*hugePageSize}, {start + 3*hugePageSize, start + 4*hugePageSize}}
	require.Equal(t, dense, listDenseRanges(mapped))
	_ = collapseRange(mapped) // Success depends on the kernel and its free memory.
	require.True(t, slices.Equal(expected, frames))
}
