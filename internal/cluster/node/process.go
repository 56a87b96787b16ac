package node

import (
	"context"
	"errors"
	"fmt"
	"os/signal"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/faircam/faircam/internal/base/hugepages"
	"github.com/faircam/faircam/internal/base/parallelism"
	"github.com/faircam/faircam/internal/base/tick"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient/controlenv"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

// ErrInterrupted is the cause of a role's context after SIGINT: the role saves its data and exits
// without waiting for another node to take over, as it does after SIGTERM.
var ErrInterrupted = fmt.Errorf("interrupted: %w", context.Canceled)

// InterruptHostSignal is SIGINT for only the first node of a process. A whole cluster stops without spooling video if all
// its capture nodes stop before any record node.
const InterruptHostSignal = syscall.SIGUSR1

// HostedRoles can run in the process of a capture node. That saves about a third of a converged machine's CPU time, and
// makes the nodes fail together (journal/shared-process.md).
var HostedRoles = []cluster.Role{cluster.RoleRecord, cluster.RoleDetect}

// GetTimerSlack returns the timer slack with which a role's process is started. The Go runtime's monitor thread wakes
// once per slack while any goroutine runs. It also takes processors back from blocking disk calls, which a dedicated record
// node with many disks needs sooner (journal/shared-tick.md).
func GetTimerSlack(role cluster.Role) time.Duration {
	if role == cluster.RoleCapture || role == cluster.RoleDetect {
		return 2 * time.Millisecond
	}
	return 500 * time.Microsecond
}

// Spec is one node of a process.
type Spec struct {
	Config Config
	// RunRole stops when ctx ends. RPC keeps working until it returns, so that it can hand over its work.
	RunRole func(ctx context.Context, env *Env) error
}

// process is what the nodes of one process share.
type process struct {
	governor         *parallelism.Governor
	servers          rpc.LocalServers
	hostedHeartbeats chan controlenv.HostedHeartbeat
}

func newProcess() *process {
	return &process{governor: parallelism.NewGovernor(), hostedHeartbeats: make(chan controlenv.HostedHeartbeat)}
}

// Run runs host, and the hosted nodes in the same process, until ctx ends or one of them fails. The hosted nodes stop
// after host, which needs them to hand over its cameras.
func Run(ctx context.Context, host Spec, hosted ...Spec) error {
	if err := checkHostedNodes(host.Config, hosted); err != nil {
		return err
	}
	tick.RandomizePhase()
	shared := newProcess()
	var nodes []*runningNode
	for index, spec := range append([]Spec{host}, hosted...) {
		spec.Config.IsHosted = index > 0
		opened, err := shared.openNode(spec)
		if err != nil {
			return nameFailedNode(spec.Config, err)
		}
		defer opened.close()
		nodes = append(nodes, opened)
	}
	processContext, stopProcessTasks := context.WithCancel(context.WithoutCancel(ctx))
	defer stopProcessTasks()
	go manageMemory(processContext)
	go hugepages.MaintainHeap(processContext)
	// The clients of control nodes and gateways send bursts of requests, which must not start on one thread.
	if role := host.Config.Role; role != cluster.RoleControl && role != cluster.RoleGateway {
		go shared.governor.Run(processContext)
	}
	if len(hosted) == 0 {
		return nodes[0].run(ctx)
	}
	return runTogether(ctx, nodes)
}

func checkHostedNodes(host Config, hosted []Spec) error {
	previous := []Config{host}
	for _, spec := range hosted {
		config := spec.Config
		switch {
		case host.Role != cluster.RoleCapture:
			return fmt.Errorf("--with is given to a %s node: only a capture node shares its process", host.Role)
		case !slices.Contains(HostedRoles, config.Role) ||
			slices.ContainsFunc(previous, func(other Config) bool { return other.Role == config.Role }):
			return fmt.Errorf("--with adds the %s node %q: give at most one node of each role in %v", config.Role, config.Name,
				HostedRoles)
		case config.Machine != host.Machine:
			return fmt.Errorf("--with adds node %q of machine %q to machine %q: give both the same --machine", config.Name,
				config.Machine, host.Machine)
		case slices.ContainsFunc(previous, func(other Config) bool { return other.DataDir == config.DataDir }):
			return fmt.Errorf("--with adds node %q with another node's --data-dir %s: give it its own", config.Name,
				config.DataDir)
		}
		previous = append(previous, config)
	}
	return nil
}

// runTogether runs the host, which is nodes[0], and the hosted nodes.
func runTogether(ctx context.Context, nodes []*runningNode) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	hostContext, interruptHost := context.WithCancelCause(ctx)
	defer interruptHost(nil)
	signals, stopSignals := signal.NotifyContext(context.Background(), InterruptHostSignal)
	defer stopSignals()
	context.AfterFunc(signals, func() { interruptHost(ErrInterrupted) })

	hostedContext, stopHosted := context.WithCancelCause(context.WithoutCancel(ctx))
	failures := make([]error, len(nodes))
	var exitedCount atomic.Int32
	runNode := func(ctx context.Context, index int) {
		running := nodes[index]
		failures[index] = nameFailedNode(running.env.Config, running.run(ctx))
		isAborted := running.env.aborted.Err() != nil
		if isAborted { // A restart would not help it, so the other nodes go on.
			running.env.Logger.Error("node exited", "error", failures[index])
		}
		running.close()
		if int(exitedCount.Add(1)) == len(nodes) || failures[index] != nil && !isAborted {
			stop(nil)
		}
	}
	var group sync.WaitGroup
	for index := 1; index < len(nodes); index++ {
		group.Go(func() { runNode(hostedContext, index) })
	}
	runNode(hostContext, 0)
	<-ctx.Done()
	stopHosted(context.Cause(ctx))
	group.Wait()
	return errors.Join(failures...)
}

func nameFailedNode(config Config, err error) error {
	if err != nil && config.IsHosted {
		return fmt.Errorf("%s node %q, which --with runs in this process: %w", config.Role, config.Name, err)
	}
	return err
}
