package cluster

// Model describes the ONNX file that every detect node runs for the inference detector. The zero value is no model.
type Model struct {
	Name   string      `cbor:"Name"`
	SHA256 string      `cbor:"SHA256"` // in hex
	Size   int         `cbor:"Size"`
	Layout ModelLayout `cbor:"Layout"`
}

// ModelLayout has the values of a detect node's --inference flags that say how to read a model.
type ModelLayout struct {
	Format       string   `cbor:"Format,omitempty"`
	ChannelOrder string   `cbor:"ChannelOrder,omitempty"`
	PixelMaximum float64  `cbor:"PixelMaximum,omitempty"`
	Labels       []string `cbor:"Labels,omitempty"`
}
