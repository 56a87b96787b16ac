package detect

import (
	"os"
	"os/exec"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLowerPriorityAppliesToEveryThread(t *testing.T) {
	const childVariable = "FAIRCAM_TEST_PRIORITY_CHILD"
	if os.Getenv(childVariable) == "" { // the change cannot be undone, so it runs in a child process
		command := exec.Command(os.Args[0], "-test.run="+t.Name())
		command.Env = append(os.Environ(), childVariable+"=1")
		output, err := command.CombinedOutput()
		require.NoError(t, err, string(output))
		return
	}
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	require.NoError(t, err)
	expectedNice := min(20-priority+3, maxNice)
	require.NoError(t, lowerPriority(3))
	threads, err := os.ReadDir("/proc/self/task")
	require.NoError(t, err)
	require.Greater(t, len(threads), 1)
	for _, thread := range threads {
		threadID, err := strconv.Atoi(thread.Name())
		require.NoError(t, err)
		priority, err := unix.Getpriority(unix.PRIO_PROCESS, threadID)
		require.NoError(t, err)
		require.Equal(t, expectedNice, 20-priority)
	}
}
