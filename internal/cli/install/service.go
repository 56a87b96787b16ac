package install

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/base/subprocess"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
)

const (
	pollInterval = 100 * time.Millisecond
	logTailSize  = 1500
)

// StartCommand is `faircam start`.
type StartCommand struct {
	Layout  `embed:""`
	Roles   []cluster.Role `arg:"" optional:"" help:"Roles to start. Default: all that are installed."`
	Timeout time.Duration  `default:"2m" help:"How long to wait for the nodes to be ready."`
}

// Run starts the nodes that are not running, and waits until all are ready.
func (c *StartCommand) Run(ctx context.Context) error {
	roles, err := c.selectRoles(c.Roles)
	if err != nil {
		return err
	}
	return c.startNodes(ctx, roles, c.Timeout)
}

// StopCommand is `faircam stop`.
type StopCommand struct {
	Layout `embed:""`
	Roles  []cluster.Role `arg:"" optional:"" help:"Roles to stop, with those that share their process. Default: all that are installed."`
}

// Run stops the nodes in reverse start order. Each hands over its work first.
func (c *StopCommand) Run(ctx context.Context) error {
	roles, err := c.selectRoles(c.Roles)
	if err != nil {
		return err
	}
	for _, role := range slices.Backward(roles) {
		if err := c.stopNode(ctx, role); err != nil {
			return fmt.Errorf("stop the %s node: %w", role, err)
		}
	}
	return nil
}

func (l Layout) startNodes(ctx context.Context, roles []cluster.Role, timeout time.Duration) error {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("--timeout %s has passed", timeout))
	defer cancel()
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	processes, hostedRoles := l.planProcesses(roles)
	if l.usesSystemd() {
		if err := l.enableUnits(ctx, executable, slices.Sorted(maps.Keys(processes)), hostedRoles); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	for role, members := range processes {
		arguments := []string{executable, "node", "--config", l.getConfigPath(role)}
		if role == cluster.RoleCapture && len(hostedRoles) > 0 {
			arguments = append(arguments, "--with", l.buildWithValue(hostedRoles))
		}
		group.Go(func() error { return l.startProcessAndWait(ctx, arguments, role, members) })
	}
	return group.Wait()
}

// startProcessAndWait starts the process of role unless it runs, and waits until the nodes of members are ready.
func (l Layout) startProcessAndWait(ctx context.Context, arguments []string, role cluster.Role, members []cluster.Role) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	host, err := loadNodeConfig(l.getConfigPath(role))
	if err != nil {
		return err
	}
	if !l.usesSystemd() && host.findProcess() == 0 {
		process, err := l.startProcess(ctx, arguments, role)
		if err != nil {
			return fmt.Errorf("start the %s node: %w", role, err)
		}
		go func() {
			_ = process.Wait() // ProcessState has the result
			cancel(fmt.Errorf("it has exited (%s)", process.ProcessState))
		}()
	}
	for _, member := range members {
		config, err := loadNodeConfig(l.getConfigPath(member))
		if err != nil {
			return err
		}
		if err := waitUntil(ctx, config.isReady); err != nil {
			return fmt.Errorf("the node of %s is not ready: %w; fix the cause and run `faircam start`; %s",
				l.getConfigPath(member), err, l.describeLog(role))
		}
	}
	return nil
}

// startProcess runs a node in a session of its own, so that it outlives this command and its terminal.
func (l Layout) startProcess(ctx context.Context, arguments []string, role cluster.Role) (*exec.Cmd, error) {
	logFile, err := os.OpenFile(l.getLogPath(role), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir, command.Stdout, command.Stderr, command.SysProcAttr = "/", logFile, logFile,
		&syscall.SysProcAttr{Setsid: true}
	if l.isSystem() {
		owner, err := l.getAccount(ctx)
		if err != nil {
			return nil, err
		}
		command.SysProcAttr.Credential = &syscall.Credential{Uid: uint32(owner.userID), Gid: uint32(owner.groupID)}
	}
	return command, subprocess.StartWithTimerSlack(command, node.GetTimerSlack(role))
}

func (l Layout) stopNode(ctx context.Context, role cluster.Role) error {
	if l.usesSystemd() {
		return runProgram(ctx, "systemctl", "stop", getUnitName(l.getProcessRole(role)))
	}
	config, err := loadNodeConfig(l.getConfigPath(role))
	if err != nil {
		return err
	}
	pid := config.findProcess()
	if pid == 0 {
		return nil
	}
	if err := syscall.Kill(pid, syscall.SIGTERM); err != nil {
		return err
	}
	// The nodes of a shared process release their locks one by one.
	return waitUntil(ctx, func() bool { return config.findProcess() != pid && !slices.Contains(l.listSharedProcessIDs(), pid) })
}

func (l Layout) describeLog(role cluster.Role) string {
	if l.usesSystemd() {
		return "see `journalctl -u " + getUnitName(role) + "`"
	}
	content, _ := os.ReadFile(l.getLogPath(role))
	return fmt.Sprintf("%s ends with:\n%s", l.getLogPath(role), content[max(len(content)-logTailSize, 0):])
}

// findProcess returns the PID of the running node, or zero.
func (c nodeConfig) findProcess() int { return node.FindLockHolder(c.getValue("data-dir")) }

func (c nodeConfig) isReady() bool {
	client := http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Get("http://" + c.getReachableAddress("metrics-listen") + "/readyz")
	if err != nil {
		return false
	}
	_ = response.Body.Close()
	return response.StatusCode == http.StatusOK && c.findProcess() != 0
}

func waitUntil(ctx context.Context, condition func() bool) error {
	for !condition() {
		if !concurrency.Sleep(ctx, pollInterval) {
			return context.Cause(ctx)
		}
	}
	return nil
}
