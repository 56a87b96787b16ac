package gateway

import (
	"context"
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/base/clock"
)

// exhaustListBudget waits until no reply has a reservation, and takes the whole budget until release is called.
func (f *fixture) exhaustListBudget() (release func()) {
	ctx, cancel := context.WithTimeout(f.t.Context(), testTimeout)
	defer cancel()
	require.NoError(f.t, f.server.lists.listBudget.Acquire(ctx, maxListedItemCount))
	return func() { f.server.lists.listBudget.Release(maxListedItemCount) }
}

// requireWaitForListBudget requires that list returns only after the exhausted budget is released.
func (f *fixture) requireWaitForListBudget(list func() error) {
	release, result := f.exhaustListBudget(), make(chan error, 1)
	go func() { result <- list() }()
	// An empty request fails only while another one waits.
	waitUntil(f.t, "the list waits for the budget", func() bool { return !f.server.lists.listBudget.TryAcquire(0) })
	release()
	require.NoError(f.t, <-result)
	f.exhaustListBudget()()
}

func TestOnlyLongAlertListsWaitForTheListBudget(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	var expected, actual []string
	storeAlerts := func(count int) {
		var stores errgroup.Group
		stores.SetLimit(64)
		for range count {
			event := newAlert("a", start+clock.Time(len(expected))*clock.Time(time.Minute))
			event.Snapshot, expected = nil, append(expected, event.ID)
			stores.Go(func() error { return f.publisher.Store(t.Context(), event) })
		}
		require.NoError(t, stores.Wait())
	}
	listAlerts := func(limit int) error {
		alerts, err := apiclient.ListAll[api.Alert](t.Context(), f.client, "/alerts",
			url.Values{"limit": {fmt.Sprint(limit)}})
		actual = convertSlice(alerts, func(alert api.Alert) string { return alert.ID })
		return err
	}

	storeAlerts(unreservedItemCount)
	release := f.exhaustListBudget()
	require.NoError(t, listAlerts(api.MaxPageSize))
	require.Equal(t, expected, actual)
	release()

	storeAlerts(5)
	for _, limit := range []int{unreservedItemCount + 1, api.MaxPageSize} {
		f.requireWaitForListBudget(func() error { return listAlerts(limit) })
		require.Equal(t, expected, actual, "limit %d", limit)
	}
}

func TestHoldsAreTheSameInPagesOfAnySizeAndWaitForTheListBudget(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	var expected, actual []string
	for _, camera := range []string{"a", "a-1", "b"} {
		start := f.putCamera(camera, "").Std()
		for range 3 {
			start = start.Add(time.Hour)
			hold, err := f.client.CreateHold(t.Context(), camera, api.HoldRequest{Start: start, End: start.Add(time.Second)})
			require.NoError(t, err)
			expected = append(expected, hold.ID)
		}
	}
	for limit := 1; limit <= 4; limit++ {
		f.requireWaitForListBudget(func() error {
			holds, err := apiclient.ListAll[api.Hold](t.Context(), f.client, "/holds", url.Values{"limit": {fmt.Sprint(limit)}})
			actual = convertSlice(holds, func(hold api.Hold) string { return hold.ID })
			return err
		})
		require.Equal(t, expected, actual, "limit %d", limit)
	}
}

func TestOnlyLongSegmentListsWaitForTheListBudget(t *testing.T) {
	t.Parallel()
	const segmentCount = unreservedItemCount + 5
	f := newFixture(t)
	start := f.putCamera("a", "")
	f.advanceClock(time.Hour)
	f.recordFrames("a", newOpaqueFrames(start, segmentCount*frameInterval, 10), 1)
	var segments []api.Segment
	listSegments := func(firstIndex, limit int) (err error) {
		segments, err = apiclient.ListAll[api.Segment](t.Context(), f.client, "/cameras/a/segments", url.Values{
			"start": {start.Add(time.Duration(firstIndex) * frameInterval).String()}, "limit": {fmt.Sprint(limit)},
		})
		return err
	}

	release := f.exhaustListBudget()
	require.NoError(t, listSegments(segmentCount-unreservedItemCount, api.MaxPageSize))
	require.Len(t, segments, unreservedItemCount)
	require.NoError(t, listSegments(0, unreservedItemCount))
	require.Len(t, segments, segmentCount)
	release()

	expected := segments
	for _, limit := range []int{unreservedItemCount + 1, api.MaxPageSize} {
		f.requireWaitForListBudget(func() error { return listSegments(0, limit) })
		require.Equal(t, listSegmentIDs(expected), listSegmentIDs(segments), "limit %d", limit)
	}
}

func listSegmentIDs(segments []api.Segment) []string {
	return convertSlice(segments, func(listed api.Segment) string { return listed.ID })
}
