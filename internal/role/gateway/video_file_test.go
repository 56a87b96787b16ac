package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/testutil/knownbug"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

const h264OpenGOP = mediatest.H264BFrames + " -x264-params open-gop=1:b-pyramid=none"

func (f *fixture) createIntervalLink(start clock.Time, from, until time.Duration) api.PlaybackLink {
	return f.createLink(api.PlaybackLinkRequest{Start: new(start.Add(from).Std()), End: new(start.Add(until).Std())})
}

func encodeFrames(t *testing.T, source, encoderOptions string, start clock.Time) []media.Frame {
	return mediatest.ShiftFrames(mediatest.ReadFrames(t, mediatest.EncodeClip(t, source, encoderOptions)),
		start.Sub(mediatest.Origin))
}

func TestEveryRangeEqualsThatPartOfTheWholeFile(t *testing.T) {
	t.Parallel()
	for _, encoderOptions := range []string{h264OpenGOP, mediatest.H265OpenGOP} {
		f := newFixture(t)
		start, _ := f.recordClip(encoderOptions, 7)
		path := fmt.Sprintf("/cameras/a/video.mp4?start=%s&end=%s", start.Add(1500*time.Millisecond),
			start.Add(7500*time.Millisecond))
		whole, other := f.get(path), f.startGateway(t, "gateway-1")
		other.advanceClock(time.Minute)
		require.Equal(t, strconv.Itoa(len(whole.body)), whole.header.Get("Content-Length"))
		for range 40 {
			first := rand.N(len(whole.body))
			last := first + rand.N(len(whole.body)-first)
			part := other.send(getAdminToken(), http.MethodGet, path, "", http.Header{
				"Range": {fmt.Sprintf("bytes=%d-%d", first, last)}, "If-Range": {whole.header.Get("ETag")},
			})
			require.Equal(t, http.StatusPartialContent, part.status)
			require.True(t, whole.body[first:last+1] == part.body, "bytes %d to %d", first, last)
		}
		growing := f.send(getAdminToken(), http.MethodGet, "/cameras/a/video.mp4", "", http.Header{"Range": {"bytes=100-"}})
		require.Equal(t, http.StatusOK, growing.status, "a file without a fixed interval cannot be resumed")
	}
}

func TestPlayerGetsTheDurationAndShapeAndSeeks(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start, checksums := f.recordClip(mediatest.H264+" -vf setsar=4/3 -color_range pc", 10)
	url := f.createIntervalLink(start, 0, 8*time.Second).MP4URL
	response := f.getLink(url)
	require.Equal(t, "*", response.header.Get("Access-Control-Allow-Origin"))
	require.Contains(t, response.body, "pasp\x00\x00\x00\x04\x00\x00\x00\x03")
	require.Contains(t, response.body, "colrnclx")
	output, err := exec.Command("ffprobe", "-v", "error", "-show_entries", "format=duration", "-of", "csv=p=0",
		url).Output()
	require.NoError(t, err)
	require.Equal(t, "8.000000\n", string(output))
	sought := mediatest.RunFFmpeg(t, "-ss", "7.2", "-i", url, "-frames:v", "1", "-f", "framemd5", "-")
	require.Contains(t, string(sought), checksums[180])
}

func TestExportAndPlaylistCoverTheirStartInPresentationTime(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	f.advanceClock(time.Minute)
	path := mediatest.EncodeClip(t, "testsrc2=size=160x120:rate=25:duration=4", h264OpenGOP)
	checksums, _ := mediatest.DecodeFile(t, path)
	frames := mediatest.ShiftFrames(mediatest.ReadFrames(t, path), start.Sub(mediatest.Origin))
	f.recordFrames("a", frames, 25)
	for index := 45; index < 55; index++ {
		shownAt := frames[0].PresentationOffset + time.Duration(index)*frameInterval
		link := f.createIntervalLink(start, shownAt, shownAt+frameInterval)
		for _, url := range []string{link.MP4URL, link.HLSURL} {
			decoded, _ := mediatest.DecodeFile(t, url)
			require.Contains(t, decoded, checksums[index], "frame %d from %s", index, url)
			require.Subset(t, checksums, decoded, "a leading frame was decoded without its references")
		}
	}
}

