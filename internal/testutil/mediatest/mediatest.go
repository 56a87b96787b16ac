// Package mediatest encodes and decodes test video with ffmpeg, as a reference that we did not write.
package mediatest

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/pmp4"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
)

// Origin is the Time of the first frame that ReadFrames returns.
const Origin = clock.Time(1_800_000_000 * time.Second)

// Encoder options for 25 fps with a 1 s GOP.
const (
	H264        = "-c:v libx264 -preset veryfast -g 25 -sc_threshold 0 -bf 0"
	H264BFrames = "-c:v libx264 -preset veryfast -g 25 -sc_threshold 0 -bf 3 -b_strategy 0 -slices 4"
	H265        = "-c:v libx265 -preset ultrafast -x265-params log-level=error:pools=1:keyint=25:scenecut=0:bframes=0:open-gop=0"
	H265OpenGOP = "-c:v libx265 -preset ultrafast -x265-params log-level=error:pools=1:keyint=25:scenecut=0:bframes=4:open-gop=1"
)

// RequireProgram skips the test if a program is not on the PATH. With CI set, it fails instead.
func RequireProgram(t testing.TB, name string) {
	t.Helper()
	if _, err := exec.LookPath(name); err != nil {
		SkipUnlessCI(t, name)
	}
}

// SkipUnlessCI ends a test that lacks a dependency.
func SkipUnlessCI(t testing.TB, dependency string) {
	t.Helper()
	require.Empty(t, os.Getenv("CI"), "%s is not installed", dependency)
	t.Skipf("%s is not installed", dependency)
}

// RunFFmpeg returns ffmpeg's standard output, and fails the test if ffmpeg logs any error.
func RunFFmpeg(t testing.TB, arguments ...string) []byte {
	t.Helper()
	RequireProgram(t, "ffmpeg")
	command := exec.CommandContext(t.Context(), "ffmpeg",
		append([]string{"-nostdin", "-loglevel", "error"}, arguments...)...)
	var stderr strings.Builder
	command.Stderr = &stderr
	output, err := command.Output()
	require.Empty(t, stderr.String())
	require.NoError(t, err)
	return output
}

// EncodeClip encodes a libavfilter source graph and returns the path of the MP4 file.
func EncodeClip(t testing.TB, source, encoderOptions string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "clip.mp4")
	RunFFmpeg(t, slices.Concat([]string{"-f", "lavfi", "-i", source, "-pix_fmt", "yuv420p", "-threads", "1"},
		strings.Fields(encoderOptions), []string{"-movflags", "faststart", path})...)
	return path
}

// ReadFrames returns the frames of a file from EncodeClip in decode order.
func ReadFrames(t testing.TB, path string) []media.Frame {
	t.Helper()
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	var presentation pmp4.Presentation
	require.NoError(t, presentation.Unmarshal(bytes.NewReader(contents)))
	track := presentation.Tracks[0]
	var parameters *media.Parameters
	switch codec := track.Codec.(type) {
	case *codecs.H264:
		parameters = &media.Parameters{Codec: media.H264, SPS: codec.SPS, PPS: codec.PPS}
	case *codecs.H265:
		parameters = &media.Parameters{Codec: media.H265, VPS: codec.VPS, SPS: codec.SPS, PPS: codec.PPS}
	}
	var frames []media.Frame
	decodeTime, timescale := Origin, time.Duration(track.TimeScale)
	for _, sample := range track.Samples {
		data, err := sample.GetPayload()
		require.NoError(t, err)
		frames = append(frames, media.Frame{
			Time: decodeTime, PresentationOffset: time.Duration(sample.PTSOffset) * time.Second / timescale,
			Keyframe: !sample.IsNonSyncSample, Data: data, Parameters: parameters,
		})
		decodeTime = decodeTime.Add(time.Duration(sample.Duration) * time.Second / timescale)
	}
	return frames
}

// DecodeFile returns the checksum and time of each decoded picture, in presentation order.
func DecodeFile(t testing.TB, path string) (checksums []string, times []time.Duration) {
	t.Helper()
	output := RunFFmpeg(t, append([]string{"-threads", "1", "-i", path},
		strings.Fields("-noautoscale -fps_mode passthrough -enc_time_base 1:1000 -f framemd5 -")...)...)
	for line := range strings.Lines(string(output)) {
		if fields := strings.Fields(strings.ReplaceAll(line, ",", " ")); line[0] != '#' {
			milliseconds, err := strconv.Atoi(fields[2])
			require.NoError(t, err)
			checksums, times = append(checksums, fields[5]), append(times, time.Duration(milliseconds)*time.Millisecond)
		}
	}
	return checksums, times
}

// DecodeBytes is DecodeFile for the contents of an MP4 file.
func DecodeBytes(t testing.TB, contents []byte) (checksums []string, times []time.Duration) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "video.mp4")
	require.NoError(t, os.WriteFile(path, contents, 0o600))
	return DecodeFile(t, path)
}

// ShiftFrames returns a copy of frames whose times are later by offset.
func ShiftFrames(frames []media.Frame, offset time.Duration) []media.Frame {
	shifted := slices.Clone(frames)
	for index := range shifted {
		shifted[index].Time = shifted[index].Time.Add(offset)
	}
	return shifted
}
