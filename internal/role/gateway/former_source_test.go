package gateway

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/videolog"
)

// The writer states no source, so the record nodes accept its video as they do when they have missed the change too.
func TestNewSiteReadsNoVideoOfAWriterThatMissedTheChangeOfURL(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	west, both := f.createToken("viewer", "west"), f.createToken("viewer", "east", "west")
	f.putCamera("a", "east")
	writer, err := f.sender.TakeOver(t.Context(), "a", videolog.TakeoverOptions{})
	require.NoError(t, err)
	partition, cutOff := f.control.Nodes[0].Env.Partition, []string{"capture-0"}
	partition.SetRules(rpc.PartitionRules{BlockFrom: cutOff, BlockTo: cutOff})
	_, err = f.client.PutCamera(t.Context(), "a", api.CameraSpec{MainURL: cameraURL + "2", SubURL: cameraURL, Site: "west"})
	require.NoError(t, err)
	start := f.getTime()
	var builder segment.Builder
	for _, frame := range newOpaqueFrames(start, time.Second, 100) {
		builder.AddFrame(frame)
	}
	former := clock.Interval{Start: start, End: start.Add(time.Second)}
	require.NoError(t, writer.Append(t.Context(), builder.Finish("a", former)))
	require.NoError(t, writer.Flush(t.Context()))
	f.advanceClock(3 * time.Second)

	formerRange := fmt.Sprintf("?start=%s&end=%s", former.Start, former.End)
	formerID := listPages[api.Segment](t, f.client, "/cameras/a/segments", "")[0].ID
	requireStatuses := func(token api.Token, expected int) {
		t.Helper()
		for _, path := range []string{"video.mp4", "video.m3u8", "evidence.zip", "segments", "segments/" + formerID} {
			if path != "segments/"+formerID {
				path += formerRange
			}
			require.Equal(t, expected, f.send(token.Token, http.MethodGet, "/cameras/a/"+path, "").status, path)
		}
	}
	requireStatuses(west, http.StatusServiceUnavailable)
	for _, path := range []string{"/cameras/a/live.m3u8", "/cameras/a/live.mp4"} {
		require.Equal(t, http.StatusServiceUnavailable, f.send(west.Token, http.MethodGet, path, "").status, path)
	}
	requireStatuses(both, http.StatusOK)

	writer.Close()
	partition.SetRules(rpc.PartitionRules{})
	f.recordFrames("a", newOpaqueFrames(former.End, time.Second, 100), 25)
	requireStatuses(west, http.StatusForbidden)
	requireStatuses(both, http.StatusOK)
	listed := listPages[api.Segment](t, f.newClient(west.Token), "/cameras/a/segments", "")
	require.Len(t, listed, 1)
	require.NotEqual(t, formerID, listed[0].ID)
}
