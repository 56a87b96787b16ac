package monitor

import (
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/faircam/faircam/internal/cluster"
)

func newClusterMetric(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("faircam_cluster_"+name, help, labels, nil)
}

var (
	camerasMetric      = newClusterMetric("cameras", "Admitted cameras.", "site")
	notRecordingMetric = newClusterMetric("cameras_not_recording", "Admitted cameras that are not recorded now.", "site")
	notAnalyzedMetric  = newClusterMetric("cameras_not_analyzed", "Cameras with a substream that are not analyzed now.",
		"site")
	problemMetric = newClusterMetric("problem", "1 for each entry of problems in the status. At a hub, node can be CELL or CELL/NODE.",
		"kind", "node",
		"notice")
	lossMetric = newClusterMetric("unacknowledged_loss_seconds",
		"Held or unexpired video that is lost, summed over the cameras, until an admin acknowledges it.", "cause")
	recordingLagMetric = newClusterMetric("max_recording_lag_seconds", "Recording lag of the worst streaming camera.")
	frameAgeMetric     = newClusterMetric("max_frame_age_seconds", "Frame age of the worst analyzed camera.")
	samplingMetric     = newClusterMetric("sampling_fps", "Analysis rate of a camera with normal priority.")
	nodeMetric         = newClusterMetric("node_info", "1 for each node of the cluster.", "node", "role", "machine",
		"failure_domain", "version")
)

type collector struct {
	cluster *Cluster
	cameras *Cameras
}

// NewCollector exports the status of the whole cluster. Every gateway reports the same values.
func NewCollector(cluster *Cluster, cameras *Cameras) prometheus.Collector {
	return collector{cluster, cameras}
}

// Describe sends nothing, which makes the collector unchecked.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	addGauge := func(description *prometheus.Desc, value float64, labels ...string) {
		// a label may be invalid UTF-8
		if metric, err := prometheus.NewConstMetric(description, prometheus.GaugeValue, value, labels...); err == nil {
			metrics <- metric
		}
	}
	status := c.cluster.GetStatus()
	if status.Time.IsZero() {
		return
	}
	if status.ControlLeader != "" { // Otherwise they are unknown.
		addGauge(recordingLagMetric, status.MaxRecordingLagMS/1000)
		addGauge(frameAgeMetric, status.MaxFrameAgeMS/1000)
	}
	for _, node := range status.Nodes {
		if node.State != string(cluster.NodeRemoved) {
			addGauge(nodeMetric, 1, node.Name, node.Role, node.Machine, node.FailureDomain, node.Version)
		}
	}
	addGauge(samplingMetric, status.SamplingFPS)
	for _, cause := range []cluster.GapCause{cluster.CauseDiskFull, cluster.CauseDataLost} {
		addGauge(lossMetric, status.Storage.UnacknowledgedLossSeconds[string(cause)], string(cause))
	}
	coverage := c.cameras.getClusterCoverage()
	AddCoverage(&status, coverage)
	for _, problem := range status.Problems {
		addGauge(problemMetric, 1, problem.Kind, strings.Trim(problem.Cell+"/"+problem.Node, "/"), strconv.FormatBool(problem.Notice))
	}
	for _, site := range coverage.Sites {
		addGauge(camerasMetric, float64(site.Total), site.Site)
		addGauge(notRecordingMetric, float64(site.Total-site.Recording-site.Unreachable), site.Site)
		addGauge(notAnalyzedMetric, float64(site.Analyzable-site.Analyzed), site.Site)
	}
}
