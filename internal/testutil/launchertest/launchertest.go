// Package launchertest starts real multi-process clusters for tests.
package launchertest

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cli/launcher"
)

const failureLogSize = 4000

var buildExecutable = sync.OnceValues(func() (string, error) {
	if path := os.Getenv("FAIRCAM_TEST_EXECUTABLE"); path != "" {
		return path, nil
	}
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("find the module root: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(moduleFile)))
	path := filepath.Join(root, "bin", "faircam")
	if output, err := exec.Command("go", "-C", root, "build", "-o", "bin/", "./cmd/...").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build faircam: %w\n%s", err, output)
	}
	return path, nil
})

// GetExecutable returns $FAIRCAM_TEST_EXECUTABLE, or else builds bin/faircam once per process.
func GetExecutable(t testing.TB) string {
	t.Helper()
	path, err := buildExecutable()
	require.NoError(t, err)
	return path
}

// StartCluster starts a cluster that stops when the test ends. Without options.Nodes it has one
// control node, two capture nodes, three record nodes, one detect node and one gateway.
func StartCluster(t testing.TB, options launcher.Options) *launcher.Cluster {
	t.Helper()
	options.Executable = cmp.Or(options.Executable, GetExecutable(t))
	if options.DataDir == "" {
		options.DataDir = t.TempDir()
	}
	if options.Nodes == nil {
		options.Nodes = launcher.NodeCounts{Control: 1, Capture: 2, Record: 3, Detect: 1, Gateway: 1}.BuildSpecs()
	}
	cluster, err := launcher.Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() {
		cluster.Stop()
		if !t.Failed() {
			return
		}
		for _, node := range cluster.Nodes {
			content, _ := os.ReadFile(node.LogPath)
			t.Logf("log of %s:\n%s", node.Name, content[max(len(content)-failureLogSize, 0):])
		}
	})
	return cluster
}
