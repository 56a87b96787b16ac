package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/media/livefeed"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func TestStalledLiveStreamIsCalledSilentOnlyWhenItsCameraIs(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		var feed livefeed.Feed
		stream := socketStream{liveViewer: &liveViewer{Viewer: feed.OpenViewer(nil), call: &request{}}, frameAt: time.Now()}
		time.Sleep(2 * livefeed.MaxSilence)
		feed.ObserveOmission()
		require.ErrorContains(t, stream.checkStall(), "is sending video")
		require.NoError(t, stream.checkStall())
		time.Sleep(livefeed.MaxSilence)
		require.ErrorContains(t, stream.checkStall(), "no decodable frame")
		require.NoError(t, stream.checkStall())
	})
}
