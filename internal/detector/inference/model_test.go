package inference

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"image"
	"image/jpeg"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
)

// inputSize is that of every test model. A 16:9 picture covers 128x72 of it.
var (
	inputSize = image.Pt(128, 128)
	cellCount = CountGridCells(inputSize)
)

// makeRedInput returns a red 16:9 picture. Bright rows at its bottom make it well exposed.
func makeRedInput() detector.Input {
	picture := detector.NewPicture(image.Pt(640, 360))
	for index, plane := range picture.GetPlanes() {
		copy(plane.Data, slices.Repeat([]byte{[]byte{81, 90, 240}[index]}, len(plane.Data)))
	}
	copy(picture.GetPlanes()[0].Data[350*640:], slices.Repeat([]byte{whiteLevel}, 10*640))
	return detector.Input{Data: picture.Encode(picture.Size).Bytes}
}

// fakeServer implements the protocol with the restrictions of real servers. No server advertises an extension.
type fakeServer struct {
	input             Tensor
	outputs           []Tensor // for one picture
	hidesOutputs      bool     // in its metadata
	refusesBinary     bool     // as MLServer does
	closesOnRefusal   bool     // so that the client can fail to write the body before it reads the status
	refusesJSONOutput bool     // as Triton does for FP16
	maxBatchSize      int      // as Triton does; zero is no limit

	mutex    sync.Mutex
	requests []receivedRequest
}

type receivedRequest struct {
	Inputs, Outputs []wireTensor
	Parameters      map[string]bool
	values          []float32
	binaryData      []byte
}

func (s *fakeServer) serveInference(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	var request receivedRequest
	if length, err := strconv.Atoi(r.Header.Get(jsonLengthHeader)); err == nil && !s.refusesBinary {
		body, request.binaryData = body[:length], body[length:]
	}
	if json.Unmarshal(body, &request) != nil || s.maxBatchSize > 0 && request.Inputs[0].Shape[0] > s.maxBatchSize {
		if s.closesOnRefusal {
			panic(http.ErrAbortHandler)
		}
		http.Error(w, `{"error":"invalid request"}`, http.StatusBadRequest)
		return
	}
	if inputs, _ := decodeOutputs(request.Inputs, request.binaryData); len(inputs) > 0 {
		request.values = inputs[0].Values
	}
	s.mutex.Lock()
	s.requests = append(s.requests, request)
	s.mutex.Unlock()
	var outputs []wireTensor
	var binaryData []byte
	for _, output := range s.outputs {
		index := slices.IndexFunc(request.Outputs, func(named wireTensor) bool { return named.Name == output.Name })
		if index < 0 && len(request.Outputs) > 0 {
			continue
		}
		wire := wireTensor{Name: output.Name, Datatype: DatatypeFloat32, Shape: slices.Clone(output.Shape)}
		wire.Shape[0] *= request.Inputs[0].Shape[0]
		values := slices.Repeat(output.Values, request.Inputs[0].Shape[0])
		if request.Parameters["binary_data_output"] || index >= 0 && request.Outputs[index].Parameters.BinaryData {
			binaryData, _ = binary.Append(binaryData, binary.LittleEndian, values)
			wire.Parameters.BinaryDataSize = new(4 * len(values))
		} else if s.refusesJSONOutput {
			http.Error(w, `{"error":"this output cannot be sent as JSON"}`, http.StatusBadRequest)
			return
		} else {
			wire.Data, _ = json.Marshal(values)
		}
		outputs = append(outputs, wire)
	}
	header, _ := json.Marshal(map[string]any{"outputs": outputs})
	w.Header().Set(jsonLengthHeader, strconv.Itoa(len(header)))
	_, _ = w.Write(append(header, binaryData...))
}

func (s *fakeServer) start(t *testing.T, layout Layout) detector.PictureDetector {
	if s.input.Shape == nil {
		s.input = Tensor{Name: "images", Datatype: DatatypeFloat32, Shape: []int{-1, 3, inputSize.Y, inputSize.X}}
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v2/models/people", func(w http.ResponseWriter, _ *http.Request) {
		metadata := map[string][]Tensor{"inputs": {s.input}}
		if !s.hidesOutputs {
			metadata["outputs"] = s.outputs
		}
		_ = json.NewEncoder(w).Encode(metadata)
	})
	mux.HandleFunc("POST /v2/models/people/infer", s.serveInference)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	model, err := NewDetector(t.Context(), Config{URL: server.URL, Model: "people", Encoding: Auto, Layout: layout}, 1)
	require.NoError(t, err)
	return model
}