func TestExportWaitsForVideoInFlight(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	frames := newOpaqueFrames(start, 2*time.Second, 100)
	f.recordFrames("a", frames[:25], 25)
	f.advanceClock(start.Add(1900 * time.Millisecond).Sub(f.getTime()))
	path := fmt.Sprintf("/cameras/a/video.mp4?start=%s&end=%s", start, start.Add(2*time.Second))
	early := make(chan testResponse)
	go func() { early <- f.get(path) }()
	time.Sleep(300 * time.Millisecond)
	f.recordFrames("a", frames[25:], 25)
	require.Equal(t, f.get(path).body, (<-early).body)
}

func TestCodecChangeNeverLooksLikeACompleteFile(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	f.advanceClock(time.Minute)
	var frames []media.Frame
	for index, options := range []string{mediatest.H264, mediatest.H265, mediatest.H264} {
		frames = append(frames, encodeFrames(t, "testsrc2=size=160x120:rate=25:duration=1", options,
			start.Add(time.Duration(index)*time.Second))...)
	}
	f.recordFrames("a", frames, 25)
	require.Equal(t, http.StatusUnprocessableEntity,
		f.getLink(f.createIntervalLink(start, 0, 2*time.Second).MP4URL).status)
	response, err := http.Get(f.createIntervalLink(start, 0, 3*time.Second).MP4URL)
	require.NoError(t, err)
	defer response.Body.Close()
	size, _ := io.Copy(io.Discard, response.Body)
	require.Less(t, size, response.ContentLength, "the declared length shows the failure behind an HTTP/1.0 proxy too")
}

func TestPlaylistsHaveAnInitializationSectionForEachPictureSize(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	f.advanceClock(10 * time.Second)
	f.recordFrames("a", slices.Concat(
		encodeFrames(t, "testsrc2=size=320x180:rate=25:duration=5", mediatest.H264, start),
		encodeFrames(t, "testsrc2=size=640x480:rate=25:duration=2", mediatest.H264, start.Add(5*time.Second))), 25)
	master := strings.Fields(f.getLink(f.createLink(api.PlaybackLinkRequest{}).HLSURL).body)
	for _, url := range []string{
		f.createIntervalLink(start, 0, 7*time.Second).HLSURL, "/cameras/a/" + master[len(master)-1],
	} {
		var sizes []string
		for line := range strings.Lines(f.getLink(url).body) {
			if uri, isMap := strings.CutPrefix(strings.TrimSpace(line), "#EXT-X-MAP:URI="); isMap {
				_, entry, _ := strings.Cut(f.getLink("/cameras/a/"+strings.Trim(uri, `"`)).body, "avc1")
				sizes = append(sizes, entry[24:28])
			}
		}
		require.Equal(t, []string{"\x01\x40\x00\xb4", "\x02\x80\x01\xe0"}, sizes, url)
	}
}

func TestLinksNameTheProxy(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.putCamera("a", "")
	configured := f.startGateway(t, "gateway-1", func(config *Config) { config.PublicURL = "https://soc.example/video/" })
	forwarded := http.Header{
		"X-Forwarded-Host": {"soc.example"}, "X-Forwarded-Proto": {"https"}, "X-Forwarded-Prefix": {"/video"},
	}
	for gateway, header := range map[*testGateway]http.Header{f.testGateway: forwarded, configured: nil} {
		var link api.PlaybackLink
		require.NoError(t,
			json.Unmarshal([]byte(gateway.send(getAdminToken(), http.MethodPost, "/cameras/a/playback-links", "", header).body),
				&link))
		require.True(t, strings.HasPrefix(link.HLSURL, "https://soc.example/video/api/v1/cameras/a/live.m3u8?"), link.HLSURL)
	}
}

