package gateway

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/measure"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/eventlog/feed"
)

// phaseMetrics measures the phases of alerts and segments that end at a gateway.
type phaseMetrics struct {
	env                                           *node.Env
	alertAnalysis, alertDelivery, alertAtConsumer prometheus.Observer
	segmentDelivery                               prometheus.Observer
}

func newPhaseMetrics(env *node.Env) *phaseMetrics {
	alerts := promauto.With(env.Metrics).NewHistogramVec(prometheus.HistogramOpts{
		Name: "faircam_alert_phase_seconds", Buckets: measure.PhaseBuckets,
		Help: "analysis: from the frame's capture to raised_at. delivery: from raised_at to this gateway. " +
			"consumer: from raised_at to the write to each event stream.",
	}, []string{"phase"})
	return &phaseMetrics{
		env: env, alertAnalysis: alerts.WithLabelValues("analysis"), alertDelivery: alerts.WithLabelValues("delivery"),
		alertAtConsumer: alerts.WithLabelValues("consumer"), segmentDelivery: measure.NewSegmentPhase(env.Metrics, "delivery"),
	}
}

func (m *phaseMetrics) observeSince(phase prometheus.Observer, start clock.Time) {
	if start != 0 {
		phase.Observe(max(0, m.env.Clock.Now().Sub(start).Seconds()))
	}
}

// observeAlerts measures each alert once, whether or not the gateway has consumers.
func (m *phaseMetrics) observeAlerts(ctx context.Context, source *feed.Feed) {
	for ctx.Err() == nil {
		subscription, err := source.Subscribe(feed.Filter{Types: []cluster.EventType{cluster.EventAlert}}, "")
		if err != nil {
			return // The feed is closed.
		}
		for err == nil {
			var deliveries []feed.Delivery
			select {
			case <-subscription.Ready():
				deliveries, err = subscription.Drain(nil)
			case <-ctx.Done():
				err = ctx.Err()
			}
			for _, delivery := range deliveries {
				if alert := delivery.Event.Alert; alert != nil && alert.RaisedAt != 0 && delivery.Event.Import == nil {
					m.alertAnalysis.Observe(max(0, alert.RaisedAt.Sub(delivery.Event.Time).Seconds()))
					m.observeSince(m.alertDelivery, alert.RaisedAt)
				}
			}
		}
		subscription.Close()
	}
}