// makeRows returns [1,rowCount,columnCount] with the given leading values of some rows.
func makeRows(rowCount, columnCount int, rows map[int][]float32) Tensor {
	output := Tensor{Name: "output", Shape: []int{1, rowCount, columnCount}, Values: make([]float32, rowCount*columnCount)}
	for index, row := range rows {
		copy(output.Values[index*columnCount:], row)
	}
	return output
}

func transpose(rows Tensor) Tensor {
	output := makeRows(rows.Shape[2], rows.Shape[1], nil)
	for index, value := range rows.Values {
		output.Values[index%rows.Shape[2]*rows.Shape[1]+index/rows.Shape[2]] = value
	}
	return output
}

// Each output has a person with confidence 0.8 at expectedBox. The raw ones also have a second box of that
// person, and a train.
var (
	expectedBox = detector.Box{0.5, 0, 0.25, 0.5}
	logWidth    = float32(math.Log(4))
	logHeight   = float32(math.Log(4.5))
	yoloxOutput = makeRows(cellCount, 85, map[int][]float32{
		2*16 + 10: {0, 0.25, logWidth, logHeight, 1, 0.8}, 2*16 + 9: {0.9, 0.25, logWidth, logHeight, 1, 0.7},
		0: {0, 0, 2, 2, 1, 11: 0.9},
	})
	yolov5Output = makeRows(3*cellCount, 85, map[int][]float32{
		5: {80, 46, 32, 36, 1, 0.8}, 6: {79, 46, 32, 36, 1, 0.7}, 7: {30, 60, 60, 30, 1, 11: 0.9},
	})
	yolov8Output = transpose(makeRows(cellCount, 84, map[int][]float32{
		5: {80, 46, 32, 36, 0.8}, 6: {79, 46, 32, 36, 0.7}, 7: {30, 60, 60, 30, 10: 0.9},
	}))
	suppressedOutput = makeRows(300, 6, map[int][]float32{0: {64, 28, 96, 64, 0.8, 0}})
	oneClassOutput   = makeRows(3*cellCount, 6, map[int][]float32{5: {80, 46, 32, 36, 1, 0.8}})
	ssdOutput        = Tensor{
		Name: "out", Shape: []int{1, 1, 2, 7}, Values: []float32{0, 0, 0.8, 0.5, 0, 0.75, 0.5, -1, 13: 0},
	}
	tensorFlowResult = []Tensor{
		{Name: "raw_detection_scores", Shape: []int{1, 1917, 91}}, // too large to return
		{Name: "detection_boxes", Shape: []int{1, 1, 4}, Values: []float32{0, 0.5, 0.5, 0.75}},
		{Name: "detection_scores", Shape: []int{1, 1}, Values: []float32{0.8}},
		{Name: "detection_classes", Shape: []int{1, 1}, Values: []float32{0}},
	}
)

func TestEachFormatGetsItsInputAndFindsThePerson(t *testing.T) {
	const gray = paddingLevel / 255.0
	for name, test := range map[string]struct {
		server *fakeServer
		format string
		object string
		// top and middle are the channels of the input's pixels in the first and in the middle row.
		top, middle []float32
	}{
		"yolox": {&fakeServer{outputs: []Tensor{yoloxOutput}}, "", "person", []float32{0, 0, 255}, []float32{0, 0, 255}},
		"undeclared": {
			&fakeServer{outputs: []Tensor{yoloxOutput}, hidesOutputs: true}, "", "person", []float32{0, 0, 255},
			[]float32{0, 0, 255},
		},
		"undeclared, only binary": {
			&fakeServer{outputs: []Tensor{yoloxOutput}, hidesOutputs: true, refusesJSONOutput: true}, "", "person",
			[]float32{0, 0, 255}, []float32{0, 0, 255},
		},
		"yolov5": {
			&fakeServer{outputs: []Tensor{yolov5Output}}, "", "person", []float32{gray, gray, gray}, []float32{1, 0, 0},
		},
		"json": {
			&fakeServer{outputs: []Tensor{yolov5Output}, refusesBinary: true}, "", "person", []float32{gray, gray, gray},
			[]float32{1, 0, 0},
		},
		"one class": {
			&fakeServer{outputs: []Tensor{oneClassOutput}}, "YOLOv5", "class 0", []float32{gray, gray, gray}, []float32{1, 0, 0},
		},
		"yolov8": {
			&fakeServer{outputs: []Tensor{yolov8Output}}, "", "person", []float32{gray, gray, gray}, []float32{1, 0, 0},
		},
		"yolov10": {
			&fakeServer{outputs: []Tensor{suppressedOutput}}, "yolov10", "class 0", []float32{gray, gray, gray},
			[]float32{1, 0, 0},
		},
		"yolo-nms": {
			&fakeServer{outputs: []Tensor{suppressedOutput}}, "", "class 0", []float32{gray, gray, gray}, []float32{1, 0, 0},
		},
		"openvino":   {&fakeServer{outputs: []Tensor{ssdOutput}}, "", "class 0", []float32{0, 0, 255}, []float32{0, 0, 255}},
		"tensorflow": {&fakeServer{outputs: tensorFlowResult}, "", "class 0", []float32{255, 0, 0}, []float32{255, 0, 0}},
	} {
		result := test.server.start(t, Layout{Format: test.format}).Detect(t.Context(), []detector.Input{makeRedInput()})[0]
		require.NoError(t, result.Err, name)
		require.Len(t, result.Detections, 1, name)
		require.Equal(t, test.object, result.Detections[0].Object, name)
		require.InDeltaSlice(t, expectedBox[:], result.Detections[0].Box[:], 0.001, name)
		require.InDelta(t, 0.8, result.Detections[0].Confidence, 0.001, name)
		request := test.server.requests[len(test.server.requests)-1]
		require.Equal(t, !test.server.refusesBinary, len(request.binaryData) > 0, name)
		for offset, expected := range map[int][]float32{0: test.top, 64 * inputSize.X: test.middle} {
			pixel, planeSize := request.values[offset:], inputSize.X*inputSize.Y
			require.InDeltaSlice(t, expected, []float32{pixel[0], pixel[planeSize], pixel[2*planeSize]},
				float64(slices.Max(test.middle))/100, name)
		}
	}
}

