package inference

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"image"
	"image/color"
	"image/draw"
	"image/jpeg"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
)

// Each of these has one object of class 2 with confidence 0.8 at expectedBox in the second picture.
const (
	yoloOutput       = `{"name":"output0","shape":[2,1,6],"datatype":"FP32","data":[0,0,0,0,0,0, 1,0,2,1,0.8,2]}`
	ssdOutput        = `{"name":"out","shape":[1,1,2,7],"datatype":"FP32","data":[[[[1,2,0.8,0.5,0,1,1],[-1,0,0.9,0,0,1,1]]]]}`
	tensorFlowOutput = `{"name":"detection_boxes","shape":[2,1,4],"datatype":"FP32","data":[0,0,1,1,0,0.5,1,1]},
		{"name":"detection_scores","shape":[2,1],"datatype":"FP32","data":[0.1,0.8]},
		{"name":"detection_classes","shape":[2,1],"datatype":"INT64","data":[2,2]}`
)

var expectedBox = [4]float64{0.5, 0, 0.5, 1}

// buildInput returns a picture whose left half is black and whose right half is red.
func buildInput(t *testing.T) detector.Input {
	picture := image.NewRGBA(image.Rect(0, 0, 640, 360))
	draw.Draw(picture, image.Rect(320, 0, 640, 360), image.NewUniform(color.RGBA{R: 255, A: 255}), image.Point{}, draw.Src)
	var encoded bytes.Buffer
	require.NoError(t, jpeg.Encode(&encoded, picture, &jpeg.Options{Quality: 100}))
	return detector.Input{Data: encoded.Bytes()}
}

type receivedRequest struct{ json, binary []byte }

