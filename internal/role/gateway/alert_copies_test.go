package gateway

import (
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

// An owner and its standby raise one ID with slightly different capture times.
func TestUpdateAppliesToEveryCopyOfAnAlert(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for camera, offset := range map[string]time.Duration{"earlier": -4 * time.Millisecond, "later": 4 * time.Millisecond} {
		stored := newAlert(camera, f.putCamera(camera, ""))
		require.NoError(t, f.publisher.Store(t.Context(), stored))
		delivered := stored
		delivered.Time = stored.Time.Add(offset)
		f.server.alertCache.addAlert(&delivered)
		_, err := f.client.ResolveAlert(t.Context(), stored.ID, "")
		require.NoError(t, err)

		f.server.alertCache.alerts.Purge()
		read, err := apiclient.Fetch[api.Alert](t.Context(), f.client, http.MethodGet, "/alerts/"+stored.ID, nil, nil)
		require.NoError(t, err)
		assert.Equal(t, api.AlertResolved, read.State, camera)
		for _, order := range []string{"asc", "desc"} {
			listed, err := apiclient.ListAll[api.Alert](t.Context(), f.client, "/alerts", url.Values{
				"state": {"resolved"}, "camera": {camera}, "order": {order},
			})
			require.NoError(t, err)
			assert.Len(t, listed, 1, "%s %s", camera, order)
		}
	}
}

func TestPagesListOneCopyOfAnAlert(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	first, other := newAlert("a", start), newAlert("a", start+1)
	require.NoError(t, f.publisher.Store(t.Context(), first))
	require.NoError(t, f.publisher.Store(t.Context(), other))
	second := first
	second.Time += 2
	options := eventlog.ListOptions{
		Type: cluster.EventAlert, Interval: clock.Interval{End: clock.MaxTime},
		After: &eventlog.Key{Time: first.Time, Camera: "a", ID: first.ID},
	}
	page, err := f.server.dropListedCopies(t.Context(), options, []cluster.Event{other, second})
	require.NoError(t, err)
	require.Equal(t, []cluster.Event{other}, page)

	options.Descending, second.Time = true, first.Time-1
	page, err = f.server.dropListedCopies(t.Context(), options, []cluster.Event{second})
	require.NoError(t, err)
	require.Empty(t, page)
}
