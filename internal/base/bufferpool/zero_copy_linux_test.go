package bufferpool

import (
	"bytes"
	"io"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestKernelKeepsTheContentsOfACollectedZeroCopyBuffer(t *testing.T) {
	const size = 256 << 10
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	sent, expected := GetZeroCopy(size), bytes.Repeat([]byte{'c'}, 4096)
	if !sent.IsZeroCopy() {
		t.Skip("this system cannot send by reference")
	}
	vector := unix.Iovec{Base: &sent.Bytes[0]}
	vector.SetLen(copy(sent.Bytes, expected))
	_, err = unix.Vmsplice(int(writer.Fd()), []unix.Iovec{vector}, 0)
	require.NoError(t, err)
	require.NoError(t, writer.Close())

	var plaintexts [][]byte // One of them takes the addresses of sent.
	for range 20 {
		runtime.GC()
		plaintexts = append(plaintexts, bytes.Repeat([]byte{'p'}, size))
	}
	received, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, received), "the pipe holds data of one of %d later allocations", len(plaintexts))
}
