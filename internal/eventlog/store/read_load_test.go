package store_test

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/eventlog/store"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
)

func TestReplayReadsOnlySourcesWithSelectedPositions(t *testing.T) {
	t.Parallel()
	c := eventlogtest.NewCluster(t, 0)
	target := c.StartStore("record-0", store.Options{})
	writeAlert := func(source string, position clock.Time) {
		require.NoError(t, writeEvents(target))
		event := eventlogtest.MakeAlert(source+position.String(), position)
		require.NoError(t, target.WriteRecords(0, []eventlog.Record{{Event: event, Source: source, Position: position}}))
	}
	writeAlert("a", 10)
	writeAlert("a", 30)
	writeAlert("ab", 20)
	c.StopStore("record-0")
	target = c.RestartStore("record-0")
	writeAlert("b", 40)
	writeAlert("b", 5)

	for after, expected := range map[clock.Time][]string{0: {"a", "ab", "b"}, 20: {"a", "b"}, 39: {"b"}, 40: nil} {
		request := eventlog.ReplayRequest{Others: eventlog.PositionRange{After: after, Through: clock.MaxTime}}
		require.Equal(t, expected, target.ListReplaySources(&request), "after %d", after)
	}
	require.Equal(t, []string{"ab"}, target.ListReplaySources(&eventlog.ReplayRequest{
		Sources: map[string]eventlog.PositionRange{"a": {}, "ab": {After: 19, Through: 20}, "unknown": {Through: 50}},
	}))
}

func TestWaitingReadIsDroppedWhenItsCallerLeaves(t *testing.T) {
	t.Parallel()
	target := eventlogtest.NewCluster(t, 0).StartStore("record-0", store.Options{})
	require.NoError(t, writeEvents(target))
	var reads sync.WaitGroup
	started, released := make(chan struct{}), make(chan struct{})
	for range store.MaxConcurrentReads {
		reads.Go(func() {
			assert.NoError(t, target.RunRead(t.Context(), func() {
				started <- struct{}{}
				<-released
			}))
		})
		<-started
	}
	ctx, cancel := context.WithCancel(t.Context())
	go cancel()
	assert.ErrorIs(t, target.RunRead(ctx, func() { t.Error("the read ran above the limit") }), context.Canceled)
	close(released)
	reads.Wait()
	require.NoError(t, target.RunRead(t.Context(), func() {}))
}