func TestOptionsAndZonesFilterObjects(t *testing.T) {
	model := (&fakeServer{outputs: []Tensor{yolov8Output}}).start(t, Layout{})
	head, feet := cluster.Zone{{0, 0}, {1, 0}, {1, 0.4}, {0, 0.4}}, cluster.Zone{{0, 0.4}, {1, 0.4}, {1, 1}, {0, 1}}
	inputs := []detector.Input{
		{Zones: []cluster.Zone{head, feet}}, {Options: cluster.DetectionOptions{Classes: []int{6}}},
		{Options: cluster.DetectionOptions{MinConfidence: 0.85}}, {Options: cluster.DetectionOptions{MinObjectArea: 0.2}},
	}
	for index := range inputs {
		inputs[index].Data = makeRedInput().Data
	}
	var actual []string
	for index, result := range model.Detect(t.Context(), append(inputs, detector.Input{Data: []byte("invalid")})) {
		require.Equal(t, index == len(inputs), result.Err != nil, "an invalid picture fails only its own camera")
		for _, found := range result.Detections {
			actual = append(actual, fmt.Sprint(index, ": ", found.Object, " in ", found.Zone))
		}
	}
	require.Equal(t, []string{"0: person in 1", "1: train in 0"}, actual)
}

func TestBatchFitsUndeclaredLimit(t *testing.T) {
	server := &fakeServer{outputs: []Tensor{suppressedOutput}, maxBatchSize: 4}
	model := server.start(t, Layout{})
	for range 6 {
		server.requests = nil
		for _, result := range model.Detect(t.Context(), slices.Repeat([]detector.Input{makeRedInput()}, 8)) {
			require.NoError(t, result.Err)
			require.Len(t, result.Detections, 1)
		}
	}
	require.Len(t, server.requests, 2)
}

func TestModelThatDecodesGetsJPEG(t *testing.T) {
	server := &fakeServer{
		input: Tensor{Name: "file", Datatype: DatatypeBytes, Shape: []int{-1, 1}}, outputs: tensorFlowResult,
	}
	require.Len(t, server.start(t, Layout{}).Detect(t.Context(), []detector.Input{makeRedInput()})[0].Detections, 1)
	picture, err := jpeg.Decode(bytes.NewReader(server.requests[0].binaryData[4:]))
	require.NoError(t, err)
	require.InDelta(t, 255, picture.(*image.YCbCr).Cr[0], 2)
}

