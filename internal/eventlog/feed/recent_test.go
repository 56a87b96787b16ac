package feed

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/eventlog"
)

func makeRecord(source, id string, position clock.Time) eventlog.Record {
	return eventlog.Record{Event: makeAlert(id, 1), Source: source, Position: position}
}

func (f *Feed) deliverRecords(records ...eventlog.Record) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, record := range records {
		f.deliverRecord(f.getSource(record.Source), record)
	}
}

func drainIDs(t *testing.T, subscription *consumer) (ids []string) {
	deliveries, err := subscription.Drain(nil)
	require.NoError(t, err)
	for _, delivery := range deliveries {
		ids = append(ids, delivery.Event.ID)
	}
	return ids
}

func TestOldCursorReplaysAnEventWhoseStoredRecordWasNotTheDeliveredOne(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	feed := c.startFeed("gateway-0")
	start := feed.env.Clock.Now()
	delivered, stored := makeRecord("capture-1", "shared", start+1), makeRecord("capture-0", "shared", start+2)
	require.NoError(t, c.Client.Write(t.Context(), []eventlog.Record{stored}))
	later := make([]eventlog.Record, maxRecentEvents)
	for index := range later {
		later[index] = makeRecord("capture-1", strconv.Itoa(index), start+3+clock.Time(index))
	}
	feed.deliverRecords(append([]eventlog.Record{delivered, stored}, later...)...)
	c.receiveUntil(c.subscribeAlerts(feed, cursor{shared: start}.encode()), "shared")
}

func TestCopyOfAnEventReachesOnlyTheCursorsThatMayLackIt(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	feed := c.startFeed("gateway-0")
	start := feed.env.Clock.Now().Add(time.Hour)
	resume := func(position clock.Time) *consumer {
		return c.subscribeAlerts(feed, cursor{shared: position}.encode())
	}
	live := c.subscribeAlerts(feed, "")
	feed.deliverRecords(makeRecord("capture-0", "shared", start+1))
	beforeFirst, afterFirst := resume(start), resume(start+1)
	feed.deliverRecords(makeRecord("capture-1", "shared", start+2), makeRecord("capture-2", "shared", start+3))
	for name, subscription := range map[string]*consumer{
		"live": live, "before the first record": beforeFirst, "before the copies arrived": afterFirst,
		"before all records": resume(start), "between the records": resume(start + 1),
	} {
		require.Equal(t, []string{"shared"}, drainIDs(t, subscription), name)
	}
	require.Empty(t, drainIDs(t, resume(start+3)))
}

func TestMatchesOfAnAlertAreSearchedOnlyNearItsTime(t *testing.T) {
	t.Parallel()
	feed := newTestCluster(t, 3).startFeed("gateway-0")
	records := make([]eventlog.Record, maxRecentEvents+100)
	for index := range records {
		records[index] = makeRecord("capture-0", strconv.Itoa(index), clock.Time(index+1))
		records[index].Event.Time = clock.Time(index) * clock.Time(time.Second)
		records[index].Event.Alert.SameAs = "1000"
	}
	feed.deliverRecords(records...)
	onsetMatchIDs, _ := feed.ListMatches(&records[1000].Event)
	require.Equal(t, []string{"995", "996", "997", "998", "999", "1001", "1002", "1003", "1004", "1005"}, onsetMatchIDs)
	require.Len(t, feed.listNearbyAlerts(&records[1000].Event), 15)
	require.Empty(t, feed.listNearbyAlerts(&records[50].Event), "they are evicted")
}
