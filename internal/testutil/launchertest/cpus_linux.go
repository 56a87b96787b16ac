package launchertest

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// ListCPUs returns those that this process may use.
func ListCPUs(t testing.TB) (cpus []string) {
	var allowed unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, strconv.Itoa(cpu))
		}
	}
	return cpus
}

// PinToCPUs returns the launcher.NodeSpec.CommandPrefix that restricts a process to cpus.
func PinToCPUs(cpus []string) []string { return []string{"taskset", "-c", strings.Join(cpus, ",")} }