func TestFailureIsNeverAnEmptyResult(t *testing.T) {
	fewRows := makeRows(10, 6, map[int][]float32{5: {80, 46, 32, 36, 1, 0.8}})
	for _, test := range []struct {
		server           *fakeServer
		format, expected string
	}{
		{&fakeServer{outputs: []Tensor{oneClassOutput}}, "", "is ambiguous"},
		{&fakeServer{outputs: []Tensor{fewRows}}, "", "is ambiguous"},
		{&fakeServer{outputs: []Tensor{yolov8Output}}, "yolov5", "check --inference-format"},
		{&fakeServer{outputs: []Tensor{yolov5Output}}, "yolov8", "check --inference-format"},
		{&fakeServer{outputs: []Tensor{yolov5Output}}, "yolox", "check --inference-format"},
		{&fakeServer{outputs: []Tensor{yolov5Output}}, "ssd", "check --inference-format"},
		{&fakeServer{outputs: []Tensor{makeRows(10, 10, nil)}}, "", "no known layout"},
		{&fakeServer{outputs: []Tensor{{Name: "out", Shape: []int{1, 1, 6}, Values: []float32{1}}}}, "", "but 1 elements"},
		{&fakeServer{input: Tensor{Datatype: DatatypeInt64, Shape: []int{-1, 512}}}, "", "INT64 [-1 512]"},
	} {
		result := test.server.start(t, Layout{Format: test.format}).Detect(t.Context(), []detector.Input{makeRedInput()})[0]
		require.ErrorContains(t, result.Err, test.expected)
	}
	unconfigured, err := NewDetector(t.Context(), Config{}, 1)
	require.NoError(t, err)
	require.ErrorContains(t, unconfigured.Detect(t.Context(), []detector.Input{{}})[0].Err, "--inference-model-file")
	_, err = NewDetector(t.Context(), Config{Layout: Layout{Format: "yolo"}}, 1)
	require.ErrorContains(t, err, `--inference-format "yolo" is unknown`)
}

func FuzzDecodeOutputs(f *testing.F) {
	f.Add([]byte(`[{"name":"o","shape":[2,1,6],"data":[0,0,0,0,0,0,1,0,2,1,0.8,2]}]`))
	f.Add([]byte(`[{"name":"o","shape":[1,1,1,7],"data":[[[[1,2,0.8,0.5,0,1,1]]]]}]`))
	f.Add([]byte(`[{"name":"o","shape":[2,0,6],"datatype":"FP16","parameters":{"binary_data_size":3}}]`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var received []wireTensor
		_ = json.Unmarshal(data, &received)
		outputs, _ := decodeOutputs(received, data)
		outputs = slices.DeleteFunc(outputs, func(output Tensor) bool { return output.checkValueCount() != nil })
		for _, candidate := range formats {
			if selected := candidate.selectOutputs(outputs); len(selected) > 0 {
				objects, _ := candidate.decode(decoderInput{outputs: selected, pictureCount: 2, inputSize: image.Pt(8, 8)})
				for _, found := range objects {
					require.Contains(t, []int{0, 1}, found.pictureIndex)
				}
			}
		}
	})
}

func TestEveryClassOfAModelWithoutLabelsOrClassCountAlerts(t *testing.T) {
	output := makeRows(300, 6, map[int][]float32{0: {64, 28, 96, 64, 0.8, 1}})
	for _, format := range []string{"yolov10", "yolo26", "yolo-nms"} {
		for expectedCount, labels := range [][]string{{personLabel}, nil} {
			model := (&fakeServer{outputs: []Tensor{output}}).start(t, Layout{Format: format, Labels: labels})
			result := model.Detect(t.Context(), []detector.Input{makeRedInput()})[0]
			require.NoError(t, result.Err)
			require.Len(t, result.Detections, expectedCount, format)
		}
	}
}

func TestLabelsAndClassesThatTheModelLacksAreRefused(t *testing.T) {
	detectClasses := func(labels []string, classes ...int) []detector.Result {
		inputs := []detector.Input{makeRedInput(), makeRedInput()}
		inputs[0].Options.Classes = classes
		return (&fakeServer{outputs: []Tensor{yoloxOutput}}).start(t, Layout{Labels: labels}).Detect(t.Context(), inputs)
	}
	for _, labels := range [][]string{{"car", personLabel}, append(slices.Repeat([]string{"car"}, 80), personLabel)} {
		require.ErrorContains(t, detectClasses(labels)[0].Err, "the model has 80 classes")
	}
	require.Len(t, detectClasses(cocoLabels[:2], 0, 79)[0].Detections, 1)
	results := detectClasses(nil, 0, 80)
	require.ErrorContains(t, results[0].Err, "no class 80: use the indexes 0 to 79")
	require.Len(t, results[1].Detections, 1, "another camera of the batch")
}

