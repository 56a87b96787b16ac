package monitor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

func TestFailingDetectorsAreNotReportedAsOverloaded(t *testing.T) {
	listKinds := func(analysis cluster.AnalysisReport, capacityFPS float64) (kinds []string) {
		for _, problem := range convertStatus(controlclient.Status{
			SamplingShare: cluster.MinSamplingShare,
			Nodes: []controlclient.NodeStatus{
				{Alive: true, Report: cluster.NodeReport{Analysis: &analysis}},
				{Alive: true, Report: cluster.NodeReport{Detect: &cluster.DetectReport{CapacityFramesPerSecond: capacityFPS}}},
			},
		}, 1).Problems {
			kinds = append(kinds, problem.Kind)
		}
		return kinds
	}
	require.Equal(t, []string{"detector_failed"}, listKinds(cluster.AnalysisReport{FailedLaneCount: 2}, 0))
	require.Equal(t, []string{"detection_overload"}, listKinds(cluster.AnalysisReport{}, 10))
}
