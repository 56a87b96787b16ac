package onnx

import (
	"image"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/testutil/mediatest"
	"github.com/faircam/faircam/internal/testutil/onnxtest"
)

func TestFocusLayerIsFoldedOnlyIfTheOutputStaysEqual(t *testing.T) {
	runtime, err := loadLibrary(mediatest.GetONNXRuntime(t))
	require.NoError(t, err)
	for offsets, isFolded := range map[[4]image.Point]bool{
		{{0, 0}, {0, 1}, {1, 0}, {1, 1}}: true,
		{{0, 0}, {1, 0}, {0, 1}, {1, 1}}: false,
	} {
		model := onnxtest.BuildFocusLayer(probeSize, offsets)
		signature, err := parseSignature(model)
		require.NoError(t, err)
		original, expected := runtime.probeModel(model, signature)
		require.NotNil(t, original)
		require.Len(t, foldFocusLayer(model, signature.Input.Name).listAll(modelGraph, graphNode), 1)
		require.Equal(t, isFolded, runtime.openFoldedSession(model, signature, expected) != nil, offsets)
	}
	require.Nil(t, foldFocusLayer(onnxtest.BuildModel(), "images"))
}
