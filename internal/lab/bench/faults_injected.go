package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/lab/scenario"
)

const (
	injectionTimeout = 10 * time.Second
	// A gradual slow disk reaches its full delay after half of the step, in gradualStepCount equal
	// increments. An intermittent one alternates between slow and healthy every intermittentPeriod.
	gradualStepCount   = 40
	intermittentPeriod = 3 * time.Second

	diskFault     = "disk"     // vfs.Faults
	detectorFault = "detector" // detection.Fault
)

// injectedState holds the faults in force on one node. An injection replaces all of a fault's
// parameters, so steps that overlap send their combined state.
type injectedState struct {
	mutex      sync.Mutex
	parameters map[string]map[string]any     // by fault and field
	partitions map[string]rpc.PartitionRules // by step name
}

// performInjectedFault applies a step to target, one of nodes, and returns when it is undone.
func (t *timeline) performInjectedFault(ctx context.Context, step scenario.Step, target *launcher.Node,
	nodes []*launcher.Node) error {
	holdParameter := func(fault, field string, value any) error {
		return t.holdFault(ctx, step, func(isActive bool) error {
			return t.setParameter(ctx, target, fault, field, value, isActive)
		})
	}
	switch step.Fault {
	case scenario.SlowDisk:
		return t.slowDisk(ctx, step, target)
	case scenario.HangDisk:
		return holdParameter(diskFault, "Hang", true)
	case scenario.SyncError:
		return holdParameter(diskFault, "SyncError", true)
	case scenario.FullDisk:
		return holdParameter(diskFault, "Full", true)
	case scenario.LimitIOPS:
		return holdParameter(diskFault, "IOPS", step.IOPS)
	case scenario.LimitUplink:
		return holdParameter(node.UplinkFault, "Mbps", float64(step.Mbps))
	case scenario.SlowDetector:
		return holdParameter(detectorFault, "Slowdown", step.Factor)
	case scenario.HangDetector:
		return holdParameter(detectorFault, "Hang", true)
	case scenario.ClockStep:
		return holdParameter(node.ClockFault, "Skew", step.Step)
	case scenario.CrashDetector:
		return t.crashDetector(ctx, step, target)
	case scenario.FlipBit:
		return t.flipBits(ctx, step, target)
	case scenario.Partition:
		peers := t.selectPeers(step, nodes)
		return t.holdFault(ctx, step, func(isActive bool) error { return t.setPartition(ctx, step, target, peers, isActive) })
	case scenario.Drain:
		return t.holdFault(ctx, step, func(isActive bool) error { return t.setDrain(ctx, target, isActive) })
	}
	return fmt.Errorf("fault %q cannot be injected", step.Fault)
}

func (t *timeline) holdFault(ctx context.Context, step scenario.Step, setActive func(bool) error) error {
	if err := setActive(true); err != nil {
		return err
	}
	t.schedule.sleepUntil(ctx, step.End())
	return setActive(false)
}

func (t *timeline) injectFault(ctx context.Context, target *launcher.Node, fault string, parameters any) error {
	ctx, cancel := context.WithTimeout(ctx, injectionTimeout)
	defer cancel()
	if err := t.cluster.injectFault(ctx, target, fault, parameters); err != nil {
		return fmt.Errorf("inject fault %q into %s, which needs --enable-fault-injection: %w", fault, target.Name, err)
	}
	return nil
}

func (t *timeline) setParameter(ctx context.Context, target *launcher.Node, fault, field string, value any,
	isActive bool) error {
	state := t.injected[target]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.parameters[fault] == nil {
		state.parameters[fault] = map[string]any{}
	}
	delete(state.parameters[fault], field)
	if isActive {
		state.parameters[fault][field] = value
	}
	return t.injectFault(ctx, target, fault, state.parameters[fault])
}

func (t *timeline) setPartition(ctx context.Context, step scenario.Step, target *launcher.Node, peers []string,
	isActive bool) error {
	var own, combined rpc.PartitionRules
	if isActive && step.Direction != scenario.DirectionOutbound {
		own.BlockFrom = peers
	}
	if isActive && step.Direction != scenario.DirectionInbound {
		own.BlockTo = peers
	}
	state := t.injected[target]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.partitions[step.Name] = own
	for _, rules := range state.partitions {
		combined.BlockFrom, combined.BlockTo = append(combined.BlockFrom, rules.BlockFrom...),
			append(combined.BlockTo, rules.BlockTo...)
	}
	return t.injectFault(ctx, target, node.PartitionFault, combined)
}

func (t *timeline) setDrain(ctx context.Context, target *launcher.Node, isActive bool) error {
	return t.cluster.gateways.SendRequest(func(client *apiclient.Client) error {
		if isActive {
			return client.DrainNode(ctx, target.Name)
		}
		return client.UndrainNode(ctx, target.Name)
	})
}

func (t *timeline) slowDisk(ctx context.Context, step scenario.Step, target *launcher.Node) error {
	for _, change := range listSyncDelays(step) {
		t.schedule.sleepUntil(ctx, change.at)
		if err := t.setParameter(ctx, target, diskFault, "SyncDelay", change.delay, change.delay > 0); err != nil {
			return err
		}
	}
	return nil
}

type syncDelayChange struct {
	at, delay time.Duration
}

func listSyncDelays(step scenario.Step) []syncDelayChange {
	var changes []syncDelayChange
	switch step.Pattern {
	case scenario.PatternGradual:
		for index := range time.Duration(gradualStepCount) {
			changes = append(changes, syncDelayChange{
				step.At + step.Duration/2*index/gradualStepCount, step.SyncDelay * (index + 1) / gradualStepCount,
			})
		}
	case scenario.PatternIntermittent:
		for at, delay := step.At, step.SyncDelay; at < step.End(); at, delay = at+intermittentPeriod, step.SyncDelay-delay {
			changes = append(changes, syncDelayChange{at, delay})
		}
	default:
		changes = append(changes, syncDelayChange{step.At, step.SyncDelay})
	}
	return append(changes, syncDelayChange{step.End(), 0})
}

// crashDetector restarts the node at the end of the step, unless the cluster is attached.
func (t *timeline) crashDetector(ctx context.Context, step scenario.Step, target *launcher.Node) error {
	err := t.injectFault(ctx, target, detectorFault, map[string]any{"Crash": true})
	if !t.cluster.isLocal {
		return err
	}
	// The node may exit before it replies, so only its exit shows success.
	if exitError := waitForExit(ctx, target, injectionTimeout); exitError != nil {
		return fmt.Errorf("%w (injection error: %w)", exitError, err)
	}
	t.schedule.sleepUntil(ctx, step.End())
	return restartNode(ctx, target)
}

func (t *timeline) flipBits(ctx context.Context, step scenario.Step, target *launcher.Node) error {
	for range step.Count {
		if err := t.injectFault(ctx, target, "flip_bit", struct{}{}); err != nil {
			return err
		}
	}
	t.schedule.sleepUntil(ctx, step.End())
	return nil
}
