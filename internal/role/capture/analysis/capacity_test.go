package analysis

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeclaredLoadCoversTheMeasuredOneAndRarelyChanges(t *testing.T) {
	declared := reviseLoad(0, []float64{0, 0})
	require.Zero(t, declared)
	declared = reviseLoad(declared, []float64{0.004, 0})
	require.InDelta(t, loadMargin*(laneLoad+0.004), declared, 1e-9)
	for _, loads := range [][]float64{{0.003}, {0.005}, {}} {
		require.InDelta(t, declared, reviseLoad(declared, loads), 0)
	}
	require.Greater(t, reviseLoad(declared, []float64{0.004, 0.024}), laneLoad+0.014, "one camera has a long group of pictures")
}
