package measure

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// PhaseBuckets are the bounds, in seconds, of the histograms of where the time goes.
var PhaseBuckets = []float64{0.005, 0.01, 0.025, 0.05, 0.1, 0.2, 0.3, 0.5, 1, 3, 5, 10}

// NewSegmentPhase registers one phase of a histogram whose other phases other roles export.
func NewSegmentPhase(registry prometheus.Registerer, phase string) prometheus.Observer {
	return promauto.With(registry).NewHistogram(prometheus.HistogramOpts{
		Name: "faircam_segment_phase_seconds", ConstLabels: prometheus.Labels{"phase": phase}, Buckets: PhaseBuckets,
		Help: "storage: from a segment's end to its acknowledgement. delivery: from then to a gateway's event stream.",
	})
}
