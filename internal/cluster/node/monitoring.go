package node

import (
	"io"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/faircam/faircam/internal/base/version"
)

func newRegistry(env *Env, isHosted bool) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	if !isHosted { // A sum over all nodes counts each process once.
		registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
			&cpuCollector{})
	}
	registry.MustRegister(
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "faircam_build_info", Help: "1, with the version of this node as a label.",
			ConstLabels: prometheus.Labels{"version": version.Get()},
		}, func() float64 { return 1 }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "faircam_calibrated_work_seconds_total",
			Help: "Nominal CPU time of the calibrated work that stands in for encoding and detection.",
		}, func() float64 { return env.Work.Total().Seconds() }),
	)
	return registry
}

// RegisterMonitoringRoutes adds /metrics, /healthz and /readyz to mux.
func (e *Env) RegisterMonitoringRoutes(mux *http.ServeMux) {
	mux.Handle("GET /metrics", promhttp.HandlerFor(e.Metrics, promhttp.HandlerOpts{DisableCompression: true}))
	mux.HandleFunc("GET /healthz", func(response http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(response, "ok\n")
	})
	mux.HandleFunc("GET /readyz", func(response http.ResponseWriter, _ *http.Request) {
		if !e.IsReady() {
			http.Error(response, "not ready", http.StatusServiceUnavailable)
			return
		}
		_, _ = io.WriteString(response, "ok\n")
	})
}
