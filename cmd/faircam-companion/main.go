// Command faircam-companion decodes video and runs ONNX models for a faircam node, which starts it. It is a
// separate program because it loads shared libraries, and because they parse untrusted input.
package main

import (
	"fmt"
	"os"

	"github.com/faircam/faircam/internal/detector/decode"
	"github.com/faircam/faircam/internal/detector/decode/libav"
	"github.com/faircam/faircam/internal/detector/inference"
	"github.com/faircam/faircam/internal/detector/inference/onnx"
)

func main() {
	if err := runCommand(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "faircam-companion:", err)
		os.Exit(1)
	}
}

func runCommand(arguments []string) error {
	switch {
	case len(arguments) == 1 && arguments[0] == decode.Command:
		return libav.Serve()
	case len(arguments) == 3 && arguments[0] == inference.Command:
		return onnx.Serve(arguments[1], arguments[2])
	default:
		return fmt.Errorf("arguments %q are invalid: faircam starts this program, so keep both in one directory", arguments)
	}
}
