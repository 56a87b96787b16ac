//go:build linux

// Package audit checks faircam's promises from outside. It drives the real binary through its
// public interface and imports no product code. See docs/design/testing.md.
package audit

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

const (
	executableVariable = "FAIRCAM_TEST_EXECUTABLE"
	namespaceVariable  = "FAIRCAM_AUDIT_PARENT_NAMESPACE"
)

var (
	seedFlag     = flag.Uint64("seed", 1, "seed of the faults, the requests and the simulator")
	durationFlag = flag.Duration("duration", 0, "how long TestRandomFaults starts new faults; 0 skips it")
	maxFaultFlag = flag.Duration("max-fault-duration", 12*time.Second, "longest fault of TestRandomFaults")
	faultsFlag   = flag.String("faults", "", "regular expression for the fault names of TestRandomFaults")
	layoutFlag   = flag.String("layout", "3,3,4,2,2",
		"control, capture, record, detect and gateway counts of TestRandomFaults")
	rackCountFlag   = flag.Int("racks", 0, "failure domains of TestRandomFaults; 3 or more enable the faults of a rack")
	cameraCountFlag = flag.Int("cameras", 24, "camera count of TestRandomFaults")
	releaseFlag     = flag.String("release", "",
		"executable of the previous release for the upgrade tests; empty skips them")
	namespaceFlag = flag.Bool("namespace", false,
		"run in new network and mount namespaces, for partitions and full disks; needs root, ip and nft")
)

func TestMain(m *testing.M) {
	flag.Parse()
	if err := runTests(m); err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(1)
	}
}

func runTests(m *testing.M) error {
	if getExecutable() == "" {
		directory, err := os.MkdirTemp("", "faircam-audit-build-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		path := filepath.Join(directory, "faircam")
		if output, err := exec.Command("go", "build", "-o", path, "../../cmd/faircam").CombinedOutput(); err != nil {
			return fmt.Errorf("build faircam: %w: %s", err, output)
		}
		os.Setenv(executableVariable, path)
	}
	if *namespaceFlag {
		namespace, err := os.Readlink("/proc/self/ns/net")
		if err != nil {
			return err
		}
		if parent := os.Getenv(namespaceVariable); parent == "" || parent == namespace {
			return runInNewNamespace(namespace)
		}
		if output, err := exec.Command("ip", "link", "set", "lo", "up").CombinedOutput(); err != nil {
			return fmt.Errorf("enable loopback: %w: %s", err, output)
		}
	}
	if code := m.Run(); code != 0 {
		return fmt.Errorf("tests exited with status %d", code)
	}
	return nil
}

func runInNewNamespace(parentNamespace string) error {
	command := exec.Command("/proc/self/exe", os.Args[1:]...)
	command.Env = append(os.Environ(), namespaceVariable+"="+parentNamespace)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWNET, Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL,
	}
	return command.Run()
}

func getExecutable() string { return os.Getenv(executableVariable) }

// waitUntil retries check until it returns nil, and returns its last error after timeout.
func waitUntil(timeout time.Duration, check func() error) error {
	deadline := time.Now().Add(timeout)
	for {
		if err := check(); err == nil || time.Now().After(deadline) {
			return err
		}
		time.Sleep(200 * time.Millisecond)
	}
}

// sleepContext returns false if ctx ends before duration has passed.
func sleepContext(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
