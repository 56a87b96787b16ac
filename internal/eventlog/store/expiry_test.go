package store_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/eventlog/store"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

const day = 24 * time.Hour

func TestExpiryKeepsHeldEventsAuditEntriesAndTheCurrentGapCause(t *testing.T) {
	t.Parallel()
	c := eventlogtest.NewCluster(t, 1)
	target, nodeClock := c.GetStore("record-0"), c.Envs["record-0"].Clock
	now := nodeClock.Now()
	expected := map[cluster.EventType][]string{
		cluster.EventAlert: {"60", "14"},
		cluster.EventGap:   {"70", "60", "40", "14"},
		cluster.EventAudit: {"80", "70", "60", "50", "40", "14"},
	}
	for eventType := range expected {
		for _, ageDays := range []int{500, 80, 70, 60, 50, 40, 14} {
			require.NoError(t, writeEvents(target, cluster.Event{
				Type: eventType, Camera: "camera-0", ID: fmt.Sprint(ageDays), Time: now.Add(-time.Duration(ageDays) * day),
			}))
		}
	}
	c.Update(func(state *eventlogtest.State) {
		state.Settings.Retention = time.Minute
		hold := cluster.Hold{Interval: clock.Interval{Start: now.Add(-61 * day), End: now.Add(-59 * day)}}
		state.Cameras = []cluster.Camera{{ID: "camera-0", Holds: []cluster.Hold{hold}}}
	})
	nodeClock.Adjust(1000*day, 0)
	require.NoError(t, target.ExpireEvents(t.Context()))
	require.Len(t, c.ListIDs(t, allAlerts), 7, "a clock step expires nothing")

	c.Update(func(state *eventlogtest.State) { state.Settings.ConfirmedTime = now })
	require.NoError(t, target.ExpireEvents(t.Context()))
	for eventType, ids := range expected {
		require.Equal(t, ids, c.ListIDs(t, eventlog.ListOptions{Type: eventType}), eventType)
	}

	require.NoError(t, writeEvents(target, eventlogtest.MakeAlert("late", now.Add(-70*day))))
	require.Equal(t, []string{"late", "60", "14"}, c.ListIDs(t, allAlerts))

	// Without the hold and the camera, the next day's pass leaves no key of any event.
	c.Update(func(state *eventlogtest.State) { state.Settings.ConfirmedTime, state.Cameras = now.Add(400*day), nil })
	nodeClock.Adjust(day, 0)
	require.NoError(t, target.ExpireEvents(t.Context()))
	counts, err := target.CountKeys()
	require.NoError(t, err)
	require.Empty(t, counts)
}

// countingControl counts the cameras that a store fetches.
type countingControl struct {
	*eventlogtest.Control
	fetchedCount int
}

func (c *countingControl) FetchCameras(ctx context.Context, ids []string) ([]cluster.Camera, error) {
	c.fetchedCount += len(ids)
	return c.Control.FetchCameras(ctx, ids)
}

func TestPassWithNothingDueFetchesAndWritesNothing(t *testing.T) {
	t.Parallel()
	control, env := &countingControl{Control: &eventlogtest.Control{}}, nodetest.NewEnv(t, "record-0", cluster.RoleRecord)
	target := store.Open(env.GetEventEnvironment(), control, store.Options{Directory: t.TempDir()})
	defer target.Close()
	now := env.Clock.Now()
	var events []cluster.Event
	control.Update(func(state *eventlogtest.State) {
		state.Settings = cluster.Settings{Retention: 14 * day, ConfirmedTime: now}
		for index := range 100 {
			id, start := fmt.Sprint(index), now.Add(-50*day)+clock.Time(10*index)
			state.Cameras = append(state.Cameras, cluster.Camera{ID: id})
			events = append(events,
				cluster.Event{Type: cluster.EventAudit, ID: id, Camera: id, Time: start},
				cluster.Event{Type: cluster.EventGap, ID: "open", Camera: id, Time: start, Gap: &cluster.Gap{}})
			if index > 0 {
				events = append(events,
					cluster.Event{Type: cluster.EventGap, ID: "closed", Camera: id, Time: start, Gap: &cluster.Gap{End: start + 1}})
			}
		}
	})
	require.NoError(t, writeEvents(target, events...))
	require.NoError(t, target.ExpireEvents(t.Context()))
	counts, err := target.CountKeys()
	require.NoError(t, err)
	require.Equal(t, 100+1, counts["t"], "only the audit entries and the gap that has not ended remain")

	control.fetchedCount = 0
	writtenBytes := target.GetPebble().Metrics().WAL.BytesIn
	for range 100 {
		control.Update(func(state *eventlogtest.State) { state.Settings.ConfirmedTime += clock.Time(5 * time.Minute) })
		require.NoError(t, target.ExpireEvents(t.Context()))
	}
	require.Zero(t, control.fetchedCount)
	require.Equal(t, writtenBytes, target.GetPebble().Metrics().WAL.BytesIn)
}

func TestOldestSnapshotsAreDeletedAboveTheLimit(t *testing.T) {
	t.Parallel()
	c := eventlogtest.NewCluster(t, 0)
	target := c.StartStore("record-0", store.Options{MaxSnapshotBytes: 500_000})
	var alerts []cluster.Event
	for index := range 10 {
		alert := eventlogtest.MakeAlert(fmt.Sprint(index), clock.Time(1+index))
		alert.Snapshot = make([]byte, 100_000)
		_, _ = rand.Read(alert.Snapshot)
		alerts = append(alerts, alert)
	}
	require.NoError(t, writeEvents(target, alerts...))
	require.NoError(t, target.GetPebble().Flush())
	require.NoError(t, target.ExpireEvents(t.Context()))
	require.NoError(t, target.ExpireEvents(t.Context()))
	_, err := c.Client.ReadSnapshot(t.Context(), &alerts[5], true)
	require.ErrorIs(t, err, eventlog.ErrNotFound)
	_, err = c.Client.ReadSnapshot(t.Context(), &alerts[6], true)
	require.NoError(t, err)
	require.Len(t, c.ListIDs(t, allAlerts), 10)
}
