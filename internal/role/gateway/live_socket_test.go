package gateway

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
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

func TestSubscriptionThatWaitsForTheLeaderBlocksNoOther(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.putCamera("other-site", "Depot")
	f.putCamera("a", "Central")
	ctx, cancel := context.WithTimeout(t.Context(), 3*testTimeout)
	defer cancel()
	conn, _, err := websocket.Dial(ctx, f.url+api.BasePath+"/live", &websocket.DialOptions{ //nolint:bodyclose // Dial does.
		HTTPHeader: http.Header{"Authorization": {"Bearer " + f.createToken("viewer", "Central").Token}},
	})
	require.NoError(t, err)
	defer func() { _ = conn.CloseNow() }()
	subscribe := func(id uint32, camera string) {
		require.NoError(t, wsjson.Write(ctx, conn, socketCommand{Subscribe: &socketSubscription{ID: id, Camera: camera}}))
	}
	readID := func() uint32 {
		var notice socketNotice
		for notice.ID == nil {
			require.NoError(t, wsjson.Read(ctx, conn, &notice))
		}
		require.NotEmpty(t, notice.Error)
		return *notice.ID
	}

	// Each syncView joins this call, as it would one that the leader does not answer.
	leaderReply := make(chan struct{})
	releaseLeader := sync.OnceFunc(func() { close(leaderReply) })
	defer releaseLeader()
	f.server.view.viewSyncs.Forget("")
	f.server.view.viewSyncs.DoChan("", func() (any, error) { return <-leaderReply, nil })
	subscribe(1, "unknown")
	subscribe(2, "unknown")
	require.NoError(t, wsjson.Write(ctx, conn, socketCommand{Unsubscribe: new(uint32(1))}))
	subscribe(3, "other-site")
	firstID := readID()
	releaseLeader()
	require.ElementsMatch(t, []uint32{2, 3}, []uint32{firstID, readID()})
}
