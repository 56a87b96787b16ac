package mp4mux

import (
	"bytes"
	"io"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

func TestRepeatedExportsReuseFragmentBuffers(t *testing.T) {
	const frameSize, frameCount, exportCount = 40_000, 25, 10
	frame := media.Frame{
		Time: mediatest.Origin, Parameters: &media.Parameters{Codec: media.H264},
		Data: media.AppendNALUnit(nil, bytes.Repeat([]byte{0x41}, frameSize)),
	}
	exportGOP := func() {
		writer := NewMP4Writer(io.Discard)
		defer writer.Release()
		for index := range frameCount {
			frame.Time, frame.Keyframe = frame.Time.Add(40*time.Millisecond), index == 0
			require.NoError(t, writer.WriteFrame(frame))
		}
		require.NoError(t, writer.Close())
	}
	exportGOP()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range exportCount {
		exportGOP()
	}
	runtime.ReadMemStats(&after)
	require.Less(t, (after.TotalAlloc-before.TotalAlloc)/exportCount, uint64(frameSize*frameCount/4))
}
