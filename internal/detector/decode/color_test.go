package decode

import (
	"bytes"
	"image/jpeg"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/testutil/knownbug"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

func TestSnapshotOfBT709VideoHasItsColors(t *testing.T) {
	stream := openStream(t, startStage(t))
	clip := mediatest.EncodeClip(t, "color=0xc02020:duration=0.2:size=320x180,format=rgb24",
		"-vf scale=out_color_matrix=bt709 -colorspace bt709 "+mediatest.H264)
	for _, frame := range mediatest.ReadFrames(t, clip) {
		stream.Decode(frame)
	}
	stream.waitUntil(func() bool { return stream.pictures[mediatest.Origin].Data != nil })
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	snapshot, err := jpeg.Decode(bytes.NewReader(stream.pictures[mediatest.Origin].EncodeJPEG()))
	require.NoError(t, err)
	red, _, _, _ := snapshot.At(100, 100).RGBA()
	knownbug.ExpectFailure(t, "snapshot-colors-and-shape", func(t knownbug.T) { require.InDelta(t, 0xc0, red>>8, 5) })
}
