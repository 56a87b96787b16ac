package hub

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/faircam/faircam/internal/api"
)

// metrics counts the cells' events by what became of them.
type metrics struct {
	live, durable, omitted, refused prometheus.Counter
}

func (s *Service) registerMetrics() {
	factory := promauto.With(s.env.Metrics)
	events := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "faircam_hub_events_total",
		Help: "Events of cells that were published from a live stream, stored from a durable one, omitted from a live " +
			"stream above its rate, or refused.",
	}, []string{"outcome"})
	s.metrics = metrics{
		live: events.WithLabelValues("live"), durable: events.WithLabelValues("durable"),
		omitted: events.WithLabelValues("omitted"), refused: events.WithLabelValues("refused"),
	}
	for _, state := range []string{api.CellConnected, api.CellCatchingUp, api.CellUnreachable} {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "faircam_hub_cells", Help: "Enrolled cells.", ConstLabels: prometheus.Labels{"state": state},
		}, func() (count float64) {
			peers := s.peers.listCurrent()
			for _, cell := range s.listLinks() {
				if cell.describe(peers).State == state {
					count++
				}
			}
			return count
		})
	}
}
