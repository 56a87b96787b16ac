package analysis

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
)

// logLatency is the one-way delay between a dispatcher and a memoryLog.
const logLatency = 25 * time.Millisecond

type memoryLog struct {
	mutex  sync.Mutex
	states []cluster.Event
}

func (l *memoryLog) Save(_ cluster.Camera, event cluster.Event) {
	time.AfterFunc(logLatency, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.states = append(l.states, event)
	})
}

func (l *memoryLog) Load(context.Context, cluster.Camera, clock.Time) []cluster.Event {
	time.Sleep(logLatency)
	defer time.Sleep(logLatency)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.states)
}

func (*memoryLog) Close() {}

// chooseAlertID returns the ID that a node publishes for a detection at captureTime, and logs that alert.
func chooseAlertID(t *testing.T, log *memoryLog, ownID string, captureTime clock.Time, needsClaim bool) string {
	dispatcher := &Dispatcher{ctx: t.Context(), control: &eventlogtest.Control{}, intrusions: log}
	lookup := alertLookup{
		seen: clock.Interval{Start: captureTime, End: captureTime}, timeout: defaultOverlapTimeout, needsClaim: needsClaim,
	}
	alert, _ := dispatcher.agreeOnAlert(cluster.Event{ID: ownID, Time: captureTime, Alert: &cluster.Alert{}}, lookup)
	log.Save(cluster.Camera{}, cluster.Event{Time: captureTime, Intrusion: &cluster.Intrusion{AlertEvent: alert}})
	return alert.ID
}

func TestSimultaneousAnalyzersPublishOneID(t *testing.T) {
	for _, isOtherBackup := range []bool{false, true} {
		for offset := -2 * claimDelay; offset <= 2*claimDelay; offset += 7 * time.Millisecond {
			clocktest.Run(t, func(t *testing.T) {
				log, otherID := &memoryLog{}, make(chan string, 1)
				time.AfterFunc(offset, func() { otherID <- chooseAlertID(t, log, "period-0", 0, isOtherBackup) })
				time.Sleep(-offset)
				backupID := chooseAlertID(t, log, "period-1", clock.Time(1500*time.Millisecond), true)
				require.Equal(t, <-otherID, backupID, "offset %s, isOtherBackup %t", offset, isOtherBackup)
			})
		}
	}
}

func TestClaimDoesNotApplyToTheNextIntrusion(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		log := &memoryLog{}
		require.Equal(t, "period-0", chooseAlertID(t, log, "period-0", 0, true))
		require.Equal(t, "period-1", chooseAlertID(t, log, "period-1", clock.Time(clearDuration), true))
	})
}

func TestBackupLaneClaimsItsAlertBeforePublishingIt(t *testing.T) {
	c := newTestCluster(t, 1)
	dispatcher, log := c.startDispatcher("standby"), &memoryLog{}
	dispatcher.intrusions.Close()
	dispatcher.intrusions = log
	lane := c.openLane(dispatcher, "camera", decodingDetector)
	lane.OfferAsBackup(media.Frame{Time: lane.captureTime, Data: []byte(intrusionPicture)})
	alert := c.waitForEvents(cluster.EventAlert, 1)[0]
	require.True(t, alert.Alert.HasSnapshot)
	c.waitUntil(func() bool {
		seen := clock.Interval{Start: alert.Time, End: alert.Time}
		return slices.Contains(listClaimedIDs(log.Load(t.Context(), cluster.Camera{}, 0), 0, seen), alert.ID)
	})
}
