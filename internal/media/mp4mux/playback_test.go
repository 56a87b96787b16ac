package mp4mux

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

var encoders = map[string]string{
	"h264": mediatest.H264, "h264_b_frames": mediatest.H264BFrames, "h265": mediatest.H265,
	"h265_open_gop": mediatest.H265OpenGOP,
}

func encodeFrames(t *testing.T, size, encoder string) (frames []media.Frame, checksums []string) {
	path := mediatest.EncodeClip(t, "testsrc2=duration=4:size="+size, encoder)
	checksums, _ = mediatest.DecodeFile(t, path)
	return mediatest.ReadFrames(t, path), checksums
}

// exportFrames writes runs of frames with a gap between each two.
func exportFrames(t *testing.T, runs ...[]media.Frame) []byte {
	var output bytes.Buffer
	writer := NewMP4Writer(&output)
	for _, frames := range runs {
		writer.MarkGap()
		for _, frame := range frames {
			require.NoError(t, writer.WriteFrame(frame))
		}
	}
	require.NoError(t, writer.Close())
	return output.Bytes()
}

// selectFrames returns the frames that are shown in [start, end) of the clip.
func selectFrames(frames []media.Frame, start, end time.Duration) []media.Frame {
	return slices.DeleteFunc(slices.Clone(frames), func(frame media.Frame) bool {
		shown := frame.Time.Sub(frames[0].Time) + frame.PresentationOffset - frames[0].PresentationOffset
		return shown < start || shown >= end
	})
}

func runForEachEncoder(t *testing.T, test func(t *testing.T, encoder string, frames []media.Frame, expected []string)) {
	t.Parallel()
	for name, encoder := range encoders {
		t.Run(name, func(t *testing.T) {
			frames, expected := encodeFrames(t, "320x180", encoder)
			test(t, encoder, frames, expected)
		})
	}
}

func TestExportStartsAtFirstKeyframe(t *testing.T) {
	runForEachEncoder(t, func(t *testing.T, _ string, frames []media.Frame, expected []string) {
		actual, _ := mediatest.DecodeBytes(t, exportFrames(t, frames[10:]))
		require.Equal(t, expected[25:], actual)
	})
}

func TestExportKeepsTimesAcrossGap(t *testing.T) {
	runForEachEncoder(t, func(t *testing.T, _ string, frames []media.Frame, expected []string) {
		for _, extra := range []time.Duration{0, 20 * time.Hour} {
			later := mediatest.ShiftFrames(selectFrames(frames, 3*time.Second, time.Minute), extra)
			actual, times := mediatest.DecodeBytes(t, exportFrames(t, frames[:21], later))
			require.Equal(t, slices.Concat(expected[:21], expected[75:]), actual)
			require.Equal(t, 800*time.Millisecond, times[20]-times[0])
			require.Equal(t, 3*time.Second+extra, times[21]-times[0])
			require.IsIncreasing(t, times)
		}
	})
}

func TestExportKeepsLeadingFramesAfterAPauseBeforeAKeyframe(t *testing.T) {
	frames, expected := encodeFrames(t, "192x108", mediatest.H265OpenGOP)
	for index, frame := range frames {
		if frame.Keyframe {
			paused := slices.Concat(frames[:index], mediatest.ShiftFrames(frames[index:], time.Second))
			actual, _ := mediatest.DecodeBytes(t, exportFrames(t, paused))
			require.Equal(t, expected, actual)
		}
	}
}

func TestExportFollowsResolutionChanges(t *testing.T) {
	runForEachEncoder(t, func(t *testing.T, encoder string, frames []media.Frame, expected []string) {
		smallFrames, smallExpected := encodeFrames(t, "192x108", encoder)
		actual, _ := mediatest.DecodeBytes(t, exportFrames(t, slices.Concat(
			frames, mediatest.ShiftFrames(smallFrames, 4*time.Second), mediatest.ShiftFrames(frames, 8*time.Second))))
		require.Equal(t, slices.Concat(expected, smallExpected, expected), actual)
	})
}

func TestFragmentsPlayAsHLS(t *testing.T) {
	runForEachEncoder(t, func(t *testing.T, _ string, frames []media.Frame, expected []string) {
		files := map[string]*bytes.Buffer{"init.mp4": {}}
		require.NoError(t, WriteInit(files["init.mp4"], frames[0].Parameters))
		require.NoError(t, new(fmp4.Init).Unmarshal(bytes.NewReader(files["init.mp4"].Bytes())))
		playlist := "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:1\n#EXT-X-MAP:URI=\"init.mp4\"\n"
		for chunk := range slices.Chunk(frames, 20) {
			name := fmt.Sprintf("%d.m4s", len(files))
			files[name], playlist = &bytes.Buffer{}, playlist+"#EXTINF:0.8,\n"+name+"\n"
			require.NoError(t, WriteFragment(files[name], Fragment{
				Sequence: uint32(len(files)), Origin: mediatest.Origin, End: chunk[0].Time.Add(800 * time.Millisecond),
				Frames: chunk,
			}))
			require.NoError(t, new(fmp4.Parts).Unmarshal(files[name].Bytes()))
		}
		files["index.m3u8"] = bytes.NewBufferString(playlist + "#EXT-X-ENDLIST\n")
		directory := t.TempDir()
		for name, contents := range files {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), contents.Bytes(), 0o600))
		}
		actual, _ := mediatest.DecodeFile(t, filepath.Join(directory, "index.m3u8"))
		require.Equal(t, expected, actual)
	})
}

func TestExportErrors(t *testing.T) {
	var output bytes.Buffer
	writer := NewMP4Writer(&output)
	h264, h265 := &media.Parameters{Codec: media.H264}, &media.Parameters{Codec: media.H265}
	require.NoError(t, writer.WriteFrame(media.Frame{Time: 1, Parameters: h264}))
	require.ErrorIs(t, writer.Close(), ErrNoFrames)
	require.Zero(t, output.Len())
	require.NoError(t, writer.WriteFrame(media.Frame{Time: 2, Keyframe: true, Parameters: h264}))
	require.ErrorIs(t, writer.WriteFrame(media.Frame{Time: 3, Keyframe: true, Parameters: h265}), ErrCodecChanged)
	require.NoError(t, writer.Close())
}

func TestSeekIndexIsBoundedAndEvenlySpaced(t *testing.T) {
	var index seekIndex
	for offset := range int64(7 * maxSeekPointCount) {
		index.addPoint(seekPoint{fileOffset: offset})
	}
	require.Len(t, index.points, maxSeekPointCount*7/8)
	for position, point := range index.points {
		require.EqualValues(t, 8*position, point.fileOffset)
	}
}

// BenchmarkExport packages a 4 Mbit/s stream from 512 MB of memory, which does not fit in a cache.
func BenchmarkExport(b *testing.B) {
	const frameSize, frameCount = 20_000, 25_600
	video := bytes.Repeat(media.AppendNALUnit(nil, bytes.Repeat([]byte{0x41}, frameSize-4)), frameCount)
	writer := NewMP4Writer(io.Discard)
	frame := media.Frame{Time: mediatest.Origin, Parameters: &media.Parameters{Codec: media.H264}}
	b.SetBytes(frameSize)
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		frame.Time, frame.Keyframe = frame.Time.Add(40*time.Millisecond), index%25 == 0
		frame.Data = video[index%frameCount*frameSize:][:frameSize]
		require.NoError(b, writer.WriteFrame(frame))
	}
}
