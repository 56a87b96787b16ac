package detect

import (
	"context"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/detector"
)

// niceDetector reports the nice value of each batch's thread, and blocks until release is closed.
type niceDetector struct {
	values  chan int
	release chan struct{}
}

func (d niceDetector) Detect(context.Context, []detector.Input) []detector.Result {
	nice, _ := getNice(0)
	d.values <- nice
	<-d.release
	return nil
}

func TestOnlyTheReservedWorkerKeepsItsPriority(t *testing.T) {
	const workerCount, increment = 5, 3
	inherited, err := getNice(0)
	require.NoError(t, err)
	inner := niceDetector{make(chan int), make(chan struct{})}
	lowered := startLowPriorityDetector(t.Context(), inner, workerCount, increment)
	var batches sync.WaitGroup
	defer batches.Wait()
	defer close(inner.release)
	for _, expected := range [workerCount]int{0, increment, increment, increment, increment} {
		batches.Go(func() { lowered.Detect(t.Context(), nil) })
		require.Equal(t, min(inherited+expected, maxNice), <-inner.values)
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
		require.NoError(t, lowerSessionPriority(3))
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
