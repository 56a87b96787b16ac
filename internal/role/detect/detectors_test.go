package detect

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/inference"
)

func TestPackagedModelAppliesUnlessAFlagNamesAnother(t *testing.T) {
	root := t.TempDir()
	directory, executable := filepath.Join(root, "lib/faircam/inference"), filepath.Join(root, "bin/faircam")
	require.Zero(t, DetectorConfig{}.getInferenceConfig(executable))
	require.NoError(t, os.MkdirAll(directory, 0o700))
	model, library := filepath.Join(directory, "model.onnx"), filepath.Join(directory, "libonnxruntime.so")
	for _, path := range []string{model, library} {
		require.NoError(t, os.WriteFile(path, nil, 0o600))
	}
	require.Equal(t, inference.Config{ModelFile: model, RuntimeLibrary: library}, DetectorConfig{}.getInferenceConfig(executable))
	require.Empty(t, DetectorConfig{Inference: inference.Config{URL: "http://triton"}}.getInferenceConfig(executable).ModelFile)
	require.Equal(t, "other", DetectorConfig{OnnxruntimeLibrary: "other"}.getInferenceConfig(executable).RuntimeLibrary)
}

func TestCapacityFollowsTheModelsCost(t *testing.T) {
	config, machine := Config{Workers: 4}, node.Config{Cores: 4}
	getCapacity := func(milliseconds time.Duration, takesMosaics bool) float64 {
		return config.getCapacityFPS(machine, detector.PictureFormat{CPUTime: milliseconds * time.Millisecond, TakesMosaics: takesMosaics})
	}
	require.InDelta(t, 400, getCapacity(9, true), 1)
	require.InDelta(t, 40, getCapacity(99, true), 1)
	require.InDelta(t, 300, getCapacity(9, false), 1, "a model of a fixed size has no smaller input as its margin")
	machine.IsHosted = true
	require.InDelta(t, 0.75*4000/(0.6*9+9), getCapacity(9, true), 1, "the same cores decode, which no crop reduces")
	config.DetectFPS = 7
	require.InDelta(t, 7, getCapacity(9, true), 0)
}
