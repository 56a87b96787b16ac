package output

import "github.com/prometheus/client_golang/prometheus"

var (
	outputLabel     = []string{"output"}
	deliveredMetric = prometheus.NewDesc("faircam_output_delivered_total", "Messages that the receiver confirmed.",
		outputLabel, nil)
	rejectedMetric = prometheus.NewDesc("faircam_output_rejected_total",
		"Messages that the receiver refused, which are kept for an operator.", outputLabel, nil)
	failingMetric = prometheus.NewDesc("faircam_output_failing_seconds", "How long deliveries have been retried, or 0.",
		outputLabel, nil)
)

// collector reports the outputs on the gateway that delivers them.
type collector struct{ service *Service }

func (collector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- deliveredMetric
	descriptions <- rejectedMetric
	descriptions <- failingMetric
}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	if !c.service.isDelivering.Load() {
		return
	}
	for _, output := range c.service.ListOutputs() {
		failingSeconds := 0.0
		if output.FailingSince != nil {
			failingSeconds = c.service.options.Clock.Now().Std().Sub(*output.FailingSince).Seconds()
		}
		metrics <- prometheus.MustNewConstMetric(deliveredMetric, prometheus.CounterValue, float64(output.DeliveredCount),
			output.Name)
		metrics <- prometheus.MustNewConstMetric(rejectedMetric, prometheus.CounterValue, float64(output.RejectedCount),
			output.Name)
		metrics <- prometheus.MustNewConstMetric(failingMetric, prometheus.GaugeValue, failingSeconds, output.Name)
	}
}
