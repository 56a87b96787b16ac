package capture

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

// stopInOutage stops the owner after a storage outage of duration, whose spool is full after its first 14 s if isFull.
// It returns the gap events, and the end of the video that the spool holds.
func stopInOutage(t *testing.T, duration time.Duration, isFull bool) (events []cluster.Event, spooledUntil clock.Time) {
	c, owner := startRecording(t)
	owner.setPartitioned(true)
	time.Sleep(14 * time.Second)
	if isFull {
		owner.spool.usedBytes.Add(owner.spool.quota)
	}
	time.Sleep(duration - 14*time.Second)
	owner.stopProcess()
	time.Sleep(time.Minute)
	files, err := owner.spool.listFiles()
	require.NoError(t, err)
	for _, file := range files {
		spooledUntil = max(spooledUntil, file.header.End)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.gapEvents), spooledUntil
}

func TestStopWithAFullSpoolNamesTheCauseOfTheVideoThatItDrops(t *testing.T) {
	// The longer outage exhausts the camera's credit, so a gap is already open after the video in memory.
	for _, duration := range []time.Duration{17 * time.Second, time.Minute} {
		clocktest.Run(t, func(t *testing.T) {
			events, spooledUntil := stopInOutage(t, duration, true)
			index := slices.IndexFunc(events, func(event cluster.Event) bool { return event.Time == spooledUntil })
			require.GreaterOrEqual(t, index, 0, "no event explains the gap after the spooled video")
			dropped, last := events[index], events[len(events)-1]
			require.Equal(t, cluster.CauseStorageUnavailable, dropped.Gap.Cause)
			require.Greater(t, dropped.Gap.End.Sub(dropped.Time), 2*time.Second)
			require.Equal(t, cluster.CauseCaptureFailover, last.Gap.Cause, "the cause while the node is down")
			require.GreaterOrEqual(t, last.Time, dropped.Gap.End)
		})
	}
}

func TestStopThatSpoolsAllVideoPublishesNoGap(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		events, spooledUntil := stopInOutage(t, time.Minute, false)
		require.NotZero(t, spooledUntil)
		require.Empty(t, events)
	})
}
