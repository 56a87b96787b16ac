package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMissingSnapshotNamesItsNodesAndTheVideo(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	alert := newAlert("a", f.putCamera("a", ""))
	alert.Snapshot, alert.Alert.HasSnapshot, alert.Alert.SnapshotNodes = nil, true, []string{"lost-1", "lost-2"}
	require.NoError(t, f.publisher.Store(t.Context(), alert))
	f.advanceClock(time.Minute)
	reply := f.get("/alerts/" + alert.ID + "/snapshot.jpg")
	require.Equal(t, http.StatusNotFound, reply.status)
	require.Regexp(t, "lost-1.*lost-2.*play the video of camera", reply.body)
}
