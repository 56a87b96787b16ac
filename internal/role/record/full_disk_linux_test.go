package record_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cli/launcher"
)

// fillDataDirectory replaces the directory $1 by a copy on a file system without free space, and runs the rest of
// its arguments.
const fillDataDirectory = `directory=$1 copy=$2; shift 2
mount -t tmpfs -o size=256m tmpfs "$copy" && cp -a "$directory/." "$copy" && mount --bind "$copy" "$directory" || exit
cat /dev/zero > "$directory/filler" 2> /dev/null
exec "$@"`

func TestNodeWithAFullDataDiskRestartsRecordsAndStops(t *testing.T) {
	t.Parallel()
	c := startCluster(t, launcher.Options{DiskQuota: 60e6}, 2, 2, 1)
	c.recordFor(10 * time.Second)
	node := c.GetNode("record-0")
	node.Kill()
	node.Command = append([]string{
		"unshare", "--map-root-user", "--mount", "sh", "-c", fillDataDirectory, "sh", node.DataDir, t.TempDir(),
	}, node.Command...)
	restartWith(t, node)

	c.recordFor(3 * time.Second) // This needs both record nodes.
	require.NoError(t, node.Signal(syscall.SIGTERM))
	select {
	case <-node.Exited():
	case <-time.After(30 * time.Second):
		t.Fatal("the node ignores SIGTERM")
	}
}
