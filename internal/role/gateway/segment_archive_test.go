package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media/segment"
)

func TestArchiveHasTheListedSegmentsInOrder(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	start := f.putCamera("a", "")
	f.advanceClock(time.Hour)
	f.recordFrames("a", newOpaqueFrames(start, (unreservedItemCount+5)*frameInterval, 100), 1)
	f.recordFrames("a", newOpaqueFrames(start.Add(30*time.Minute), 2*time.Second, 30_000), 25)
	for expectedCount, interval := range map[int][2]time.Time{
		unreservedItemCount + 7: {},
		3:                       {start.Add(frameInterval + 1).Std(), start.Add(4 * frameInterval).Std()},
		0:                       {start.Add(20 * time.Minute).Std(), start.Add(21 * time.Minute).Std()},
	} {
		listed, err := f.client.ListSegments(t.Context(), "a", interval[0], interval[1])
		require.NoError(t, err)
		require.Len(t, listed, expectedCount)
		_, err = f.client.ReadSegments(t.Context(), "a", interval[0], interval[1], nil, func(id string, body []byte) {
			require.Equal(t, []any{listed[0].ID, listed[0].CRC32C}, []any{id, segment.ComputeChecksum(body)})
			listed = listed[1:]
		})
		require.NoError(t, err)
		require.Empty(t, listed)
	}

	for _, stop := range f.stopRecord {
		stop()
	}
	_, err := f.client.ReadSegments(t.Context(), "a", time.Time{}, time.Time{}, nil, nil)
	require.Equal(t, http.StatusServiceUnavailable, apiclient.GetStatusCode(err), err)
}

func TestEnclosingPeriodIsTheSameForNearbyReads(t *testing.T) {
	describe := func(start, end time.Duration) string {
		return describeEnclosingPeriod(clock.Interval{Start: clock.Time(start), End: clock.Time(end)})
	}
	require.Equal(t, describe(time.Second, time.Minute), describe(2*time.Minute, 3*time.Minute))
	require.Contains(t, describe(time.Minute, 61*time.Minute), "01:05:00")
}
