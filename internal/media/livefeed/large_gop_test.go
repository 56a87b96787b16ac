package livefeed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

func TestViewerThatJoinsALargeGOPGetsNewFrames(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		feed := &Feed{}
		defer feed.Reset()
		offerFrame(feed, 0, 100)
		feed.Offer(media.Frame{Time: 1, Data: make([]byte, maxGOPSize+1)})
		viewer := feed.OpenViewer(nil)
		defer viewer.Close()
		require.NotEmpty(t, popIndexes(viewer, 2))
		offerFrame(feed, 2, 100)
		knownbug.ExpectFailure(t, "live-large-gop", func(t knownbug.T) { require.Equal(t, []int{2}, popIndexes(viewer, 1)) })
	})
}

func TestSourceOfAViewerThatWaitsForAKeyframeIsNotSilent(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		source, relay := &Feed{}, &Feed{}
		defer source.Reset()
		offerFrame(source, 0, 1000)
		source.Offer(media.Frame{Time: 1, Data: make([]byte, maxGOPSize+1)})
		relayed, viewer := source.OpenViewer(nil), relay.OpenViewer(nil)
		defer relayed.Close()
		for index := 2; index < 500; index++ {
			offerFrame(source, index, 1000)
			require.True(t, relayed.TakeOmission())
			relay.ObserveOmission()
			require.False(t, viewer.IsSourceSilent())
		}
		time.Sleep(MaxSilence)
		require.False(t, relayed.TakeOmission())
		require.True(t, viewer.IsSourceSilent())
	})
}