func TestRangeOfAChangedFileNeedsItsVersion(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	other := f.startGateway(t, "gateway-1")
	f.advanceClock(time.Minute)
	other.advanceClock(time.Minute)
	frames := newOpaqueFrames(start, 3*time.Second, 100)
	path := fmt.Sprintf("/cameras/a/video.mp4?start=%s&end=%s", start, start.Add(3*time.Second))
	getStatus := func(gateway *testGateway, byteRange string) int {
		return gateway.send(getAdminToken(), http.MethodGet, path, "", http.Header{"Range": {byteRange}}).status
	}
	f.recordFrames("a", frames[:25], 25)
	require.Equal(t, http.StatusPartialContent, getStatus(f.testGateway, "bytes=100-"))
	f.recordFrames("a", frames[50:], 25)
	require.Equal(t, http.StatusOK, getStatus(f.testGateway, "bytes=100-"))

	epoch, err := f.sender.OpenImport(t.Context(), cluster.Camera{ID: "a"})
	require.NoError(t, err)
	var builder segment.Builder
	for _, frame := range frames[25:50] {
		builder.AddFrame(frame)
	}
	imported := builder.Finish("a", clock.Interval{Start: frames[25].Time, End: frames[50].Time})
	require.NoError(t, epoch.Append(t.Context(), imported))
	_, err = epoch.Commit(t.Context())
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, getStatus(other, "bytes=100-"))
	require.Equal(t, http.StatusPartialContent, getStatus(other, "bytes=0-"))
	require.Equal(t, http.StatusPartialContent, getStatus(other, "bytes=100-"), "a player seeks in its version")
}

func TestRangeIsIgnoredIfTheGOPBeforeALateKeyframeMayHaveExpired(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	frames := newOpaqueFrames(start, 2*time.Second, 100)
	for index := range frames {
		frames[index].PresentationOffset = 2 * frameInterval
	}
	f.recordFrames("a", frames, 25)
	f.advanceClock(time.Minute)
	_, err := f.client.CreateHold(t.Context(), "a", api.HoldRequest{Start: frames[1].Time.Std(), End: frames[40].Time.Std()})
	require.NoError(t, err)
	response := f.send(getAdminToken(), http.MethodPut, "/retention", `{"retention": "1s", "confirm": true}`)
	require.Less(t, response.status, http.StatusMultipleChoices, response.body)
	waitUntil(t, "the time before the hold has expired", func() bool { return f.server.control.GetSettings().ExpiryTime > start })
	for index, expected := range map[int]int{1: http.StatusOK, 2: http.StatusPartialContent} {
		path := fmt.Sprintf("/cameras/a/video.mp4?start=%s&end=%s", frames[index].Time, frames[40].Time)
		require.Equal(t, expected, f.send(getAdminToken(), http.MethodGet, path, "", http.Header{"Range": {"bytes=100-"}}).status)
	}
}

func TestFileWhoseEndIsSpooledIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	f.reportStatus(cluster.CameraStatus{Camera: "a", State: cluster.CameraSpooling, ReceivedUntil: start.Add(time.Minute)})
	f.recordFrames("a", newOpaqueFrames(start, time.Second, 100), 25)
	f.advanceClock(time.Minute)
	for duration, expected := range map[time.Duration]int{time.Second: 200, 2 * time.Second: 503} {
		path := fmt.Sprintf("/cameras/a/video.mp4?start=%s&end=%s", start, start.Add(duration))
		waitUntil(t, "the gateway has the owner's status", func() bool { return f.get(path).status == expected })
	}
	isolated := f.startGateway(t, "gateway-1")
	isolated.advanceClock(time.Minute)
	isolated.blockTraffic("capture-0")
	defer isolated.blockTraffic()
	f.reportStatus(cluster.CameraStatus{Camera: "a", State: cluster.CameraOffline})
	path := fmt.Sprintf("/cameras/a/video.mp4?start=%s&end=%s", start, start.Add(2*time.Second))
	f.waitForStatus(path, http.StatusOK)
	f.isPaused.Store(true)
	isolated.waitForStatus(path, http.StatusServiceUnavailable)
}

