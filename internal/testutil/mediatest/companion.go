package mediatest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// buildCompanion returns the directory of faircam-companion.
var buildCompanion = sync.OnceValues(func() (string, error) {
	if path := os.Getenv("FAIRCAM_TEST_EXECUTABLE"); path != "" {
		return filepath.Dir(path), nil
	}
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		return "", fmt.Errorf("find the module root: %w", err)
	}
	command := exec.Command("go", "build", "-o", "bin/", "./cmd/faircam-companion")
	command.Dir = strings.TrimSpace(string(root))
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build faircam-companion: %w\n%s", err, output)
	}
	return filepath.Join(command.Dir, "bin"), nil
})

// UseCompanion puts faircam-companion on the PATH for the rest of the test.
func UseCompanion(t testing.TB) {
	t.Helper()
	RequireProgram(t, "ffmpeg")
	directory, err := buildCompanion()
	require.NoError(t, err)
	t.Setenv("PATH", directory+string(os.PathListSeparator)+os.Getenv("PATH"))
}

// GetONNXRuntime returns $FAIRCAM_ONNXRUNTIME_LIBRARY, which `make test` sets, or ends the test.
func GetONNXRuntime(t testing.TB) string {
	t.Helper()
	path := os.Getenv("FAIRCAM_ONNXRUNTIME_LIBRARY")
	if path == "" {
		SkipUnlessCI(t, "ONNX Runtime at $FAIRCAM_ONNXRUNTIME_LIBRARY")
	}
	return path
}
