package launcher

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/faircam/faircam/internal/base/subprocess"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
)

const (
	pollInterval = 50 * time.Millisecond
	stopTimeout  = 10 * time.Second
	logTailSize  = 2000
)

// Node is one node of a Cluster. Nodes that share a process have the same Command and LogPath.
type Node struct {
	Name          string       `json:"name"`
	Role          cluster.Role `json:"role"`
	Machine       string       `json:"machine"`
	FailureDomain string       `json:"failure_domain,omitempty"`
	DataDir       string       `json:"data_dir"`
	LogPath       string       `json:"log_file"`
	Address       string       `json:"address"`               // RPC
	MetricsURL    string       `json:"metrics_url"`           // base of /metrics, /healthz and /readyz
	APIURL        string       `json:"api_url,omitempty"`     // gateways only
	HubAddress    string       `json:"hub_address,omitempty"` // gateways of a cell only
	Command       []string     `json:"command"`

	roleAddress string // a control node's peer address or a gateway's API address
	environment []string
	process     *processSlot
	host        *Node // nil unless the node runs in another's process
	isHost      bool
}

// processSlot has the last started process of a node, or of the nodes that share one.
type processSlot struct {
	atomic.Pointer[process]
	startMutex sync.Mutex
}

type process struct {
	*os.Process
	exited chan struct{}
}

// Start runs the node's command. It fails while the previous process is still running, unless another node shares that
// process and so may have started it.
func (n *Node) Start() error {
	n.process.startMutex.Lock()
	defer n.process.startMutex.Unlock()
	if n.IsRunning() && (n.isHost || n.host != nil) {
		return nil
	} else if n.IsRunning() {
		return fmt.Errorf("node %s is still running as process %d", n.Name, n.PID())
	}
	logFile, err := os.OpenFile(n.LogPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(n.Command[0], n.Command[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	command.Env = append(os.Environ(), n.environment...)
	subprocess.BindToParent(command)
	if err := subprocess.StartWithTimerSlack(command, node.GetTimerSlack(cmp.Or(n.host, n).Role)); err != nil {
		return fmt.Errorf("start node %s: %w", n.Name, err)
	}
	started := &process{Process: command.Process, exited: make(chan struct{})}
	n.process.Store(started)
	go func() {
		_ = command.Wait()
		close(started.exited)
	}()
	return nil
}

// PID returns the ID of the last started process.
func (n *Node) PID() int { return n.process.Load().Pid }

// Exited is closed when the last started process has exited.
func (n *Node) Exited() <-chan struct{} { return n.process.Load().exited }

// IsRunning reports whether a process has been started and has not exited.
func (n *Node) IsRunning() bool {
	if n.process.Load() == nil {
		return false
	}
	select {
	case <-n.Exited():
		return false
	default:
		return true
	}
}

// Signal sends a signal to the process.
func (n *Node) Signal(signal os.Signal) error { return n.process.Load().Signal(signal) }

// Kill sends SIGKILL and waits for the process to exit.
func (n *Node) Kill() {
	_ = n.Signal(syscall.SIGKILL)
	<-n.Exited()
}

// WaitUntilReady polls /readyz. It fails with the end of the node's log when the node exits.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	client := http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	for {
		if response, err := client.Get(n.MetricsURL + "/readyz"); err == nil {
			_ = response.Body.Close()
			if response.StatusCode == http.StatusOK {
				return nil
			}
		}
		select {
		case <-n.Exited():
			return fmt.Errorf("node %s exited; %s", n.Name, n.describeLog())
		case <-ctx.Done():
			return fmt.Errorf("node %s is not ready: %w; %s", n.Name, ctx.Err(), n.describeLog())
		case <-time.After(pollInterval):
		}
	}
}

func (n *Node) describeLog() string {
	content, _ := os.ReadFile(n.LogPath)
	return fmt.Sprintf("%s ends with:\n%s", n.LogPath, content[max(len(content)-logTailSize, 0):])
}

// stopHost stops a node that hosts others, and leaves those running.
func (n *Node) stopHost() {
	for deadline := time.Now().Add(stopTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		pid := node.FindLockHolder(n.DataDir)
		if pid == 0 {
			return
		}
		_ = syscall.Kill(pid, node.InterruptHostSignal)
		_ = syscall.Kill(pid, syscall.SIGCONT)
	}
}

// stop interrupts the node, also when the user has restarted it by running its command.
func (n *Node) stop() {
	deadline := time.Now().Add(stopTimeout)
	for interruptedPID := 0; ; time.Sleep(pollInterval) {
		pid := node.FindLockHolder(n.DataDir)
		if n.IsRunning() {
			pid = n.PID()
		}
		switch {
		case pid == 0:
			return
		case pid != interruptedPID:
			interruptedPID = pid
			_ = syscall.Kill(pid, syscall.SIGINT)
			_ = syscall.Kill(pid, syscall.SIGCONT)
		case time.Now().After(deadline):
			_ = syscall.Kill(pid, syscall.SIGKILL)
		}
	}
}
