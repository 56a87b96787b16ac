package feed

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/eventlog/store"
)

func reportLatencies(b *testing.B, latencies []time.Duration) {
	slices.Sort(latencies)
	for unit, percentile := range map[string]int{"p50-ms": 50, "p99-ms": 99, "max-ms": 100} {
		b.ReportMetric(latencies[(len(latencies)-1)*percentile/100].Seconds()*1000, unit)
	}
}

// BenchmarkFeed measures the time from Publish until the last of 200 consumers has the alert.
func BenchmarkFeed(b *testing.B) {
	const consumerCount = 200
	for _, test := range []struct {
		name         string
		stalledCount int
		syncDelay    time.Duration
	}{{"steady", 0, 0}, {"stalled_consumers", 200, 0}, {"slow_disks", 0, 2 * time.Second}} {
		b.Run(test.name, func(b *testing.B) {
			c := newTestCluster(b, 0)
			for index := range 3 {
				c.StartStore(fmt.Sprint("record-", index), store.Options{BeforeSync: func() error {
					time.Sleep(test.syncDelay)
					return nil
				}})
			}
			publisher, feed := c.StartPublisher("capture-0"), c.startFeed("gateway-0")
			c.waitUntilFollowing(feed)
			for range test.stalledCount {
				c.subscribeAlerts(feed, "")
			}
			var undelivered sync.WaitGroup
			for range consumerCount {
				go consumeDeliveries(c.subscribeAlerts(feed, ""), &undelivered)
			}
			var latencies []time.Duration
			for b.Loop() {
				undelivered.Add(consumerCount)
				started := time.Now()
				publisher.Publish(makeAlert(fmt.Sprint(len(latencies)), clock.FromStd(started)))
				undelivered.Wait()
				latencies = append(latencies, time.Since(started))
			}
			reportLatencies(b, latencies)
		})
	}
}

func consumeDeliveries(subscription *consumer, undelivered *sync.WaitGroup) {
	var deliveries []Delivery
	for err := error(nil); err == nil; {
		<-subscription.Ready()
		deliveries, err = subscription.Drain(deliveries[:0])
		for range deliveries {
			undelivered.Done()
		}
	}
}
