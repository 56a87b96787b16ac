// Package inference detects objects with a model server that speaks the Open Inference Protocol, such as
// Triton, KServe or OpenVINO Model Server. The capture node sends JPEG pictures; the detect node converts
// each batch to the model's input and filters its output by class, confidence, size and zone.
package inference

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/detector"
	"github.com/faircam/faircam/internal/detector/ffmpeg"
)

// DefaultMinConfidence applies to a camera that sets none.
const DefaultMinConfidence = 0.5

// Values of Config.Encoding.
const (
	EncodingAuto   = "auto"
	EncodingBinary = "binary"
	EncodingJSON   = "json"
)

// Config locates the model. Its flags have the prefix "inference-".
type Config struct {
	URL          string  `name:"url" help:"REST address of an Open Inference Protocol server, for cameras with the inference detector."`
	Model        string  `default:"detector" help:"Name of the model, or NAME/versions/VERSION."`
	Token        string  `help:"Bearer token for the model server. Set it in the environment or the configuration file."`
	Encoding     string  `default:"auto" enum:"auto,binary,json" help:"Tensor encoding. auto selects binary if the server lists the binary_tensor_data extension."`
	PixelMaximum float64 `default:"1" help:"Value of a fully bright channel in an FP32 input: usually 1 or 255."`
}

// Detector implements detector.Detector.
type Detector struct {
	client *client // nil without Config.URL
	format atomic.Pointer[inputFormat]
}

// NewDetector validates config. The server need not be running yet.
func NewDetector(config Config) (*Detector, error) {
	if config.URL == "" {
		return &Detector{}, nil
	}
	if !(config.PixelMaximum > 0 && config.PixelMaximum <= 255) {
		return nil, fmt.Errorf("--inference-pixel-maximum %v is outside (0, 255]: use 1 or 255", config.PixelMaximum)
	}
	client, err := newClient(config)
	return &Detector{client: client}, err
}

// Detect sends the batch as one request, or as concurrent requests to a model that takes one picture.
func (d *Detector) Detect(ctx context.Context, inputs []detector.Input) []detector.Result {
	format, err := d.getInputFormat(ctx)
	results := slices.Repeat([]detector.Result{{Err: err}}, len(inputs))
	if err != nil {
		return results
	}
	batchSize := 1
	if format.acceptsBatches() {
		batchSize = len(inputs)
	}
	var group sync.WaitGroup
	for start := 0; start < len(inputs); start += batchSize {
		group.Go(func() { d.detectBatch(ctx, format, inputs[start:start+batchSize], results[start:start+batchSize]) })
	}
	group.Wait()
	return results
}

func (d *Detector) getInputFormat(ctx context.Context) (*inputFormat, error) {
	if d.client == nil {
		return nil, errors.New(
			"no model server is configured: start the detect nodes with --inference-url, or use the motion detector")
	}
	if format := d.format.Load(); format != nil {
		return format, nil
	}
	format, err := d.client.fetchInputFormat(ctx)
	if err != nil {
		return nil, d.recordFailure(err)
	}
	d.format.Store(format)
	return format, nil
}

// recordFailure forgets the metadata, since the model may have been replaced, and names the model in err.
func (d *Detector) recordFailure(err error) error {
	d.format.Store(nil)
	return fmt.Errorf("model %q: %w", d.client.config.Model, err)
}

// detectBatch leaves an invalid picture out of the request, so that it fails only its own camera.
func (d *Detector) detectBatch(ctx context.Context, format *inputFormat, inputs []detector.Input,
	results []detector.Result) {
	var contents []byte
	var inputIndexes []int
	for index, input := range inputs {
		contents, results[index].Err = format.appendPicture(contents, input.Data)
		if results[index].Err == nil {
			inputIndexes = append(inputIndexes, index)
		}
	}
	if len(inputIndexes) == 0 {
		return
	}
	var objects []object
	input, binaryData := format.buildTensor(contents, len(inputIndexes))
	outputs, err := d.client.runInference(ctx, input, binaryData)
	if err == nil {
		objects, err = decodeObjects(outputs, len(inputIndexes), format.size)
	}
	if err != nil {
		for _, index := range inputIndexes {
			results[index].Err = d.recordFailure(err)
		}
		return
	}
	slices.SortStableFunc(objects, func(a, b object) int { return cmp.Compare(b.confidence, a.confidence) })
	for _, found := range objects {
		index := inputIndexes[found.pictureIndex]
		results[index].Detections = append(results[index].Detections, filterObject(found, inputs[index])...)
	}
}

// filterObject returns one detection for each zone that an object of interest overlaps.
func filterObject(found object, input detector.Input) (detections []detector.Detection) {
	options := input.Options
	left, top := max(found.left, 0), max(found.top, 0)
	width, height := min(found.right, 1)-left, min(found.bottom, 1)-top
	if found.confidence < cmp.Or(options.MinConfidence, DefaultMinConfidence) || width <= 0 || height <= 0 ||
		width*height < options.MinObjectArea || len(options.Classes) > 0 && !slices.Contains(options.Classes, found.class) {
		return nil
	}
	box := [4]float64{left, top, width, height}
	for _, zone := range detector.FindOverlappingZones(input.Zones, box) {
		detections = append(detections, detector.Detection{Zone: zone, Box: box, Confidence: min(found.confidence, 1)})
	}
	return detections
}

type jpegDecoder struct{ *ffmpeg.Decoder }

// NewDecoder is the detection.NewDecoderFunc of the inference detector.
func NewDecoder(options detector.DecoderOptions) detector.Decoder {
	return jpegDecoder{ffmpeg.Start(options, ffmpeg.JPEG)}
}

// EncodeSnapshot returns the analysis frame, which is a JPEG already.
func (jpegDecoder) EncodeSnapshot(_ clock.Time, data []byte) ([]byte, error) {
	return bytes.Clone(data), nil
}
