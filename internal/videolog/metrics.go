package videolog

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/faircam/faircam/internal/videolog/protocol"
)

var (
	eventsMetric = prometheus.NewDesc("faircam_replication_events_total",
		"Events of this node's writers.", []string{"event"}, nil)
	inFlightMetric = prometheus.NewDesc("faircam_replication_in_flight_bytes",
		"Segment bytes that a record node has not yet confirmed.", []string{"peer"}, nil)
	linksMetric = prometheus.NewDesc("faircam_replication_links",
		"Links to record nodes, by state.", []string{"state"}, nil)
)

// newTakeoverHistogram returns the durations of takeovers. The rest of the phase "total" is the fence and the tail's copies.
func newTakeoverHistogram(registry prometheus.Registerer) *prometheus.HistogramVec {
	return promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{
		Name:    "faircam_replication_takeover_seconds",
		Help:    "Duration of takeovers (total), and of the calls to control that open an epoch or commit a seal.",
		Buckets: []float64{0.01, 0.03, 0.1, 0.25, 0.5, 1, 2, 4, 8, 16},
	}, []string{"phase"})
}

func (s *Sender) observeTakeoverPhase(phase string, start time.Time) {
	s.takeoverSeconds.WithLabelValues(phase).Observe(time.Since(start).Seconds())
}

// senderCollector implements prometheus.Collector.
type senderCollector struct{ *Sender }

func (c senderCollector) Describe(output chan<- *prometheus.Desc) {
	output <- eventsMetric
	output <- inFlightMetric
	output <- linksMetric
}

func (c senderCollector) Collect(output chan<- prometheus.Metric) {
	var counters protocol.Counters
	var connections []protocol.ConnectionStatus
	c.runCore(func() { counters, connections = c.core.GetCounters(), c.core.ListConnections() })
	for event, count := range map[string]uint64{
		"acknowledgement": counters.Acknowledged, "write": counters.Writes, "forward": counters.Forwards,
		"hedge": counters.Hedges,
		"probe": counters.Probes, "graylisting": counters.Graylistings, "rollover": counters.Rollovers,
		"yield":            counters.Yields,
		"provisional_seal": counters.ProvisionalSeals, "failed_request": c.failureCount.Load(),
	} {
		output <- prometheus.MustNewConstMetric(eventsMetric, prometheus.CounterValue, float64(count), event)
	}
	for _, connection := range connections {
		output <- prometheus.MustNewConstMetric(inFlightMetric, prometheus.GaugeValue, float64(connection.InFlightBytes),
			connection.Node)
	}
	status := c.GetStatus()
	for state, count := range map[string]int{
		"healthy":    status.ReachableCount - len(status.SlowNodes),
		"graylisted": len(status.SlowNodes), "unreachable": len(status.UnreachableNodes),
	} {
		output <- prometheus.MustNewConstMetric(linksMetric, prometheus.GaugeValue, float64(count), state)
	}
}
