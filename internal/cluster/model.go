package cluster

import "fmt"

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

// CheckClasses refuses an index that a model with classCount classes never reports. A classCount of zero is unknown.
func CheckClasses(classes []int, classCount int) error {
	for _, class := range classes {
		if classCount > 0 && class >= classCount {
			return fmt.Errorf("the model has no class %d: use the indexes 0 to %d", class, classCount-1)
		}
	}
	return nil
}
