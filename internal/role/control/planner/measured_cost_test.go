package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/control/placement"
)

// newDecodingSimulation returns two balanced nodes with equal cameras whose substreams are decoded.
func newDecodingSimulation(t *testing.T, cameraCount int) *simulation {
	s := newSimulation(layout{nodeCount: 2, cameraCount: cameraCount, slotCount: 1, cores: 5, linkMbps: 1500}, 1, 120, 0, false)
	for _, c := range s.cameras {
		c.stored.Spec.Detector, c.stored.Spec.BitrateMbps = cluster.DetectorMotion, 1
		s.state.SetCamera(&c.stored)
	}
	s.runUntil(20)
	require.Equal(t, cameraCount/2, s.countOwned(s.nodes[0]))
	return s
}

func (s *simulation) setCoresPerSubstream(n *simulatedNode, cores float64) {
	n.stored.Capacity.CoresPerSubstream = cores
	s.state.SetNode(n.stored)
}

func TestMeasuredDecodingCostStartsNoTrial(t *testing.T) {
	for _, cameraCount := range []int{4, 40} {
		s := newDecodingSimulation(t, cameraCount)
		trialCount := s.trialCount
		for index, cores := range []float64{0.008, 0.014, 0.06, 0.01} {
			s.setCoresPerSubstream(s.nodes[index%2], cores)
			s.runUntil(s.now + 10)
			require.Equal(t, trialCount, s.trialCount, "%d cameras, %v cores per substream", cameraCount, cores)
		}
	}
}

func TestRebalancingKeepsTheReserveOfANodeWithExpensiveCameras(t *testing.T) {
	const coresPerSubstream = 0.3
	s := newDecodingSimulation(t, 40)
	s.setState(s.nodes[0], cluster.NodeDraining)
	s.runUntil(40)
	require.Zero(t, s.countOwned(s.nodes[0]))
	s.setCoresPerSubstream(s.nodes[0], coresPerSubstream)
	s.setState(s.nodes[0], cluster.NodeActive)
	s.runUntil(100)
	require.Equal(t, int(placement.MaxCaptureShare*s.cores/coresPerSubstream), s.countOwned(s.nodes[0]))
}
