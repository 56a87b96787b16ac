package onnx

import (
	"image"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/inference"
	"github.com/faircam/faircam/internal/testutil/mediatest"
	"github.com/faircam/faircam/internal/testutil/onnxtest"
)

const inputLength = onnxtest.InputLength

func writeModel(t *testing.T, contents []byte) string {
	path := filepath.Join(t.TempDir(), "model.onnx")
	require.NoError(t, os.WriteFile(path, contents, 0o600))
	return path
}

func TestModelFileFindsPersonInCompanion(t *testing.T) {
	mediatest.UseCompanion(t)
	config := inference.Config{ModelFile: writeModel(t, onnxtest.BuildModel()), RuntimeLibrary: mediatest.GetONNXRuntime(t)}
	model, err := inference.NewDetector(t.Context(), config, 2)
	require.NoError(t, err)
	require.Equal(t, image.Pt(inputLength, inputLength), model.GetPictureFormat().Bounds)
	// The picture is black, with a blue square in the second column and the second row of the largest cells.
	picture := detector.NewPicture(image.Pt(inputLength, inputLength/2))
	for planeIndex, plane := range picture.GetPlanes() {
		for index := range plane.Data {
			plane.Data[index] = []byte{16, 128, 128}[planeIndex]
			if index%plane.Size.X*4/plane.Size.X == 1 && index >= len(plane.Data)/2 {
				plane.Data[index] = []byte{41, 240, 110}[planeIndex]
			}
		}
	}
	for _, result := range model.Detect(t.Context(),
		slices.Repeat([]detector.Input{{Data: picture.Encode(picture.Size).Bytes}}, 5)) {
		require.NoError(t, result.Err)
		require.Len(t, result.Detections, 1)
		require.Equal(t, detector.Box{0.25, 0.5, 0.25, 0.5}, result.Detections[0].Box)
		require.Equal(t, "person", result.Detections[0].Object)
	}
}

func TestStaticYOLOXIsRewrittenForAnySize(t *testing.T) {
	runner, err := OpenModel(writeModel(t, onnxtest.BuildModel()), mediatest.GetONNXRuntime(t), true)
	require.NoError(t, err)
	signature, _ := runner.FetchSignature(t.Context())
	require.Equal(t, []int{1, 3, -1, -1}, signature.Input.Shape)
	require.Equal(t, []string{"driver's cab", "person"}, signature.Labels)
}

func TestInvalidSetupNamesTheFix(t *testing.T) {
	mediatest.UseCompanion(t)
	valid, library := writeModel(t, onnxtest.BuildModel()), mediatest.GetONNXRuntime(t)
	for expected, config := range map[string]inference.Config{
		"use an ONNX model":           {ModelFile: writeModel(t, []byte("not a model")), RuntimeLibrary: library},
		"no such file":                {ModelFile: valid + ".missing", RuntimeLibrary: library},
		"FAIRCAM_ONNXRUNTIME_LIBRARY": {ModelFile: valid, RuntimeLibrary: valid},
		"check --inference-format": {
			ModelFile: valid, RuntimeLibrary: library, Layout: inference.Layout{Format: "yolov8"},
		},
	} {
		_, err := inference.NewDetector(t.Context(), config, 1)
		require.ErrorContains(t, err, expected)
	}
}