// startServer returns a detector for a server that declares the input and answers with the outputs.
func startServer(t *testing.T, extensions, input, outputs string) (*Detector, chan receivedRequest) {
	requests := make(chan receivedRequest, 16)
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v2", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"name":"test","version":"1","extensions":[%q]}`, extensions)
	})
	mux.HandleFunc("GET /v2/models/people", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"name":"people","platform":"onnx_onnxv1","inputs":[{"name":"images",%s}],"outputs":[]}`, input)
	})
	mux.HandleFunc("POST /v2/models/people/infer", func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		jsonSize, err := strconv.Atoi(r.Header.Get("Inference-Header-Content-Length"))
		if err != nil {
			jsonSize = len(body)
		}
		requests <- receivedRequest{body[:jsonSize], body[jsonSize:]}
		fmt.Fprintf(w, `{"model_name":"people","outputs":[%s]}`, outputs)
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	modelDetector, err := NewDetector(Config{URL: server.URL, Model: "people", Encoding: EncodingAuto, PixelMaximum: 1})
	require.NoError(t, err)
	return modelDetector, requests
}

func TestOutputLayoutsAndFilters(t *testing.T) {
	picture := buildInput(t)
	left, right := cluster.Zone{{0, 0}, {0.4, 0}, {0, 1}}, cluster.Zone{{0.6, 0}, {1, 0}, {1, 1}}
	for _, outputs := range []string{yoloOutput, ssdOutput, tensorFlowOutput} {
		modelDetector, _ := startServer(t, "", `"datatype":"UINT8","shape":[-1,1,2,3]`, outputs)
		for index, input := range []detector.Input{
			{Zones: []cluster.Zone{left, right}, Options: cluster.DetectionOptions{Classes: []int{2}}},
			{Zones: []cluster.Zone{left}},
			{Options: cluster.DetectionOptions{Classes: []int{0}}},
			{Options: cluster.DetectionOptions{MinConfidence: 0.9}},
			{Options: cluster.DetectionOptions{MinObjectArea: 0.6}},
		} {
			expected := make([]detector.Result, 2)
			if index == 0 {
				expected[1].Detections = []detector.Detection{{Zone: 1, Box: expectedBox, Confidence: 0.8}}
			}
			input.Data = picture.Data
			require.Equal(t, expected, modelDetector.Detect(t.Context(), []detector.Input{picture, input}))
		}
	}
}

func TestJSONRequestPerPictureWithoutBatching(t *testing.T) {
	modelDetector, requests := startServer(t, "", `"datatype":"UINT8","shape":[1,1,2,3]`, "")
	modelDetector.Detect(t.Context(), []detector.Input{buildInput(t), buildInput(t)})
	require.Len(t, requests, 2)
	require.JSONEq(t, `{"inputs":[{"name":"images","datatype":"UINT8","shape":[1,1,2,3],"data":[0,0,0,254,0,0]}]}`,
		string((<-requests).json))
}

func TestBinaryFloatRequest(t *testing.T) {
	modelDetector, requests := startServer(t, binaryExtension, `"datatype":"FP32","shape":[-1,3,1,2]`, "")
	modelDetector.Detect(t.Context(), []detector.Input{buildInput(t)})
	request, values := <-requests, make([]float32, 6)
	require.JSONEq(t,
		`{"inputs":[{"name":"images","datatype":"FP32","shape":[1,3,1,2],"parameters":{"binary_data_size":24}}]}`,
		string(request.json))
	require.NoError(t, binary.Read(bytes.NewReader(request.binary), binary.LittleEndian, values))
	require.InDeltaSlice(t, []float32{0, 1, 0, 0, 0, 0}, values, 0.01)
}

func TestBinaryJPEGRequest(t *testing.T) {
	modelDetector, requests := startServer(t, binaryExtension, `"datatype":"BYTES","shape":[-1,1]`, "")
	modelDetector.Detect(t.Context(), []detector.Input{{Data: []byte("ab")}, {Data: []byte("c")}})
	request := <-requests
	require.JSONEq(t,
		`{"inputs":[{"name":"images","datatype":"BYTES","shape":[2,1],"parameters":{"binary_data_size":11}}]}`,
		string(request.json))
	require.Equal(t, "\x02\x00\x00\x00ab\x01\x00\x00\x00c", string(request.binary))
}

func TestInvalidPictureFailsOnlyItsCamera(t *testing.T) {
	modelDetector, _ := startServer(t, "", `"datatype":"UINT8","shape":[-1,1,2,3]`, yoloOutput)
	results := modelDetector.Detect(t.Context(), []detector.Input{buildInput(t), {Data: []byte("x")}, buildInput(t)})
	require.Equal(t, detector.Result{}, results[0])
	require.ErrorContains(t, results[1].Err, "not a color JPEG")
	require.Len(t, results[2].Detections, 1)
}

func TestFailureIsNeverAnEmptyResult(t *testing.T) {
	rawOutput, _ := startServer(t, "", `"datatype":"BYTES","shape":[-1]`, `{"name":"raw","shape":[1,84,8400]}`)
	truncated, _ := startServer(t, "", `"datatype":"BYTES","shape":[-1]`, `{"name":"out","shape":[1,1,6],"data":[1]}`)
	textInput, _ := startServer(t, "", `"datatype":"INT64","shape":[-1,512]`, "")
	unknownModel, _ := startServer(t, "", "", "")
	unknownModel.client.config.Model = "other"
	for expected, modelDetector := range map[string]*Detector{
		"non-maximum suppression": rawOutput, "but 1 elements": truncated, "INT64 [-1 512]": textInput,
		"--inference-model": unknownModel, "--inference-url": {},
	} {
		require.ErrorContains(t, modelDetector.Detect(t.Context(), []detector.Input{buildInput(t)})[0].Err, expected)
	}
}

func FuzzDecodeObjects(f *testing.F) {
	for _, outputs := range []string{yoloOutput, ssdOutput, tensorFlowOutput} {
		f.Add([]byte("[" + outputs + "]"))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var outputs []tensor
		_ = json.Unmarshal(data, &outputs)
		objects, _ := decodeObjects(outputs, 2, image.Pt(2, 1))
		for _, found := range objects {
			require.Contains(t, []int{0, 1}, found.pictureIndex)
		}
	})
}
