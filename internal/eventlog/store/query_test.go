package store_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
)

func TestListMatchesSortedModel(t *testing.T) {
	t.Parallel()
	c := eventlogtest.NewCluster(t, 3)
	cameras, sites := []string{"a", "a-1", "b"}, []string{"", "north", "north-1", "south"}
	var records []eventlog.Record // in key order
	for index := range 180 {
		event := eventlogtest.MakeAlert(fmt.Sprintf("%03d", index), clock.Time(1+index/6))
		event.Camera, event.Origin = cameras[index%6/2], &cluster.EventOrigin{Site: sites[index*index/7%len(sites)]}
		records = append(records, eventlog.Record{Event: event})
	}
	require.NoError(t, c.Client.Write(t.Context(), records))
	drawInterval := func(t *rapid.T, minStart int) clock.Interval {
		start := rapid.IntRange(minStart, minStart+15).Draw(t, "start")
		return clock.Interval{Start: clock.Time(start), End: clock.Time(start + rapid.IntRange(1, 20).Draw(t, "length"))}
	}
	rapid.Check(t, func(t *rapid.T) {
		options := eventlog.ListOptions{
			Type: cluster.EventAlert, Cameras: rapid.SliceOfN(rapid.SampledFrom(cameras), 0, 3).Draw(t, "cameras"),
			Interval: drawInterval(t, 0), Descending: rapid.Bool().Draw(t, "descending"),
			Limit: rapid.IntRange(5, 70).Draw(t, "limit"),
		}
		windows := []clock.Interval{drawInterval(t, 0)}
		windows = append(windows, drawInterval(t, int(windows[0].End)))
		options.CameraWindows = map[string][]clock.Interval{"b": windows}
		selectedSites := rapid.SliceOfN(rapid.SampledFrom(sites), 0, 3).Draw(t, "sites")
		if len(selectedSites) > 0 {
			options.Labels = [][]eventlog.Label{nil}
		}
		for _, site := range selectedSites {
			options.Labels[0] = append(options.Labels[0], eventlog.MakeLabel(eventlog.SiteField, site))
		}
		var expected []string
		for _, record := range records {
			event := record.Event
			isInWindow := event.Camera != "b" || windows[0].Contains(event.Time) || windows[1].Contains(event.Time)
			if options.Interval.Contains(event.Time) &&
				(len(options.Cameras) == 0 || slices.Contains(options.Cameras, event.Camera) && isInWindow) &&
				(len(selectedSites) == 0 || slices.Contains(selectedSites, event.Origin.Site)) {
				expected = append(expected, event.ID)
			}
		}
		if options.Descending {
			slices.Reverse(expected)
		}
		require.Equal(t, expected, c.ListIDs(t, options))
	})
}

func makeUpdate(t require.TestingT, id string, alert cluster.Event, state string, reopenCount int) cluster.Event {
	data, err := json.Marshal(api.AlertUpdate{AlertID: alert.ID, State: state, ReopenCount: reopenCount})
	require.NoError(t, err)
	return cluster.Event{Type: cluster.EventAlertUpdate, ID: id, Camera: alert.Camera, Time: alert.Time, Data: data}
}

// The alerts form chains, in which each matches only its neighbours.
func TestStateLabelsDoNotDependOnTheOrderOfWrites(t *testing.T) {
	t.Parallel()
	c, runCount := eventlogtest.NewCluster(t, 2), 0
	rapid.Check(t, func(t *rapid.T) {
		runCount++
		var alerts, events []cluster.Event
		for index := range 4 {
			onset := clock.Time(time.Hour).Add(time.Duration(index) * cluster.MaxOnsetDifference)
			alert := eventlogtest.MakeAlert(fmt.Sprint(runCount, "-", index), onset)
			alert.Camera, alert.Alert.Node, alert.Alert.Onset = fmt.Sprint(runCount), fmt.Sprint(index%2), onset
			alerts = append(alerts, alert)
		}
		expectedRanks := make([]int, len(alerts))
		for index := range rapid.IntRange(0, 4).Draw(t, "update count") {
			target, rank := rapid.IntRange(0, 3).Draw(t, "alert"), rapid.IntRange(1, 8).Draw(t, "rank")
			events = append(events, makeUpdate(t, fmt.Sprint(index), alerts[target], eventlog.AlertStates[rank%3], rank/3))
			for covered := max(target-1, 0); covered <= min(target+1, 3); covered++ {
				expectedRanks[covered] = max(expectedRanks[covered], rank)
			}
		}
		events = rapid.Permutation(append(events, alerts...)).Draw(t, "order")
		split := rapid.IntRange(0, len(events)).Draw(t, "split")
		require.NoError(t, c.Client.Write(t.Context(), makeRecords(events[:split])))
		require.NoError(t, c.Client.Write(t.Context(), makeRecords(events)))
		for stateIndex, state := range eventlog.AlertStates {
			var expected []string
			for index, rank := range expectedRanks {
				if rank%3 == stateIndex {
					expected = append(expected, alerts[index].ID)
				}
			}
			require.Equal(t, expected, c.ListIDs(t, eventlog.ListOptions{
				Type: cluster.EventAlert, Cameras: []string{alerts[0].Camera},
				Labels: [][]eventlog.Label{{eventlog.MakeLabel(eventlog.StateField, state)}},
			}), state)
		}
	})
}

func TestPackedGapsEqualTheirRecords(t *testing.T) {
	t.Parallel()
	c := eventlogtest.NewCluster(t, 3)
	cameras := []string{"a", "a-1"}
	var events []cluster.Event
	for index := range 60 {
		events = append(events, cluster.Event{
			Type: cluster.EventGap, ID: fmt.Sprint(index), Camera: cameras[index%2], Time: clock.Time(1 + index/4),
			Gap: &cluster.Gap{
				Cause: cluster.CauseCameraStalled, Message: strings.Repeat("é", index%3*100), End: clock.Time(index % 5 * 100),
				IsConfirmed: index%7 == 0,
			},
		})
	}
	require.NoError(t, c.Client.Write(t.Context(), makeRecords(events)))
	rapid.Check(t, func(t *rapid.T) {
		start := rapid.IntRange(0, 10).Draw(t, "start")
		options := eventlog.ListOptions{
			Type: cluster.EventGap, Cameras: []string{rapid.SampledFrom(cameras).Draw(t, "camera")},
			Interval:   clock.Interval{Start: clock.Time(start), End: clock.Time(start + rapid.IntRange(2, 9).Draw(t, "length"))},
			Descending: rapid.Bool().Draw(t, "descending"), Limit: rapid.IntRange(3, 20).Draw(t, "limit"),
		}
		for isFirst := true; isFirst || options.After != nil; isFirst = false {
			options.PackGaps = false
			expected, err := c.Client.List(t.Context(), options)
			require.NoError(t, err)
			require.NotEmpty(t, expected.Events)
			options.PackGaps = true
			actual, err := c.Client.List(t.Context(), options)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
			options.After = actual.Next
		}
	})
}
