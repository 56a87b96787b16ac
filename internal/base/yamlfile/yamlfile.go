// Package yamlfile decodes files that must have one YAML document.
package yamlfile

import (
	"errors"
	"fmt"
	"io"

	"go.yaml.in/yaml/v4"
)

// DecodeOnlyDocument decodes the first document into output, and fails if a later one has content. It returns io.EOF for
// an empty file.
func DecodeOnlyDocument(decoder *yaml.Decoder, output any) error {
	if err := decoder.Decode(output); err != nil {
		return err
	}
	for {
		var document yaml.Node
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case len(document.Content) > 0 && document.Content[0].ShortTag() != "!!null":
			return fmt.Errorf("line %d is in a second document: remove the `---` before it", document.Content[0].Line)
		}
	}
}
