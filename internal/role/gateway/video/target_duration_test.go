package video

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// RFC 8216 section 6.2.1 forbids a change.
func TestLivePlaylistKeepsItsTargetDurationWhenTheGOPGrows(t *testing.T) {
	playlist := Playlist{IsLive: true}
	appendSegment := func(duration time.Duration) time.Duration {
		playlist.MediaSegments = append(playlist.MediaSegments,
			MediaSegment{Interval: clock.Interval{End: clock.Time(duration)}})
		playlist.raiseTargetDuration()
		return playlist.TargetDuration
	}
	expected, actual := appendSegment(time.Second), appendSegment(2*time.Second)
	require.Equal(t, expected, actual)
}

func TestEveryGatewayKeepsTheTargetDurationOfALiveView(t *testing.T) {
	reader, camera := &logReader{}, &cluster.Camera{Epochs: []cluster.Epoch{{Number: 1}}}
	end := reader.appendSegments(100*second, 3)
	anchor, err := NewLibrary(reader, 1<<20, nil).FindLiveAnchor(t.Context(), "", 0)
	require.NoError(t, err)
	require.Equal(t, time.Second, anchor.TargetDuration)
	reader.appendSegments(end, 1)
	reader.headers[3].End += second
	playlist, err := NewLibrary(reader, 1<<20, nil).BuildLivePlaylist(t.Context(), camera, anchor, reader.appendSegments(end+2*second, 1))
	require.NoError(t, err)
	var text strings.Builder
	buildURI := func(MediaSegment) string { return "uri" }
	require.NoError(t, playlist.Encode(&text, buildURI, buildURI))
	require.Contains(t, text.String(), "#EXT-X-TARGETDURATION:1\n")
	require.Contains(t, text.String(), "#EXTINF:1.499999,\nuri\n#EXT-X-PROGRAM-DATE-TIME:1970-01-01T00:01:45.000Z\n")
}

func TestLivePlaylistKeepsItsTargetDurationAcrossAPause(t *testing.T) {
	reader := &logReader{}
	pauseStart := reader.appendSegments(100*second, 3)
	end := reader.appendSegments(pauseStart+10*second, 2)
	reader.headers[3].Start = pauseStart
	playlist, err := buildLivePlaylist(t, NewLibrary(reader, 1<<20, nil), end)
	require.NoError(t, err)
	var text strings.Builder
	buildURI := func(MediaSegment) string { return "uri" }
	require.NoError(t, playlist.Encode(&text, buildURI, buildURI))
	require.Contains(t, text.String(), "#EXT-X-TARGETDURATION:1\n")
	require.Contains(t, text.String(), "#EXT-X-PROGRAM-DATE-TIME:1970-01-01T00:01:53.000Z\n#EXTINF:1.000000,\n")
	require.Equal(t, 5, strings.Count(text.String(), "#EXTINF:1.000000,"))
}
