package comparison

import (
	"cmp"
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSequenceCheckerAcceptsOnlyCompleteOrderedRecordings(t *testing.T) {
	checkSequences := func(sequences ...uint64) (err error) {
		checker := newSequenceChecker(10, 13)
		for _, sequence := range sequences {
			err = cmp.Or(err, checker.checkNext(sequence))
		}
		return cmp.Or(err, checker.checkComplete())
	}
	require.NoError(t, checkSequences(8, 10, 11, 12, 14))
	require.ErrorContains(t, checkSequences(10, 12), "has frame 2 of the interval, expected frame 1")
	require.ErrorContains(t, checkSequences(10, 11, 12, 12), "has frame 2 of the interval, expected frame 3")
	require.ErrorContains(t, checkSequences(10, 11), "has 2 of the interval's 3 frames")
	require.Error(t, checkSequences())
}

func TestUnevenWorkloadKeepsTheMeanBitrate(t *testing.T) {
	for _, cameraCount := range []int{1, 50, 300} {
		var totalMbps float64
		for _, camera := range (workload{cameraCount: cameraCount}).buildCameras() {
			require.NoError(t, camera.Validate())
			totalMbps += camera.Main.BitrateMbps
		}
		require.InDelta(t, meanBitrateMbps, totalMbps/float64(cameraCount), 1e-9)
	}
}

func TestSummaryComparesMediansAndReportsFailedRuns(t *testing.T) {
	buildResult := func(variant string, cores float64, err error) result {
		return result{
			workload: workload{cameraCount: 100}, variant: variant, err: err,
			usageByRole: map[string]usage{"a": {cores: cores / 2}, "b": {cores: cores / 2}},
		}
	}
	var output strings.Builder
	err := printSummary(&output, []result{
		buildResult("first", 0.25, nil), buildResult("first", 0.2, nil), buildResult("first", 1, nil),
		buildResult("second", 1, nil), buildResult("second", 0.1, errors.New("a frame is missing")),
	})
	require.EqualError(t, err, "1 of 5 runs failed")
	require.Contains(t, output.String(), "100  first has 4.00 times that")
}
