package gateway

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

func TestGapRequestsShareQueriesAndGetOnlyTheirEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 800
		var mutex sync.Mutex
		var stored []cluster.Event
		var queryCount atomic.Int64
		reader := newGapEventReader(func(_ context.Context, options eventlog.ListOptions) ([]cluster.Event, error) {
			queryCount.Add(1)
			defer time.Sleep(20 * time.Millisecond)
			mutex.Lock()
			defer mutex.Unlock()
			return slices.DeleteFunc(slices.Clone(stored), func(event cluster.Event) bool {
				return !slices.Contains(options.Cameras, event.Camera) || !options.Interval.Contains(event.Time)
			}), nil
		})
		var group sync.WaitGroup
		for index := range requestCount {
			now := clock.FromStd(time.Now())
			expected := cluster.Event{Camera: fmt.Sprint("camera-", index%7), Time: now}
			mutex.Lock()
			stored = append(stored, expected)
			mutex.Unlock()
			group.Go(func() {
				events, err := reader.readEvents(t.Context(), expected.Camera, clock.Interval{Start: now, End: now + 1}, now)
				assert.NoError(t, err)
				assert.Equal(t, []cluster.Event{expected}, events)
			})
			time.Sleep(time.Millisecond)
		}
		group.Wait()
		require.LessOrEqual(t, queryCount.Load(), int64(gapBatchBurst+requestCount*time.Millisecond/gapBatchInterval))
	})
}

func TestGapRequestReturnsErrorOfSharedQuery(t *testing.T) {
	reader := newGapEventReader(func(context.Context, eventlog.ListOptions) ([]cluster.Event, error) {
		return nil, eventlog.ErrIncomplete
	})
	_, err := reader.readEvents(t.Context(), "camera", clock.Interval{Start: 1, End: 2}, 2)
	require.ErrorIs(t, err, eventlog.ErrIncomplete)
}
