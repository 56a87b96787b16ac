package content

import (
	"bytes"
	"compress/flate"
	"fmt"
	"image"
	"math"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/simulation/scene"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

var smallFormat = Format{Height: 90, SliceCount: 1}

// buildFrames returns consecutive frames that show the given figures, in GOPs of gopLength.
func buildFrames(format Format, variant, gopLength int, figures []int) []Frame {
	frames := make([]Frame, len(figures))
	for index, figure := range figures {
		frames[index] = Frame{
			CameraHash: uint64(variant), Sequence: uint64(index), CaptureTime: clock.Time(index) * 1e9, Format: format,
			Size: 20_000 + index, GOPIndex: index % gopLength, Figure: figure, SecondChanged: index%2 == 0,
		}
		frames[index].PreviousFigure = figures[max(0, index-frames[index].GetReferenceDistance())]
	}
	return frames
}

// decodeFrames returns ffmpeg's planar 4:2:0 pictures in presentation order.
func decodeFrames(t *testing.T, frames []Frame) [][]byte {
	mediatest.RequireProgram(t, "ffmpeg")
	var stream, messages bytes.Buffer
	for _, frame := range frames {
		for nalUnit := range media.NALUnits(NewGenerator(1).AppendFrame(nil, &frame, true)) {
			stream.WriteString("\x00\x00\x00\x01")
			stream.Write(nalUnit)
		}
	}
	decoder := exec.CommandContext(t.Context(), "ffmpeg", "-v", "warning", "-xerror", "-err_detect",
		"+bitstream+buffer+explode+careful+compliant",
		"-f", "h264", "-i", "-", "-fps_mode", "passthrough", "-f", "rawvideo", "-")
	decoder.Stdin, decoder.Stderr = &stream, &messages
	output, err := decoder.Output()
	require.Empty(t, messages.String())
	require.NoError(t, err)
	size := frames[0].Format.getEncoderFormat()
	pictures := slices.Collect(slices.Chunk(output, size.Width*size.Height*3/2))
	require.Equal(t, len(frames), len(pictures))
	return pictures
}

// measurePSNR compares the luma and red difference samples of a region.
func measurePSNR(decoded []byte, width int, expected *image.YCbCr, region image.Rectangle) float64 {
	squaredError := 0.0
	for y := region.Min.Y; y < region.Max.Y; y++ {
		for x := region.Min.X; x < region.Max.X; x++ {
			luma := float64(decoded[y*width+x]) - float64(expected.Y[expected.YOffset(x, y)])
			red := float64(decoded[len(decoded)*5/6+y/2*width/2+x/2]) - float64(expected.Cr[expected.COffset(x, y)])
			squaredError += (luma*luma + red*red) / 2
		}
	}
	return 10 * math.Log10(255*255*float64(region.Dx()*region.Dy())/squaredError)
}

func TestDecodedPicturesMatchTheScene(t *testing.T) {
	figures := []int{0, 0, 0, 0, 1, 1, 1, 2, 2, 2, 2, 2, 2, 2, 0, 0, 0, 1, 1, 1}
	for index, testCase := range []struct {
		format  Format
		minPSNR float64
	}{
		{smallFormat, 25}, {Format{Height: 90, SliceCount: 31}, 25},
		{Format{Height: 180, SliceCount: 7}, 31}, {Format{Height: 180, SliceCount: 1, BFrames: true}, 31},
		{Format{Height: 360, SliceCount: 1}, 37}, {Format{Height: 360, SliceCount: 3, BFrames: true}, 37},
	} {
		t.Run(fmt.Sprint(testCase.format), func(t *testing.T) {
			t.Parallel()
			size, variant := testCase.format.getEncoderFormat(), index%scene.VariantCount
			frames := buildFrames(testCase.format, variant, 10, figures)
			decoded, view := decodeFrames(t, frames), scene.NewView(variant, size.Width, size.Height)
			background := view.RenderBackground()
			first, firstRegion := view.RenderFigure(background, 0)
			second, secondRegion := view.RenderFigure(background, 1)
			for frameIndex, frame := range frames {
				if frame.GetReorderOffset() < 0 {
					continue // A B-frame is a blend of its references.
				}
				expected, picture := []*image.YCbCr{background, first, second}[frame.Figure],
					decoded[frameIndex+frame.GetReorderOffset()]
				for _, region := range []image.Rectangle{image.Rect(0, 20, size.Width, size.Height), firstRegion, secondRegion} {
					require.Greater(t, measurePSNR(picture, size.Width, expected, region), testCase.minPSNR, "frame %d, region %v",
						frameIndex, region)
				}
			}
		})
	}
}

func TestExtremeGOPLengthsDecode(t *testing.T) {
	decodeFrames(t, buildFrames(smallFormat, 0, 1, make([]int, 5)))
	decodeFrames(t, buildFrames(Format{Height: 90, SliceCount: 2, BFrames: true}, 0, 1501, make([]int, 1502)))
}

func TestVerifierDetectsEveryChangedByte(t *testing.T) {
	generator := NewGenerator(1)
	frame := Frame{Sequence: 9, Format: smallFormat, Size: 3000, Figure: 1}
	data := generator.AppendFrame(nil, &frame, true)
	require.InDelta(t, frame.Size, len(data), 4)
	for _, valid := range [][]byte{data, generator.AppendFrame(nil, &frame, false)} {
		frameMarker, err := generator.VerifyFrame(valid)
		require.NoError(t, err)
		require.True(t, frameMarker.Keyframe && frameMarker.Intrusion && frameMarker.Sequence == 9)
	}
	for offset := range data {
		changed := slices.Clone(data)
		changed[offset] ^= 1 << (offset % 8)
		for _, invalid := range [][]byte{changed, data[:offset], slices.Insert(slices.Clone(data), offset+1, 1)} {
			_, err := generator.VerifyFrame(invalid)
			require.Error(t, err, "offset %d", offset)
		}
	}
	_, err := NewGenerator(2).VerifyFrame(data)
	require.ErrorContains(t, err, "differs at byte")
}

func TestPaddingIsIncompressibleAndHasNoStartCodes(t *testing.T) {
	var padding []byte
	for _, frame := range buildFrames(smallFormat, 0, 100, make([]int, 100)) {
		nalUnit := NewGenerator(1).appendPadding(nil, &frame, frame.Size)[lengthPrefixSize:]
		require.False(t, bytes.Contains(nalUnit, []byte{0, 0}))
		padding = append(padding, nalUnit...)
	}
	var compressed bytes.Buffer
	compressor, err := flate.NewWriter(&compressed, flate.BestCompression)
	require.NoError(t, err)
	_, err = compressor.Write(padding)
	require.NoError(t, err)
	require.NoError(t, compressor.Close())
	require.Greater(t, compressed.Len(), len(padding)*99/100)
}

func BenchmarkVerifyFrame(b *testing.B) {
	generator, totalSize := NewGenerator(1), 0
	var gop [][]byte
	for _, frame := range buildFrames(Format{Height: 720, SliceCount: 1}, 0, 25, make([]int, 25)) {
		frame.Size, frame.SecondChanged = 12_820, false
		if frame.GOPIndex == 0 {
			frame.Size *= 15
		}
		gop, totalSize = append(gop, generator.AppendFrame(nil, &frame, true)), totalSize+frame.Size
	}
	b.SetBytes(int64(totalSize))
	b.ReportAllocs()
	for b.Loop() {
		for _, data := range gop {
			if _, err := generator.VerifyFrame(data); err != nil {
				b.Fatal(err)
			}
		}
	}
}
