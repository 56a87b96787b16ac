package libav

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/detector/decode"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

func TestFullRangeStreamCreatesOneScaler(t *testing.T) {
	data := mediatest.RunFFmpeg(t, "-f", "lavfi", "-i", "testsrc2=size=320x180", "-frames:v", "1", "-pix_fmt", "yuvj420p",
		"-c:v", "libx264", "-bf", "0", "-f", "h264", "-")
	s, err := newServer()
	require.NoError(t, err)
	createScaler, scalerCount := s.createScaler, 0
	s.createScaler = func(sourceWidth, sourceHeight, sourceFormat, width, height, format, flags int32, _, _, _ uintptr) uintptr {
		scalerCount++
		return createScaler(sourceWidth, sourceHeight, sourceFormat, width, height, format, flags, 0, 0, 0)
	}
	for range 3 {
		_, picture := s.decodeFrames(decode.Request{
			Codec: media.H264, Width: 640, Height: 360, Frames: []decode.RequestFrame{{Size: len(data)}}, NeedsPicture: true,
		}, data, nil)
		require.Len(t, picture, 640*360*3/2)
	}
	require.Equal(t, 1, scalerCount)
}
