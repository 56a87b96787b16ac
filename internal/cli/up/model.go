package up

import (
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
)

// ModelFlags are passed on to the detect nodes.
type ModelFlags struct {
	InferenceModelFile string `type:"existingfile" placeholder:"FILE" env:"FAIRCAM_INFERENCE_MODEL_FILE" help:"ONNX model for cameras with the inference detector."`
	InferenceFormat    string `placeholder:"NAME" env:"FAIRCAM_INFERENCE_FORMAT" help:"Layout of the model's output, such as yolox, yolov5 or yolov8. Default: from its shapes."`
	OnnxruntimeLibrary string `type:"path" placeholder:"FILE" env:"FAIRCAM_ONNXRUNTIME_LIBRARY" help:"ONNX Runtime's shared library. Default: the system's libonnxruntime.so.1."`
}

// AddToNodes puts the flags in each detect node's command, so that the command alone restarts the node.
func (f ModelFlags) AddToNodes(specs []launcher.NodeSpec) {
	for index := range specs {
		for _, flag := range [][2]string{
			{"--inference-model-file", f.InferenceModelFile}, {"--inference-format", f.InferenceFormat},
			{"--onnxruntime-library", f.OnnxruntimeLibrary},
		} {
			if specs[index].Role == cluster.RoleDetect && flag[1] != "" {
				specs[index].Args = append(specs[index].Args, flag[0]+"="+flag[1])
			}
		}
	}
}
