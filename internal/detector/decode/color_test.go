package decode

import (
	"bytes"
	"image"
	"image/jpeg"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/testutil/knownbug"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

// takeSnapshot returns the snapshot of a substream, whose camera has a main stream of 16:9.
func takeSnapshot(t *testing.T, source, encoderOptions string) image.Image {
	stream := openStream(t, startStage(t))
	main := mediatest.ReadFrames(t, mediatest.EncodeClip(t, "color=duration=0.2:size=640x360", mediatest.H264))
	frames := mediatest.ReadFrames(t, mediatest.EncodeClip(t, source, encoderOptions+" "+mediatest.H264))
	for _, frame := range frames {
		stream.Decode(frame)
	}
	stream.waitUntil(func() bool { return stream.pictures[mediatest.Origin].Data != nil })
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	encoded := stream.pictures[mediatest.Origin].EncodeSnapshot(frames[0].Parameters, main[0].Parameters)
	snapshot, err := jpeg.Decode(bytes.NewReader(encoded))
	require.NoError(t, err)
	return snapshot
}

func TestSnapshotHasTheColorsOfItsVideo(t *testing.T) {
	for _, options := range []string{
		"", "-vf scale=out_color_matrix=bt709 -colorspace bt709",
		"-vf scale=out_color_matrix=bt709:out_range=full -colorspace bt709 -color_range pc",
	} {
		for name, expected := range map[string][]uint32{"0xc02020": {0xc0, 0x20, 0x20}, "0x30b060": {0x30, 0xb0, 0x60}} {
			snapshot := takeSnapshot(t, "color="+name+":duration=0.2:size=320x180,format=rgb24", options)
			red, green, blue, _ := snapshot.At(100, 100).RGBA()
			require.InDeltaSlice(t, expected, []uint32{red >> 8, green >> 8, blue >> 8}, 5, options)
		}
	}
}

func TestSnapshotOfASubstreamWithoutAnAspectRatioHasTheMainStreamsShape(t *testing.T) {
	for ratio, expected := range map[string]image.Point{"0": {640, 360}, "1": {640, 480}} {
		snapshot := takeSnapshot(t, "color=duration=0.2:size=320x240,setsar="+ratio, "")
		require.Equal(t, expected, snapshot.Bounds().Size(), "setsar=%s", ratio)
	}
}

func TestSnapshotOfACroppedSubstreamKeepsItsShape(t *testing.T) {
	size := takeSnapshot(t, "testsrc2=duration=0.2:size=640x360,crop=480:360,setsar=0", "").Bounds().Size()
	knownbug.ExpectFailure(t, "cropped-substream-snapshot", func(t knownbug.T) { require.Equal(t, image.Pt(640, 480), size) })
}
