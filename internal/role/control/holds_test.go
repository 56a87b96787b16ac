package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

func TestEveryViewFollowsTheHoldsAcrossARestartOfControl(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, 2)
	c.PutCamera(t, "camera")
	_, epoch, err := c.clients["capture-0"].OpenEpoch(t.Context(), "camera")
	require.NoError(t, err)
	var expectedIDs []string
	waitForViews := func() {
		for _, client := range []*controlclient.Client{c.Admin, c.clients["capture-0"], c.clients[epoch.Nodeset[0]]} {
			waitUntil(t, fmt.Sprint("the holds are ", expectedIDs), func() bool {
				camera, _ := client.GetCamera("camera")
				var ids []string
				for _, hold := range camera.Holds {
					ids = append(ids, hold.ID)
				}
				slices.Sort(ids)
				return slices.Equal(ids, expectedIDs)
			})
		}
	}
	// A restarted control node has the holds in the order of their IDs, which is the reverse of the views' order.
	for index, id := range []string{"h", "g", "f", "e", "d", "c", "b", "a"} {
		if index == 4 {
			c.Nodes[0].Stop()
			startAndWait(t, c.Nodes[0])
		}
		require.NoError(t, c.Admin.PutHold(t.Context(), "camera", cluster.Hold{
			ID: id, Interval: clock.Interval{Start: epoch.OpenedAt, End: epoch.OpenedAt.Add(time.Second)},
		}))
		expectedIDs = slices.Insert(expectedIDs, 0, id)
		waitForViews()
		if index%3 == 2 {
			require.NoError(t, c.Admin.ReleaseHold(t.Context(), "camera", expectedIDs[1]))
			expectedIDs = slices.Delete(expectedIDs, 1, 2)
			waitForViews()
		}
	}
}