// The camera failed at a move, and the new owner has discarded its copy of the log's last frames.
func TestFileIsServedOnceTheOwnerHasDiscardedItsCopyOfTheLastFrames(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	f.recordFrames("a", newOpaqueFrames(start, time.Second, 100), 25)
	f.advanceClock(time.Minute)
	getResponseStatus := func(offset time.Duration, isDiscarded bool) int {
		excess := clock.Interval{Start: start.Add(time.Second), End: start.Add(time.Second + offset)}
		status := cluster.CameraStatus{Camera: "a", State: cluster.CameraOffline, ReceivedUntil: excess.End}
		if isDiscarded {
			status.DiscardedIntervals = []clock.Interval{excess}
		}
		f.reportStatus(status)
		waitUntil(t, "the gateway has the owner's status", func() bool {
			camera, _ := f.server.control.GetCamera("a")
			return f.server.cameras.GetStatus(t.Context(), &camera).Status.ReceivedUntil == excess.End
		})
		return f.get(fmt.Sprintf("/cameras/a/video.mp4?start=%s&end=%s", start, start.Add(2*time.Second))).status
	}
	require.Equal(t, http.StatusServiceUnavailable, getResponseStatus(time.Millisecond, false))
	require.Equal(t, http.StatusOK, getResponseStatus(2*time.Millisecond, true))
	status := getResponseStatus(300*time.Millisecond, true)
	knownbug.ExpectFailure(t, "export-after-move-and-outage", func(t knownbug.T) { require.Equal(t, http.StatusOK, status) })
}

func TestPlaybackDoesNotWaitForAnOfflineCamera(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	f.recordFrames("a", newOpaqueFrames(start, time.Second, 100), 25)
	f.reportStatus(cluster.CameraStatus{Camera: "a", State: cluster.CameraOffline, ReceivedUntil: start.Add(time.Second)})
	f.advanceClock(time.Minute)
	ctx, cancel := context.WithTimeout(t.Context(), defaultRouteTimeout-time.Second)
	defer cancel()
	f.server.recordings.waitForRecorded(ctx, "a", clock.Interval{Start: start, End: f.getTime().Add(time.Hour)})
	require.NoError(t, ctx.Err())
}

func TestLinkThatPrecedesItsVideoPlays(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	link := f.createIntervalLink(start, 1500*time.Millisecond, 3*time.Second)
	f.advanceClock(time.Minute)
	f.recordFrames("a", newOpaqueFrames(start, 3*time.Second, 100), 25)
	uri := regexp.MustCompile(`hls/segment\S+`).FindString(f.getLink(link.HLSURL).body)
	require.Equal(t, http.StatusOK, f.getLink("/cameras/a/"+uri).status)
}

func TestRangeOnAnotherGatewayAfterALateAcknowledgement(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	other := f.startGateway(t, "gateway-1")
	f.advanceClock(time.Minute)
	other.advanceClock(time.Minute)
	frames, stallTime := newOpaqueFrames(start, 2*time.Second, 100), start.Add(time.Second)
	buildPath := func(end time.Duration) string {
		return fmt.Sprintf("/cameras/a/video.mp4?start=%s&end=%s", start, start.Add(end))
	}
	resumeOnOther := func(end time.Duration) int {
		return other.send(getAdminToken(), http.MethodGet, buildPath(end), "", http.Header{"Range": {"bytes=100-"}}).status
	}
	f.recordFrames("a", frames[:25], 25)
	stalled := cluster.CameraStatus{
		Camera: "a", State: cluster.CameraOffline, Cause: cluster.CauseCameraStalled, ReceivedUntil: stallTime,
		IsGapTentative: true,
	}
	f.reportStatus(stalled)
	f.waitForStatus(buildPath(2*time.Second), http.StatusServiceUnavailable)
	f.storeGap("a", stallTime, stalled.Cause)
	stalled.IsGapTentative = false
	f.reportStatus(stalled)
	f.waitForStatus(buildPath(2*time.Second), http.StatusOK)
	require.Equal(t, http.StatusPartialContent, resumeOnOther(3*time.Second), "the gap is real")
	f.recordFrames("a", frames[25:], 25)
	require.Equal(t, http.StatusOK, resumeOnOther(2*time.Second))
	require.Equal(t, http.StatusPartialContent, resumeOnOther(time.Second), "the file ends before the stall")
}

