package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/lab/checker"
	"github.com/faircam/faircam/internal/lab/scenario"
)

const (
	restartTimeout   = time.Minute
	terminateTimeout = time.Minute
	snapshotSuffix   = ".snapshot"
)

// performProcessFault returns when the nodes are running and ready again.
func (t *timeline) performProcessFault(ctx context.Context, step scenario.Step, nodes []*launcher.Node) error {
	for _, target := range nodes {
		if !target.IsRunning() {
			return fmt.Errorf("node %s is not running", target.Name)
		}
	}
	reconnect, err := t.disconnectMachines(step, nodes)
	if err != nil {
		return err
	}
	switch step.Fault {
	case scenario.Pause:
		signalNodes := func(signal syscall.Signal) error {
			return applyToNodes(nodes, func(target *launcher.Node) error { return target.Signal(signal) })
		}
		err := signalNodes(syscall.SIGSTOP)
		t.schedule.sleepUntil(ctx, step.End())
		return errors.Join(err, reconnect(), signalNodes(syscall.SIGCONT))
	case scenario.RollingRestart:
		for index, target := range nodes {
			t.schedule.sleepUntil(ctx, step.At+step.Duration*time.Duration(index)/time.Duration(len(nodes)))
			if err := errors.Join(terminateNode(ctx, target), restartNode(ctx, target)); err != nil {
				return err
			}
		}
		if elapsed := t.schedule.getElapsed(); elapsed > step.End()+checker.FaultTail {
			return fmt.Errorf("restarting %d nodes took %v, so later entries may have overlapped it: raise its duration",
				len(nodes), elapsed-step.At)
		}
		return nil
	}
	stopError := applyToNodes(nodes, func(target *launcher.Node) error { return t.stopNode(ctx, step.Fault, target) })
	t.schedule.sleepUntil(ctx, step.End())
	stopError = errors.Join(stopError, reconnect())
	restartedAt := time.Now()
	restartError := applyToNodes(nodes, func(target *launcher.Node) error { return restartNode(ctx, target) })
	t.addMeasure(step, "restart_ms", checker.ConvertToMilliseconds(time.Since(restartedAt)))
	return errors.Join(stopError, restartError)
}

func (t *timeline) stopNode(ctx context.Context, fault scenario.Fault, target *launcher.Node) error {
	if fault == scenario.Terminate {
		return terminateNode(ctx, target)
	}
	if fault == scenario.PowerLoss && target.Role == cluster.RoleRecord {
		// The node exits while it handles the call, so only its exit shows success.
		err := t.injectFault(ctx, target, "power_loss", struct{}{})
		if exitError := waitForExit(ctx, target, injectionTimeout); exitError != nil {
			return errors.Join(err, exitError)
		}
	}
	target.Kill()
	switch {
	case fault == scenario.EmptyDisk:
		return os.RemoveAll(target.DataDir)
	case fault == scenario.OldDisk && hasDurableState(target):
		return errors.Join(os.RemoveAll(target.DataDir), os.Rename(target.DataDir+snapshotSuffix, target.DataDir))
	}
	return nil
}

func hasDurableState(target *launcher.Node) bool {
	return target.Role == cluster.RoleRecord || target.Role == cluster.RoleControl
}

// takeSnapshot copies a node's data directory while the node is paused, which gives the state that a
// crash at that instant would have left.
func takeSnapshot(target *launcher.Node) error {
	if !hasDurableState(target) {
		return nil
	}
	if err := errors.Join(os.Mkdir(target.DataDir+snapshotSuffix, 0o700), target.Signal(syscall.SIGSTOP)); err != nil {
		return err
	}
	time.Sleep(50 * time.Millisecond) // system calls in progress still complete
	return errors.Join(os.CopyFS(target.DataDir+snapshotSuffix, os.DirFS(target.DataDir)), target.Signal(syscall.SIGCONT))
}

func terminateNode(ctx context.Context, target *launcher.Node) error {
	if err := target.Signal(syscall.SIGTERM); err != nil {
		return err
	}
	return waitForExit(ctx, target, terminateTimeout)
}

// waitForExit kills a node that has not exited after timeout, and reports that as an error.
func waitForExit(ctx context.Context, target *launcher.Node, timeout time.Duration) error {
	select {
	case <-target.Exited():
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(timeout):
		target.Kill()
		return fmt.Errorf("node %s did not exit within %v", target.Name, timeout)
	}
}

func restartNode(ctx context.Context, target *launcher.Node) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := target.Start(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, restartTimeout)
	defer cancel()
	return target.WaitUntilReady(ctx)
}

func killNodes(nodes []*launcher.Node) {
	_ = applyToNodes(nodes, func(target *launcher.Node) error {
		target.Kill()
		return nil
	})
}

// applyToNodes runs apply for all nodes at the same time.
func applyToNodes(nodes []*launcher.Node, apply func(*launcher.Node) error) error {
	failures := make([]error, len(nodes))
	var group sync.WaitGroup
	for index, target := range nodes {
		group.Go(func() { failures[index] = apply(target) })
	}
	group.Wait()
	return errors.Join(failures...)
}
