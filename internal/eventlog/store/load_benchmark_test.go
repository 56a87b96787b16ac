package store_test

import (
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/measure"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/eventlog/publisher"
	"github.com/faircam/faircam/internal/eventlog/store"
	"github.com/faircam/faircam/internal/testutil/eventlogtest"
)

func makeCameraAlert(camera int, captureTime clock.Time) cluster.Event {
	alert := eventlogtest.MakeAlert(rand.Text(), captureTime)
	alert.Camera = fmt.Sprintf("camera-%05d", camera)
	alert.Origin = &cluster.EventOrigin{
		Site: fmt.Sprint("station-", camera/50), CameraName: "Platform", Priority: "normal",
	}
	alert.Alert = &cluster.Alert{
		Detector: cluster.DetectorInference, Node: "capture-0", RaisedAt: captureTime, Onset: captureTime,
		Box: [4]float64{mathrand.Float64(), mathrand.Float64(), 0.1, 0.3}, Confidence: mathrand.Float64(),
	}
	return alert
}

func makeGap(camera int, start, end clock.Time) cluster.Event {
	return cluster.Event{
		Type: cluster.EventGap, Camera: fmt.Sprintf("camera-%05d", camera), Time: start,
		ID: fmt.Sprintf("%x-%x-stalled", start, end), Gap: &cluster.Gap{Cause: cluster.CauseCameraStalled, End: end},
	}
}

func reportPercentiles(b *testing.B, name string, latencies []time.Duration) {
	slices.Sort(latencies)
	for unit, percentile := range map[string]int{"p50": 50, "p99": 99, "max": 100} {
		b.ReportMetric(latencies[(len(latencies)-1)*percentile/100].Seconds()*1000, name+"-"+unit+"-ms")
	}
}

// BenchmarkLoad stores 300 alerts a second with snapshots for 10 s, and the 12,000 gap events of 6,000 reconnecting
// cameras within 2 s of those. Two members stop halfway. The cores are those of the whole process.
func BenchmarkLoad(b *testing.B) {
	const cameraCount, alertsPerSecond, alertCount = 6000, 300, 3000
	for _, publisherCount := range []int{148, 640} {
		b.Run(fmt.Sprint(publisherCount, "_publishers"), func(b *testing.B) {
			c, snapshot := eventlogtest.NewCluster(b, 8), make([]byte, 30<<10)
			_, _ = rand.Read(snapshot)
			members, sources := c.WaitForGroup(5), make([]*publisher.Publisher, publisherCount)
			for index := range sources {
				sources[index] = c.StartPublisher(fmt.Sprint("capture-", index))
				require.NoError(b, sources[index].Store(b.Context(), makeGap(index, 1, 2)))
			}
			var tasks sync.WaitGroup
			latencies, start, startCPU := make([]time.Duration, alertCount), time.Now(), measure.GetOwnCPUTime()
			for index := range alertCount {
				time.Sleep(time.Until(start.Add(time.Duration(index) * time.Second / alertsPerSecond)))
				camera, now := mathrand.IntN(1+mathrand.IntN(cameraCount)), time.Now()
				tasks.Go(func() {
					alert := makeCameraAlert(camera, clock.FromStd(now))
					alert.Snapshot = snapshot
					assert.NoError(b, sources[camera%publisherCount].Store(b.Context(), alert))
					latencies[index] = time.Since(now)
				})
				for storming := (index - 600) * 10; storming >= 0 && storming < min((index-599)*10, cameraCount); storming++ {
					sources[storming%publisherCount].Publish(makeGap(storming, clock.FromStd(now), 0))
					sources[storming%publisherCount].Publish(makeGap(storming, clock.FromStd(now), clock.FromStd(now)+1))
				}
				if index == alertCount/2 {
					c.StopStore(members[0])
					c.StopStore(members[1])
				}
			}
			tasks.Wait()
			b.ReportMetric((measure.GetOwnCPUTime()-startCPU).Seconds()/time.Since(start).Seconds(), "cores")
			reportPercentiles(b, "stored", latencies)
			require.Len(b, c.ListIDs(b, allAlerts), alertCount)
			require.Len(b, c.ListIDs(b, eventlog.ListOptions{Type: cluster.EventGap}), 2*cameraCount+publisherCount)
		})
	}
}

// BenchmarkReplacement measures how fast a new member copies the history.
func BenchmarkReplacement(b *testing.B) {
	const alertCount = 200_000
	c := eventlogtest.NewCluster(b, 5)
	start, startCPU := time.Now(), measure.GetOwnCPUTime()
	for batch := range alertCount / 500 {
		records := make([]eventlog.Record, 500)
		for index := range records {
			position := clock.Time(time.Second) * clock.Time(1+batch*500+index)
			records[index] = eventlog.Record{
				Event: makeCameraAlert(mathrand.IntN(6000), position), Source: "a", Position: position,
			}
		}
		require.NoError(b, c.Client.Write(b.Context(), records))
	}
	b.ReportMetric(alertCount/time.Since(start).Seconds(), "written/s")
	b.ReportMetric((measure.GetOwnCPUTime()-startCPU).Seconds()*1e6/alertCount/5, "member-cpu-µs/alert")
	c.StopStore("record-0")
	start = time.Now()
	for wiped := c.StartStore("record-0", store.Options{}); !wiped.IsComplete(); {
		time.Sleep(10 * time.Millisecond)
	}
	b.ReportMetric(alertCount/time.Since(start).Seconds(), "copied/s")
	b.ReportMetric(float64(c.GetStore("record-0").GetPebble().Metrics().DiskSpaceUsage())/alertCount, "bytes/alert")
}

// BenchmarkEmptyBackfill measures a poll that finds no event: for a silent rack, and for all publishers, as each gateway
// sends five times a second while control is down.
func BenchmarkEmptyBackfill(b *testing.B) {
	const sourceCount, alertCount = 620, 40_000
	c := eventlogtest.NewCluster(b, 5)
	c.WaitForGroup(5)
	for batch := range alertCount / 500 {
		records := make([]eventlog.Record, 500)
		for index := range records {
			number := batch*500 + index
			position := clock.FromStd(time.Now())
			records[index] = eventlog.Record{
				Event: makeCameraAlert(number, position), Source: fmt.Sprint("capture-", number%sourceCount), Position: position,
			}
		}
		require.NoError(b, c.Client.Write(b.Context(), records))
	}
	unread := eventlog.PositionRange{After: clock.FromStd(time.Now()), Through: clock.MaxTime}
	for name, others := range map[string]eventlog.PositionRange{"rack": {}, "rack_without_control": {After: 1, Through: clock.MaxTime}} {
		request := eventlog.ReplayRequest{Sources: map[string]eventlog.PositionRange{}, Others: others}
		for index := range sourceCount {
			if index < 37 {
				request.Sources[fmt.Sprint("capture-", index)] = unread
			} else if others.Through != 0 {
				request.Sources[fmt.Sprint("capture-", index)] = eventlog.PositionRange{}
			}
		}
		b.Run(name, func(b *testing.B) {
			startCPU := measure.GetOwnCPUTime()
			for b.Loop() {
				require.NoError(b, c.Client.Replay(b.Context(), &request, func(records []eventlog.Record, _ bool) bool {
					return assert.Empty(b, records)
				}))
			}
			b.ReportMetric((measure.GetOwnCPUTime()-startCPU).Seconds()*1e6/float64(b.N), "cpu-µs/op")
		})
	}
}
