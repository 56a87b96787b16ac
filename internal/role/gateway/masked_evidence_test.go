package gateway

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/evidence"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

func encodeWhiteFrames(t *testing.T, start clock.Time, size, encoderOptions string) []media.Frame {
	frames := mediatest.ReadFrames(t, mediatest.EncodeClip(t, "color=white:rate=25:duration=2:size="+size, encoderOptions))
	return mediatest.ShiftFrames(frames, start.Sub(mediatest.Origin))
}

// verifyDownload returns the manifest of a zip file and the path of its video.
func (g *testGateway) verifyDownload(archive, cellName string) (evidence.Manifest, string) {
	path := filepath.Join(g.t.TempDir(), "export.zip")
	require.NoError(g.t, os.WriteFile(path, []byte(archive), 0o600))
	key, err := evidence.ParsePublicKey([]byte(g.get("/evidence-key.pem?cell=" + cellName).body))
	require.NoError(g.t, err)
	manifest, err := evidence.VerifyArchive(path, key)
	require.NoError(g.t, err)
	files, err := zip.NewReader(strings.NewReader(archive), int64(len(archive)))
	require.NoError(g.t, err)
	require.NoError(g.t, os.CopyFS(path+".d", files))
	return manifest, filepath.Join(path+".d", manifest.Video.File)
}

// describeQuadrants returns, by milliseconds after start, a letter for each quadrant of each frame: b if all its pixels are
// black, w if all are white, and otherwise ?.
func describeQuadrants(t *testing.T, path string, manifest evidence.Manifest, start clock.Time) map[int64]string {
	const width, height = 64, 48
	pixels := mediatest.RunFFmpeg(t, append([]string{"-i", path}, strings.Fields("-fps_mode passthrough -pix_fmt gray -f rawvideo -")...)...)
	times, err := exec.Command("ffprobe", "-loglevel", "error", "-show_entries", "packet=pts_time", "-of", "csv=p=0", path).Output()
	require.NoError(t, err)
	require.Len(t, pixels, len(strings.Fields(string(times)))*width*height)
	described := map[int64]string{}
	for index, text := range strings.Fields(string(times)) {
		var quadrants [4][]byte
		for position, pixel := range pixels[index*width*height:][:width*height] {
			quadrant := position/(width*height/2)*2 + position%width/(width/2)
			quadrants[quadrant] = append(quadrants[quadrant], pixel)
		}
		seconds, err := strconv.ParseFloat(text, 64)
		require.NoError(t, err)
		offset := manifest.Video.FirstFrameTime.Sub(start.Std()) + time.Duration(seconds*float64(time.Second))
		for _, quadrant := range quadrants {
			letter := "?"
			if slices.Max(quadrant) < 64 {
				letter = "b"
			} else if slices.Min(quadrant) > 192 {
				letter = "w"
			}
			described[offset.Round(time.Millisecond).Milliseconds()] += letter
		}
	}
	return described
}

func TestMaskedExportCoversExactlyItsRegionsAndIntervals(t *testing.T) {
	t.Parallel()
	for _, encoderOptions := range []string{mediatest.H264, mediatest.H264BFrames, mediatest.H265OpenGOP} {
		t.Run(encoderOptions, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			start := f.putCamera("a", "east")
			f.advanceClock(time.Minute)
			// The picture's size changes in a gap.
			frames := slices.Concat(encodeWhiteFrames(t, start, "64x48", encoderOptions),
				encodeWhiteFrames(t, start.Add(5*time.Second), "128x96", encoderOptions))
			f.recordFrames("a", frames, 25)
			f.storeGap("a", start.Add(2*time.Second), cluster.CauseCameraStalled)
			getTime := func(milliseconds time.Duration) clock.Time { return start.Add(milliseconds * time.Millisecond) }
			query := url.Values{"start": {getTime(500).String()}, "end": {getTime(6600).String()}, "mask": {
				"0,0,0.5,0.5", fmt.Sprintf("0.5,0.5,1,1@%s/%s", getTime(1000), getTime(5480)), fmt.Sprintf("0.5,0,1,0.5@%s/", getTime(6001)),
			}}.Encode()
			response := f.get("/cameras/a/masked-evidence.zip?" + query)
			require.Equal(t, http.StatusOK, response.status, response.body)
			manifest, path := f.verifyDownload(response.body, "")

			// The frame at 6000 ms still shows at 6001.
			expected := map[int64]string{}
			for _, frame := range frames {
				if offset := frame.GetPresentationTime().Sub(start).Milliseconds(); offset >= 500 && offset < 6600 {
					letters := map[bool]string{true: "b", false: "w"}
					expected[offset] = "b" + letters[offset >= 6000] + "w" + letters[offset >= 1000 && offset < 5480]
				}
			}
			require.Equal(t, expected, describeQuadrants(t, path, manifest, start))
			getInterval := func(from, to time.Duration) api.Interval {
				return api.Interval{Start: getTime(from).Std(), End: getTime(to).Std()}
			}
			require.Equal(t, []api.Mask{
				{Region: api.Region{0, 0, 0.5, 0.5}, Interval: getInterval(500, 6600)},
				{Region: api.Region{0.5, 0.5, 1, 1}, Interval: getInterval(1000, 5480)},
				{Region: api.Region{0.5, 0, 1, 0.5}, Interval: getInterval(6001, 6600)},
			}, manifest.Masks)
			require.Equal(t, []api.Interval{getInterval(500, 2000), getInterval(5000, 6600)}, manifest.Recorded)
			require.Equal(t, []evidence.Gap{{Interval: getInterval(2000, 5000), Cause: "camera_stalled", Message: manifest.Gaps[0].Message}},
				manifest.Gaps)
			unmasked, _ := f.verifyDownload(f.get("/cameras/a/evidence.zip?"+query).body, "")
			require.Equal(t, unmasked.Video, manifest.Original)
			require.NotEqual(t, unmasked.Format, manifest.Format)
		})
	}
}

