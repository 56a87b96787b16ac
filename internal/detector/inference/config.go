// Package inference detects objects with a model, which runs in the companion process through ONNX Runtime,
// or on a server that speaks the Open Inference Protocol, such as Triton, KServe or OpenVINO Model Server.
// Both share one Model, which converts pictures to the input tensor and the outputs to detections.
package inference

import (
	"context"
	"errors"
	"fmt"
	"image"
	"maps"
	"slices"
	"strings"

	"github.com/faircam/faircam/internal/detector"
)

// Values of Config.Encoding and Config.ChannelOrder.
const (
	Auto           = "auto"
	EncodingBinary = "binary"
	EncodingJSON   = "json"
	OrderRGB       = "rgb"
	OrderBGR       = "bgr"
)

// Config locates the model. Its flags have the prefix "inference-".
type Config struct {
	ModelFile string `type:"path" placeholder:"FILE" help:"ONNX model that this node runs for cameras with the inference detector."`
	URL       string `name:"url" help:"REST address of an Open Inference Protocol server that runs the model instead."`
	Model     string `default:"detector" help:"Name of the server's model, or NAME/versions/VERSION."`
	Token     string `help:"Bearer token for the model server. Set it in the environment or the configuration file."`
	Encoding  string `default:"auto" enum:"auto,binary,json" help:"Tensor encoding. auto uses binary unless the server refuses it."`
	Layout    `embed:""`
	// RuntimeLibrary is set from the node's --onnxruntime-library.
	RuntimeLibrary string `kong:"-"`
}

// Layout says how to read a model where its shapes do not.
type Layout struct {
	Format       string   `default:"auto" placeholder:"NAME" help:"Layout of the model's output: auto, yolox, yolov5, yolov8 (also for YOLOv9 and YOLO11), yolov10 (also for YOLO26), yolo-nms, ssd or tensorflow." cbor:"1,keyasint"`
	ChannelOrder string   `default:"auto" enum:"auto,rgb,bgr" help:"Channel order of the input. auto is BGR for yolox and ssd, and otherwise RGB." cbor:"2,keyasint"`
	PixelMaximum float64  `help:"Value of a fully bright channel in a floating-point input. Default: 255 for yolox, ssd and tensorflow, and otherwise 1." cbor:"3,keyasint"`
	Labels       []string `placeholder:"NAME" help:"A name for each class, by index. Default: the model file's, or COCO's for a model with 80 classes. If one is person, only that class alerts unless a camera lists its classes." cbor:"4,keyasint"`
}

// Validate checks the flags without loading the model.
func (c *Config) Validate() error {
	switch format := strings.ToLower(c.Format); {
	case c.ModelFile != "" && c.URL != "":
		return fmt.Errorf("--inference-model-file %q and --inference-url are both set: use one", c.ModelFile)
	case !(c.PixelMaximum >= 0 && c.PixelMaximum <= 255):
		return fmt.Errorf("--inference-pixel-maximum %v is outside (0, 255]: use 1 or 255", c.PixelMaximum)
	case format != "" && format != Auto && formats[format] == nil:
		return fmt.Errorf("--inference-format %q is unknown: use auto or one of %q", c.Format,
			slices.Sorted(maps.Keys(formats)))
	}
	return nil
}

// NewDetector returns the detector that config selects. It loads a model file at once and runs up to
// workerCount frames at a time, until ctx ends. A server need not be running yet.
func NewDetector(ctx context.Context, config Config, workerCount int) (detector.PictureDetector, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	switch {
	case config.ModelFile != "":
		return newFileDetector(ctx, config, workerCount)
	case config.URL != "":
		client, err := newClient(config)
		return NewModel(client, config.Layout, fmt.Sprintf("model %q", config.Model)), err
	default:
		return missingModel{}, nil
	}
}

// DescribeForModelCommand returns an error of NewDetector for the file at path in the terms of `faircam model set`.
func DescribeForModelCommand(err error, path string) error {
	replacer := strings.NewReplacer(fmt.Sprintf("--inference-model-file %q: ", path), "", "--inference-", "--")
	return errors.New(strings.ToValidUTF8(replacer.Replace(err.Error()), "?"))
}

// placeholderLength is the side of the pictures that a node without a model asks for.
const placeholderLength = 2

// IsPlaceholder reports whether input was made for a node without a model. It shows nothing.
func IsPlaceholder(input detector.Input) bool {
	picture, err := detector.ParsePicture(input.Data)
	return err == nil && picture.Size == image.Pt(placeholderLength, placeholderLength)
}

// missingModel fails every frame, so that the cameras' status says what to configure.
type missingModel struct{}

func (missingModel) GetPictureFormat() detector.PictureFormat {
	return detector.PictureFormat{Bounds: image.Pt(placeholderLength, placeholderLength)}
}

func (missingModel) Detect(_ context.Context, inputs []detector.Input) []detector.Result {
	return slices.Repeat([]detector.Result{{Err: errors.New("no model is configured: run `faircam model set`, " +
		"give the detect nodes --inference-model-file or --inference-url, or use the motion detector")}}, len(inputs))
}
