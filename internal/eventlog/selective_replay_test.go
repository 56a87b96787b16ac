package eventlog_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
)

func TestSelectiveReplayReturnsOnlyItsEventsAcrossWindows(t *testing.T) {
	t.Parallel()
	c := eventlogtest.NewCluster(t, 3)
	end := clock.FromStd(time.Now())
	start := end.Add(-5 * time.Hour)
	var records []eventlog.Record
	var expected []string
	for position := start; position < end; position = position.Add(time.Hour) {
		for offset := range clock.Time(12) { // The windows end among these.
			for index, camera := range []string{"north.gate", "north.gate", "north-b.gate"} {
				event := eventlogtest.MakeAlert(fmt.Sprint(len(records)), position)
				if event.Camera = camera; index == 1 {
					event.Type, event.Alert, event.Gap = cluster.EventGap, nil, &cluster.Gap{}
				} else if index == 0 {
					expected = append(expected, event.ID)
				}
				source := fmt.Sprint("gateway-", index, offset%2)
				records = append(records, eventlog.Record{Event: event, Source: source, Position: position + offset + 1})
			}
		}
	}
	require.NoError(t, c.Client.Write(t.Context(), records))
	var received []string
	require.NoError(t, c.Client.Replay(t.Context(), &eventlog.ReplayRequest{
		Others:    eventlog.PositionRange{After: start, Through: end},
		Selection: &eventlog.ReplaySelection{Types: []cluster.EventType{cluster.EventAlert}, CameraPrefix: "north."},
	}, func(page []eventlog.Record, _ bool) bool {
		for _, record := range page {
			received = append(received, record.Event.ID)
		}
		return true
	}))
	require.Equal(t, expected, received)
}
