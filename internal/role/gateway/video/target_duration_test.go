package video

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/testutil/knownbug"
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
	knownbug.ExpectFailure(t, "hls-target-duration-grows", func(t knownbug.T) { require.Equal(t, expected, actual) })
}
