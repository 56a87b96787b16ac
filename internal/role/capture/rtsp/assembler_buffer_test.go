package rtsp

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/media"
)

func TestRetainedFrameKeepsItsBytesAndNoSpareCapacity(t *testing.T) {
	sizes := []int{1 << 20, 100, retainedFrameCapacity - 6, retainedFrameCapacity - 5, 100 << 10, 100}
	var retained []media.Frame
	a := assembler{codec: media.H264, handleUnit: func(unit *accessUnit) {
		require.Equal(t, len(unit.data) > retainedFrameCapacity, unit.buffer != nil, len(unit.data))
		if unit.buffer != nil {
			require.Equal(t, len(unit.data), cap(unit.buffer.Bytes))
		}
		retained = append(retained, media.Frame{Data: unit.data, Buffer: unit.buffer}.RetainData())
	}}
	defer a.releaseBuffer()
	buildSlice := func(index int) []byte {
		return slices.Concat([]byte{0x65, firstSliceFlag}, bytes.Repeat([]byte{byte(index + 4)}, sizes[index]))
	}
	for index := range sizes {
		require.True(t, a.addNALUnit(buildSlice(index)))
		a.finishUnit()
		scratch := bufferpool.Copy(make([]byte, 1<<20)) // It overwrites whatever the frame has released.
		scratch.Release()
	}
	require.Len(t, retained, len(sizes))
	for index, frame := range retained {
		require.True(t, bytes.Equal(media.AppendNALUnit(nil, buildSlice(index)), frame.Data), index)
		frame.Buffer.Release()
	}
}