func TestModelThatIsReplacedWithoutErrorIsIdentifiedAgain(t *testing.T) {
	outputs := []Tensor{yoloxOutput, yolov5Output, yolov8Output, suppressedOutput}
	for _, before := range outputs {
		for _, after := range outputs {
			before.Name, after.Name = "output0", "output0"
			server := &fakeServer{outputs: []Tensor{before}}
			model := server.start(t, Layout{})
			detectPerson := func() detector.Result { return model.Detect(t.Context(), []detector.Input{makeRedInput()})[0] }
			require.Len(t, detectPerson().Detections, 1)
			server.outputs = []Tensor{after}
			result := detectPerson()
			if result.Err != nil {
				result = detectPerson()
			}
			require.Len(t, result.Detections, 1, "%v, then %v", before.Shape, after.Shape)
			require.InDeltaSlice(t, expectedBox[:], result.Detections[0].Box[:], 0.001)
		}
	}
}

func TestBinaryTensorsAreTriedAgainAfterRefusal(t *testing.T) {
	server := &fakeServer{outputs: []Tensor{suppressedOutput}, refusesBinary: true}
	model := server.start(t, Layout{})
	for index := range 9 {
		server.refusesBinary = index < 6
		require.NoError(t, model.Detect(t.Context(), []detector.Input{makeRedInput()})[0].Err)
		require.Equal(t, index == 8, len(server.requests[index].binaryData) > 0, "request %d", index)
	}
}

func TestClosedConnectionIsARefusalOfTheEncodingOrBatchSize(t *testing.T) {
	for _, server := range []*fakeServer{{refusesBinary: true}, {maxBatchSize: 1}} {
		server.outputs, server.closesOnRefusal = []Tensor{suppressedOutput}, true
		model := server.start(t, Layout{})
		for range 9 {
			for _, result := range model.Detect(t.Context(), []detector.Input{makeRedInput(), makeRedInput()}) {
				require.NoError(t, result.Err)
				require.Len(t, result.Detections, 1)
			}
		}
		server.refusesBinary, server.maxBatchSize = false, 0
		model.Detect(t.Context(), []detector.Input{makeRedInput(), makeRedInput()})
		require.Equal(t, 2, server.requests[len(server.requests)-1].Inputs[0].Shape[0], "the batch size is not lowered")
	}
}

func TestTransposedYOLOv8OutputIsRefused(t *testing.T) {
	detectPerson := func(columnCount int, labels ...string) detector.Result {
		output := makeRows(cellCount, columnCount, map[int][]float32{5: {80, 46, 32, 36, 0.8, 0.9}, cellCount - 1: {112, 112, 30, 30}})
		model := (&fakeServer{outputs: []Tensor{output}}).start(t, Layout{Labels: labels})
		return model.Detect(t.Context(), []detector.Input{makeRedInput()})[0]
	}
	require.ErrorContains(t, detectPerson(84).Err, "no objectness")
	require.ErrorContains(t, detectPerson(84, "person").Err, "no objectness")
	require.ErrorContains(t, detectPerson(7, "person", "train", "bag").Err, "no objectness")
	require.Len(t, detectPerson(8, "person", "train", "bag").Detections, 1)
	require.Len(t, detectPerson(85, "person").Detections, 1)
}

func TestYOLOXOutputIsRefusedAsYOLOv5(t *testing.T) {
	output := makeRows(cellCount, 85, map[int][]float32{5: {0.5, 0.5, 1, 1, 0.8, 0.9}})
	model := (&fakeServer{outputs: []Tensor{output}}).start(t, Layout{Format: "yolov5"})
	require.ErrorContains(t, model.Detect(t.Context(), []detector.Input{makeRedInput()})[0].Err, "offsets from grid cells")
}

// A firewall that has lost its state drops the packets of every established connection.
func TestTimeoutClosesEveryIdleConnectionToTheServer(t *testing.T) {
	const connectionCount = 4
	var arrivals sync.WaitGroup
	var knownClients sync.Map
	arrivals.Add(connectionCount)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, isEstablished := knownClients.LoadOrStore(request.RemoteAddr, true); isEstablished {
			<-request.Context().Done()
			return
		}
		if request.URL.Path == "/open" {
			arrivals.Done()
			arrivals.Wait()
		}
		_, _ = io.WriteString(writer, "{}")
	}))
	defer server.Close()
	c, err := newClient(Config{URL: server.URL})
	require.NoError(t, err)
	sendRequest := func(ctx context.Context, path string) error {
		_, err := c.sendRequest(ctx, c.baseURL.JoinPath(path), nil, nil, maxResponseSize, new(any))
		return err
	}
	var group errgroup.Group
	for range connectionCount {
		group.Go(func() error { return sendRequest(t.Context(), "open") })
	}
	require.NoError(t, group.Wait())
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, sendRequest(ctx, "infer"), context.DeadlineExceeded)
	require.NoError(t, sendRequest(t.Context(), "infer"))
}
