package gateway

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
)

func TestUnreachableListOmitsExpiredVideoUnlessItIsHeld(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	f.advanceClock(time.Minute)
	f.recordFrames("a", newOpaqueFrames(start, 3*time.Second, 100), 25)
	held := api.Interval{Start: start.Add(time.Second).Std(), End: start.Add(2 * time.Second).Std()}
	_, err := f.client.CreateHold(t.Context(), "a", api.HoldRequest{Start: held.Start, End: held.End, Reason: "case"})
	require.NoError(t, err)
	listIntervals := func() []api.Interval {
		var page api.Page[api.UnreachableVideo]
		response := f.get("/status/unreachable-video")
		require.Equal(t, http.StatusOK, response.status)
		require.NoError(t, json.Unmarshal([]byte(response.body), &page))
		if len(page.Items) == 0 {
			return nil
		}
		return page.Items[0].Intervals
	}
	require.Empty(t, listIntervals())

	for _, stop := range f.stopRecord {
		stop()
	}
	waitUntil(t, "the video is listed", func() bool { return len(listIntervals()) > 0 })
	require.Equal(t, []api.Interval{{Start: start.Std(), End: start.Add(3 * time.Second).Std()}}, listIntervals())
	response := f.send(getAdminToken(), http.MethodPut, "/retention", `{"retention": "1s", "confirm": true}`)
	require.Less(t, response.status, http.StatusMultipleChoices, response.body)
	waitUntil(t, "the video has expired", func() bool {
		return f.server.control.GetSettings().ExpiryTime >= start.Add(3*time.Second)
	})
	require.Equal(t, []api.Interval{held}, listIntervals())
}
