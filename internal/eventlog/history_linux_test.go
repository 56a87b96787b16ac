package eventlog

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/measure"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
)

// The history has 50 alerts and 10 gap events per camera and day.
const (
	historyCameraCount = 6000
	historyStoreCount  = 80
	historySourceCount = 27
	historyDuration    = 14 * day
	historySpacing     = day / (60 * historyCameraCount)
	historyEventCount  = int(historyDuration / historySpacing)
)

func makeHistoryRecord(start clock.Time, index int) record {
	event := makeAlert(fmt.Sprintf("%010x-%016x", index, uint64(index)*0x9e3779b97f4a7c15),
		start.Add(time.Duration(index)*historySpacing))
	source := fmt.Sprint("capture-", index%historyCameraCount%historySourceCount)
	event.Camera = fmt.Sprint("camera-", index%historyCameraCount)
	*event.Alert = cluster.Alert{
		Detector: cluster.DetectorMotion, Node: source, RaisedAt: event.Time,
		Box: [4]float64{rand.Float64(), rand.Float64(), 0.1, 0.3},
	}
	if index/historyCameraCount%6 == 5 {
		event.Type, event.Alert, event.Gap = cluster.EventGap, nil, &cluster.Gap{Cause: cluster.CauseCameraUnreachable}
	}
	return record{Event: event, Source: source, Position: event.Time}
}

// generateHistory writes each source's events to a new pair at each rotation, as publishers do.
func generateHistory(c *testCluster, start clock.Time) {
	const periodEventCount = int(pairRotationInterval / historySpacing)
	var group errgroup.Group
	group.SetLimit(32)
	for first := 0; first < historyEventCount; first += periodEventCount {
		group.Go(func() error {
			bySource := map[string][]record{}
			for index := first; index < first+periodEventCount; index++ {
				generated := makeHistoryRecord(start, index)
				bySource[generated.Source] = append(bySource[generated.Source], generated)
			}
			for _, records := range bySource {
				pair := rand.Perm(historyStoreCount)[:2]
				for side, storeIndex := range pair {
					if err := c.stores[storeIndex].writeRecords(fmt.Sprint("generated-", pair[1-side]), records); err != nil {
						return err
					}
				}
			}
			return nil
		})
	}
	require.NoError(c.t, group.Wait())
}

func restartStores(b *testing.B, c *testCluster) {
	var byteCount int64
	var slowestOpen time.Duration
	for index, store := range c.stores {
		stopStore(store)
		byteCount += measure.EvictDirectory(store.options.Directory)
		opening := time.Now()
		c.stores[index] = c.startStore(store.env.Config.Name, store.options)
		slowestOpen = max(slowestOpen, time.Since(opening))
		c.waitUntilRestored(c.stores[index])
	}
	b.Logf("%d events, %d MB per node, slowest open %s", historyEventCount, byteCount/historyStoreCount/1e6, slowestOpen)
}

// BenchmarkHistory queries 14 days of events of 6,000 cameras on 80 record nodes. It evicts the page
// cache before each query, and needs 5 GB of disk.
func BenchmarkHistory(b *testing.B) {
	c := newTestCluster(b, historyStoreCount)
	c.Update(func(state *eventlogtest.State) { state.Settings.Retention = historyDuration })
	start := c.stores[0].env.Clock.Now().Add(-historyDuration)
	generateHistory(c, start)
	restartStores(b, c)
	measure := func(name string, operation func(b *testing.B, index int)) {
		b.Run(name, func(b *testing.B) {
			var latencies []time.Duration
			for b.Loop() {
				b.StopTimer()
				for _, store := range c.stores {
					measure.EvictDirectory(store.options.Directory)
				}
				b.StartTimer()
				started := time.Now()
				operation(b, rand.IntN(historyEventCount*13/14))
				latencies = append(latencies, time.Since(started))
			}
			reportLatencies(b, latencies)
		})
	}
	requireCount := func(b *testing.B, options ListOptions, index, expectedCount int) {
		first := makeHistoryRecord(start, index).Event.Time
		options.Interval = clock.Interval{Start: first, End: first.Add(day)}
		page, err := c.query.List(b.Context(), options)
		require.NoError(b, err)
		require.Len(b, page.Events, expectedCount)
	}
	for _, limit := range []int{100, 1000} {
		measure(fmt.Sprint("cluster_page_", limit), func(b *testing.B, index int) {
			requireCount(b, ListOptions{Type: cluster.EventAlert, Descending: true, Limit: limit}, index, limit)
		})
	}
	listGaps := func(b *testing.B, index int) {
		requireCount(b, ListOptions{Type: cluster.EventGap, Cameras: []string{makeHistoryRecord(start, index).Event.Camera}},
			index, 10)
	}
	measure("camera_day_gaps", listGaps)
	c.startLocatingQuery()
	measure("camera_day_gaps_located", listGaps)
	measure("get_by_id", func(b *testing.B, index int) {
		expected := makeHistoryRecord(start, index).Event
		found, err := c.query.Get(b.Context(), expected.Type, expected.ID)
		require.NoError(b, err)
		require.Equal(b, expected.Time, found.Time)
	})
	now := start.Add(minRetention)
	measure("expiry_pass", func(b *testing.B, _ int) {
		now = now.Add(expiryInterval)
		require.NoError(b, c.stores[0].expireAll(b.Context(), now))
	})
}
