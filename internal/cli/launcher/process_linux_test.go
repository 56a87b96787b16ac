package launcher

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
)

func TestSharedProcessHasItsHostsTimerSlackWhicheverNodeStartsIt(t *testing.T) {
	hosted := &Node{
		Role: cluster.RoleRecord, host: &Node{Role: cluster.RoleCapture}, process: &processSlot{},
		Command: []string{"cat", "/proc/self/timerslack_ns"}, LogPath: filepath.Join(t.TempDir(), "log"),
	}
	require.NoError(t, hosted.Start())
	<-hosted.Exited()
	output, err := os.ReadFile(hosted.LogPath)
	require.NoError(t, err)
	require.Equal(t, fmt.Sprintln(node.GetTimerSlack(cluster.RoleCapture).Nanoseconds()), string(output))
}
