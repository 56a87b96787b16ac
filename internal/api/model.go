package api

// ModelLayout says how to read a model where its shapes do not.
type ModelLayout struct {
	Format       string   `json:"format,omitempty" maxLength:"32" doc:"Layout of the output: yolox, yolov5, yolov8, yolov10, yolo-nms, ssd or tensorflow. Default: from its shapes."`
	ChannelOrder string   `json:"channel_order,omitempty" enum:"auto,rgb,bgr" doc:"Default: BGR for yolox and ssd, and otherwise RGB."`
	PixelMaximum float64  `json:"pixel_maximum,omitempty" minimum:"0" maximum:"255" doc:"Value of a fully bright channel. Default: 255 for yolox, ssd and tensorflow, and otherwise 1."`
	Labels       []string `json:"labels,omitempty" maxItems:"1000" doc:"Class names by index. Default: the file's, or COCO's for 80 classes."`
}

// ModelUpload is the body of PUT /model.
type ModelUpload struct {
	Name string `json:"name,omitempty" maxLength:"200" doc:"Such as the file's name."`
	ModelLayout
	Data []byte `json:"data" doc:"The ONNX file in base64, up to 24 MiB."`
}

// Model is the cluster's model, and what each running detect node has loaded.
type Model struct {
	Name   string `json:"name,omitempty"`
	SHA256 string `json:"sha256,omitempty" doc:"Absent if no model has been set."`
	Size   int    `json:"size,omitempty"`
	ModelLayout
	Nodes []NodeModel `json:"nodes"`
}

// States of a NodeModel.
const (
	ModelLoaded  = "loaded"
	ModelLoading = "loading"
	ModelFailed  = "failed"
	ModelOwn     = "own"
	ModelNone    = "none"
)

// NodeModel is the model of one detect node.
type NodeModel struct {
	Node    string `json:"node"`
	State   string `json:"state" doc:"loaded, loading or failed for the cluster's model. Without one: own, from its flags or its package, or none."`
	Message string `json:"message,omitempty" doc:"Why it has failed."`
}