func TestMaskedExportListsFramesThatDoNotDecodeAsGaps(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "east")
	f.advanceClock(time.Minute)
	frames := encodeWhiteFrames(t, start, "64x48", mediatest.H264)
	frames[24].Data = []byte{0, 0, 0, 2, 0x41, 0}
	f.recordFrames("a", frames, 25)
	manifest, path := f.verifyDownload(f.get(fmt.Sprintf("/cameras/a/masked-evidence.zip?mask=0,0,1,1&start=%s&end=%s", start,
		start.Add(2*time.Second))).body, "")
	require.Len(t, describeQuadrants(t, path, manifest, start), 49)
	require.Equal(t, []evidence.Gap{{
		Interval: api.Interval{Start: frames[24].Time.Std(), End: frames[25].Time.Std()}, Cause: evidence.CauseNotExported,
	}}, manifest.Gaps)
}

func TestHubStreamsACellsMaskedExportWithItsProgress(t *testing.T) {
	t.Parallel()
	central := newFixture(t)
	north := central.startCell(t, "north", "east")
	start := north.getTime()
	north.recordFrames("north.east", encodeWhiteFrames(t, start, "64x48", mediatest.H264), 25)
	north.advanceClock(time.Minute)
	path := fmt.Sprintf("/cameras/north.east/masked-evidence?mask=0,0,1,0.5&start=%s&end=%s", start, start.Add(2*time.Second))
	require.Equal(t, http.StatusForbidden, central.send(central.createToken("admin", "west").Token, http.MethodGet, path, "").status)
	response := central.send(central.createToken("viewer", "east").Token, http.MethodGet, path, "")
	require.Equal(t, http.StatusOK, response.status, response.body)
	var archive []byte
	var progress []float64
	for line := range strings.Lines(response.body) {
		var part api.ExportPart
		require.NoError(t, json.Unmarshal([]byte(line), &part))
		archive, progress = append(archive, part.Data...), append(progress, part.Progress)
	}
	require.IsNonDecreasing(t, progress)
	require.InDelta(t, 0.98, progress[len(progress)-1], 0.001)
	manifest, videoPath := central.verifyDownload(string(archive), "north")
	require.Equal(t, "bbww", describeQuadrants(t, videoPath, manifest, start)[0])
	waitUntil(t, "the hub has audited the masks", func() bool {
		return strings.Contains(central.get("/audit?action=export_evidence&site=east").body, "masks [0,0,1,0.5@")
	})
}

func TestMaskedExportRefusesBadMasksAndExcessWork(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func(config *Config) { config.MaxMaskedExports = 1 })
	start := f.putCamera("a", "east")
	f.recordFrames("a", encodeWhiteFrames(t, start, "64x48", mediatest.H264), 25)
	f.advanceClock(2 * time.Hour)
	export := func(from, to time.Duration, masks ...string) error {
		response, err := f.client.Open(t.Context(), "/cameras/a/masked-evidence",
			url.Values{"start": {start.Add(from).String()}, "end": {start.Add(to).String()}, "mask": masks})
		if err == nil {
			defer response.Body.Close()
			_, err = io.Copy(io.Discard, response.Body)
		}
		return err
	}
	for mask, message := range map[string]string{
		"0,0,1,1.5": `"1.5" is not a number in 0..1`, "0,0,NaN,1": "is not a number", "0.5,0,0.5,1": "top left", "0,0,1": "top left",
		"0,0,1,1@" + start.String(): "no slash", "0,0,1,1@noon/": "RFC 3339", fmt.Sprintf("0,0,1,1@%s/%[1]s", start): "END is not after START",
		fmt.Sprintf("0,0,1,1@%s/", start.Add(time.Second)): "outside the export", "0,0,1,1@/0001-01-01T00:00:00Z": "outside the export",
	} {
		requireProblem(t, export(0, time.Second, "0,0,1,1", mask), http.StatusUnprocessableEntity, message)
	}
	requireProblem(t, export(0, time.Second), http.StatusUnprocessableEntity, "give 1 to 64")
	requireProblem(t, export(0, time.Second, slices.Repeat([]string{"0,0,1,1"}, 65)...), http.StatusUnprocessableEntity, "65 masks")
	requireProblem(t, export(0, 61*time.Minute, "0,0,1,1"), http.StatusUnprocessableEntity, "at most 1h")
	requireProblem(t, export(time.Millisecond, 2*time.Millisecond, "0,0,1,1"), http.StatusNotFound, "has no video")
	requireProblem(t, export(time.Minute, 2*time.Minute, "0,0,1,1"), http.StatusNotFound, "has no video")
	require.NoError(t, export(0, time.Second, slices.Repeat([]string{"0,0,1,1"}, 64)...))
	f.server.playback.maskingSlots <- struct{}{}
	requireProblem(t, export(0, time.Second, "0,0,1,1"), http.StatusServiceUnavailable, "--max-masked-exports")
}

func TestMaskedExportNamesAMissingEncoder(t *testing.T) {
	t.Setenv("PATH", "")
	f := newFixture(t)
	start := f.putCamera("a", "east")
	f.recordFrames("a", newOpaqueFrames(start, time.Second, 100), 25)
	f.advanceClock(time.Minute)
	response := f.get("/cameras/a/masked-evidence.zip?mask=0,0,1,1")
	require.Equal(t, http.StatusServiceUnavailable, response.status)
	require.Contains(t, response.body, "with libx264, on the gateway")
}
