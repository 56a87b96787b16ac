package gateway

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

// recordClip records an 8 s clip with a 1 s GOP, without its fifth and sixth second, in segments that
// are not aligned with keyframes. It returns the clip's start and the checksums of all its pictures.
func (f *fixture) recordClip(encoderOptions string, framesPerSegment int) (clock.Time, []string) {
	path := mediatest.EncodeClip(f.t, "testsrc2=size=160x120:rate=25:duration=8", encoderOptions)
	checksums, _ := mediatest.DecodeFile(f.t, path)
	start := f.putCamera("a", "")
	f.advanceClock(9 * time.Second)
	frames := mediatest.ShiftFrames(mediatest.ReadFrames(f.t, path), start.Sub(mediatest.Origin))
	f.recordFrames("a", slices.Delete(frames, 100, 150), framesPerSegment)
	return start, checksums
}

func (f *fixture) createLink(request api.PlaybackLinkRequest) api.PlaybackLink {
	link, err := apiclient.Fetch[api.PlaybackLink](f.t.Context(), f.client, http.MethodPost, "/cameras/a/playback-links",
		nil, request)
	require.NoError(f.t, err)
	return link
}

func (f *fixture) getLink(url string) testResponse {
	return f.send("", http.MethodGet, strings.TrimPrefix(url, f.url+api.BasePath), "")
}

func TestFFmpegPlaysSignedLinksFromTheKeyframeAndAcrossAGap(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		encoderOptions   string
		framesPerSegment int
	}{"H.264": {mediatest.H264, 10}, "H.264 with B-frames": {mediatest.H264BFrames, 20}, "H.265": {mediatest.H265, 20}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			start, checksums := f.recordClip(test.encoderOptions, test.framesPerSegment)
			link := f.createLink(api.PlaybackLinkRequest{
				Start: new(start.Add(1900 * time.Millisecond).Std()), End: new(start.Add(7 * time.Second).Std()),
			})
			for _, url := range []string{link.MP4URL, link.HLSURL} {
				decoded, _ := mediatest.DecodeFile(t, url)
				require.Equal(t, slices.Concat(checksums[25:100], checksums[150:175]), decoded, url)
			}
		})
	}
}

func TestMP4StartsAtTheLastKeyframeOfASegment(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start, checksums := f.recordClip(mediatest.H264, 100)
	response := f.get(fmt.Sprintf("/cameras/a/video.mp4?start=%s&end=%s", start.Add(2*time.Second),
		start.Add(2400*time.Millisecond)))
	decoded, _ := mediatest.DecodeBytes(t, []byte(response.body))
	require.Equal(t, checksums[50:60], decoded)
}

func TestLinkReadsOnlyItsCameraAndIntervalUntilItExpires(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	admission := f.recordHistory()
	f.putCamera("b", "")
	start, end := admission.Add(2*time.Second), admission.Add(3*time.Second)
	url := f.createLink(api.PlaybackLinkRequest{Start: new(start.Std()), End: new(end.Std()), TTLSeconds: 600}).MP4URL
	require.Equal(t, http.StatusOK, f.getLink(url).status)
	for _, edit := range [][2]string{
		{"/cameras/a/", "/cameras/b/"}, {"start=" + start.String(), "start="}, {"end=" + end.String(), "end="},
		{"video.mp4", "live.m3u8"},
	} {
		require.Equal(t, http.StatusForbidden, f.getLink(strings.Replace(url, edit[0], edit[1], 1)).status, edit)
	}
	require.Equal(t, http.StatusUnauthorized, f.getLink(strings.Replace(url, "video.mp4", "segments", 1)).status)
	f.advanceClock(10 * time.Minute)
	require.Equal(t, http.StatusUnauthorized, f.getLink(url).status)
}

func TestLivePlaylistKeepsItsNumberingAcrossEpochsAndGaps(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	f.advanceClock(10 * time.Second)
	f.recordFrames("a", newOpaqueFrames(start, 10*time.Second, 100), 25)
	master := strings.Fields(f.getLink(f.createLink(api.PlaybackLinkRequest{}).HLSURL).body)
	path := "/cameras/a/" + master[len(master)-1]
	require.Contains(t, f.getLink(path).body, "#EXT-X-MEDIA-SEQUENCE:8\n#EXT-X-DISCONTINUITY-SEQUENCE:0\n")

	f.advanceClock(time.Minute)
	f.recordFrames("a", newOpaqueFrames(start.Add(13*time.Second), 10*time.Second, 100), 25)
	playlist := f.getLink(path).body
	require.Equal(t, []int{13, 1, 0}, []int{
		strings.Count(playlist, "#EXTINF"), strings.Count(playlist, "DISCONTINUITY\n"), strings.Count(playlist, "ENDLIST"),
	})

	f.recordFrames("a", newOpaqueFrames(start.Add(23*time.Second), 35*time.Second, 100), 25)
	playlist = f.getLink(path).body
	require.Contains(t, playlist, "#EXT-X-MEDIA-SEQUENCE:26\n#EXT-X-DISCONTINUITY-SEQUENCE:1\n")
	lines := strings.Fields(playlist)
	require.Equal(t, http.StatusOK, f.getLink("/cameras/a/"+lines[len(lines)-1]).status)
}

func TestStalledPlayerIsDisconnectedAndFreesItsSlot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func(config *Config) { config.MaxVideoStreams, config.APIWriteTimeout = 1, 3*time.Second })
	start := f.putCamera("a", "")
	f.advanceClock(time.Minute)
	f.recordFrames("a", newOpaqueFrames(start, 24*time.Second, 40<<10), 25)
	stalled, err := f.client.OpenVideo(t.Context(), "a", time.Time{}, time.Time{})
	require.NoError(t, err)
	defer stalled.Close()
	require.Contains(t, f.get("/cameras/a/video.m3u8").body, "--max-video-streams")
	waitUntil(t, "the slot is free", func() bool { return f.get("/cameras/a/video.m3u8").status == http.StatusOK })
	_, err = io.Copy(io.Discard, stalled)
	require.Error(t, err, "a truncated file must not look complete")
}

func TestLongExportHasEveryFrameAndBypassesTheCache(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	_, checksums := f.recordClip(mediatest.H264, 1)
	for range 2 {
		decoded, _ := mediatest.DecodeBytes(t, []byte(f.get("/cameras/a/video.mp4").body))
		require.Equal(t, slices.Concat(checksums[:100], checksums[150:]), decoded)
	}
	families, err := f.server.env.Metrics.Gather()
	require.NoError(t, err)
	lookupCount := 0.0
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == "faircam_gateway_segment_cache_lookups_total" {
				lookupCount += metric.GetCounter().GetValue()
			}
		}
	}
	require.EqualValues(t, 2*(3+16), lookupCount,
		"each export looks up its keyframe, its two ends and its first 16 segments")
}
