package detect

import (
	"os"
	"os/exec"
	"strconv"
	"syscall"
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

func TestLowerPriorityAppliesOnlyToTheNodesOwnAutogroup(t *testing.T) {
	const childVariable = "FAIRCAM_TEST_AUTOGROUP_CHILD"
	before, err := os.ReadFile(autogroupPath)
	if os.IsNotExist(err) {
		t.Skip("the kernel was built without CONFIG_SCHED_AUTOGROUP")
	}
	require.NoError(t, err)
	if os.Getenv(childVariable) != "" {
		require.NoError(t, lowerPriority(3))
		after, err := os.ReadFile(autogroupPath)
		require.NoError(t, err)
		if os.Getenv(childVariable) == "true" {
			require.Contains(t, string(after), " nice 3\n")
		} else {
			require.Equal(t, string(before), string(after), "the session is shared with other processes")
		}
		return
	}
	for _, hasOwnSession := range []bool{true, false} {
		command := exec.Command(os.Args[0], "-test.run="+t.Name())
		command.Env = append(os.Environ(), childVariable+"="+strconv.FormatBool(hasOwnSession))
		command.SysProcAttr = &syscall.SysProcAttr{Setsid: hasOwnSession}
		output, err := command.CombinedOutput()
		require.NoError(t, err, string(output))
	}
}