func TestRangeOnAnotherGatewayAfterAStallWithoutAGapEvent(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	other := f.startGateway(t, "gateway-1")
	f.advanceClock(time.Minute)
	other.advanceClock(time.Minute)
	frames := newOpaqueFrames(start, 2*time.Second, 100)
	path := fmt.Sprintf("/cameras/a/video.mp4?start=%s&end=%s", start, start.Add(2*time.Second))
	f.recordFrames("a", frames[:25], 25)
	require.Equal(t, http.StatusOK, f.get(path).status)
	f.recordFrames("a", frames[25:], 25)
	status := other.send(getAdminToken(), http.MethodGet, path, "", http.Header{"Range": {"bytes=100-"}}).status
	require.Equal(t, http.StatusOK, status)
}

func TestRangeOfAFileThatWasServedBeforeItsEnd(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	frames := newOpaqueFrames(start, 2*time.Second, 100)
	path := fmt.Sprintf("/cameras/a/video.mp4?start=%s&end=%s", start, start.Add(5*time.Minute))
	f.recordFrames("a", frames[:25], 25)
	f.reportStatus(cluster.CameraStatus{Camera: "a", State: cluster.CameraOffline})
	f.advanceClock(time.Minute)
	require.Equal(t, http.StatusOK, f.get(path).status)
	waitUntil(t, "the export has an audit entry", func() bool { return strings.Contains(f.get("/audit").body, "export_video") })
	f.recordFrames("a", frames[25:], 25)
	f.advanceClock(5 * time.Minute)
	require.Equal(t, http.StatusOK, f.send(getAdminToken(), http.MethodGet, path, "", http.Header{"Range": {"bytes=100-"}}).status)
}

func TestFileWhoseEndIsDelayedOnTheCameraLinkIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	f.reportStatus(cluster.CameraStatus{Camera: "a", State: cluster.CameraRecording, ReceivedUntil: start.Add(time.Second)})
	frames := newOpaqueFrames(start, 2*time.Second, 100)
	f.recordFrames("a", frames[:25], 25)
	f.advanceClock(time.Minute)
	path := fmt.Sprintf("/cameras/a/video.mp4?start=%s&end=%s", start, start.Add(2*time.Second))
	waitUntil(t, "the gateway has the owner's status", func() bool {
		camera, _ := f.server.control.GetCamera("a")
		return f.server.cameras.GetStatus(t.Context(), &camera).IsReported
	})
	require.Equal(t, http.StatusServiceUnavailable, f.get(path).status)
	f.recordFrames("a", frames[25:], 25)
	f.waitForStatus(path, http.StatusOK)
}

func TestRangeOfARecentCompleteFileOnAnotherGateway(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	other := f.startGateway(t, "gateway-1")
	f.recordFrames("a", newOpaqueFrames(start, 3*time.Second, 100), 25)
	f.advanceClock(time.Minute)
	other.advanceClock(time.Minute)
	path := fmt.Sprintf("/cameras/a/video.mp4?start=%s&end=%s", start, start.Add(2*time.Second))
	require.Equal(t, http.StatusOK, f.get(path).status)
	waitUntil(t, "the export has an audit entry", func() bool { return strings.Contains(f.get("/audit").body, "export_video") })
	status := other.send(getAdminToken(), http.MethodGet, path, "", http.Header{"Range": {"bytes=100-"}}).status
	require.Equal(t, http.StatusPartialContent, status)
}
