package control

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/faircam/faircam/internal/cluster/controlclient"
)

type metrics struct {
	heartbeats, watchMessages, committedBytes, trials prometheus.Counter
	watches, electionTime                             prometheus.Gauge
	commitSeconds                                     prometheus.Histogram
	cameraMoves, refusals                             *prometheus.CounterVec
	// Only the leader sets these.
	cameras, reserved, limits, warnings *prometheus.GaugeVec
}

func newMetrics(s *server) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("faircam_control_", s.env.Metrics))
	newCounter := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	newGauge := func(name, help string, labels ...string) *prometheus.GaugeVec {
		return factory.NewGaugeVec(prometheus.GaugeOpts{Name: name, Help: help}, labels)
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "is_leader", Help: "1 on the control leader, 0 elsewhere."},
		func() float64 {
			if s.leader.Load() == nil {
				return 0
			}
			return 1
		})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "database_bytes", Help: "Size of the etcd member's database file."},
		func() float64 {
			if replica := s.replica.Load(); replica != nil {
				return float64(replica.member.GetDatabaseBytes())
			}
			return 0
		})
	return &metrics{
		heartbeats:     newCounter("heartbeats_total", "Heartbeats received as the leader.").WithLabelValues(),
		watchMessages:  newCounter("watch_messages_total", "Messages sent to the views of nodes.").WithLabelValues(),
		committedBytes: newCounter("committed_bytes_total", "Bytes of the values written to etcd.").WithLabelValues(),
		watches:        newGauge("watches", "Open watches.").WithLabelValues(),
		electionTime:   newGauge("election_timestamp_seconds", "When this node last became the leader, or 0.").WithLabelValues(),
		commitSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "commit_seconds", Help: "Duration of etcd write transactions.",
		}),
		trials:      newCounter("camera_trials_total", "Second sessions opened to test a move.").WithLabelValues(),
		cameraMoves: newCounter("camera_moves_total", "Changes of a camera's owner.", "reason"),
		refusals:    newCounter("admission_refusals_total", "Cameras that admission refused.", "resource"),
		cameras:     newGauge("cameras", "Admitted cameras, by whether they have a running owner.", "state"),
		reserved:    newGauge("resource_reserved", "Amount of a resource that admitted cameras reserve.", "resource"),
		limits:      newGauge("resource_limit", "Amount of a resource that admission may reserve.", "resource"),
		warnings:    newGauge("warnings", "Warnings in the cluster status.", "code"),
	}
}

// publishStatus replaces the leader's gauges. nil clears them.
func (m *metrics) publishStatus(status *controlclient.Status) {
	for _, gauge := range []*prometheus.GaugeVec{m.cameras, m.reserved, m.limits, m.warnings} {
		gauge.Reset()
	}
	if status == nil {
		return
	}
	m.cameras.WithLabelValues("assigned").Set(float64(status.CameraCount - status.UnassignedCount))
	m.cameras.WithLabelValues("unassigned").Set(float64(status.UnassignedCount))
	for _, resource := range status.Resources {
		m.reserved.WithLabelValues(resource.Name).Set(resource.Reserved)
		if !resource.Unlimited {
			m.limits.WithLabelValues(resource.Name).Set(resource.Limit)
		}
	}
	for _, warning := range status.Warnings {
		m.warnings.WithLabelValues(warning.Code).Inc()
	}
}
