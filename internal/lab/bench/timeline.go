package bench

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/lab/checker"
	"github.com/faircam/faircam/internal/lab/scenario"
)

// preparationTime is how long before a step its targets are chosen and its camera fault is sent.
const preparationTime = 750 * time.Millisecond

// timeline performs the steps of a plan and records what it did.
type timeline struct {
	*coordinator
	shard *shard
	// faults has one item for each step, which only that step's goroutine writes.
	faults []checker.Fault

	mutex               sync.Mutex
	errors              []string
	measures            map[string]checker.Measures // by step name
	offeredObservations []*checker.Observations
	activeFaultCounts   map[*launcher.Node]int
	injected            map[*launcher.Node]*injectedState
}

func newTimeline(r *coordinator, local *shard) *timeline {
	t := &timeline{
		coordinator: r, shard: local, faults: make([]checker.Fault, len(r.plan.Steps)),
		measures:          map[string]checker.Measures{},
		activeFaultCounts: map[*launcher.Node]int{}, injected: map[*launcher.Node]*injectedState{},
	}
	for _, member := range r.cluster.nodes {
		t.injected[member] = &injectedState{
			parameters: map[string]map[string]any{}, partitions: map[string]rpc.PartitionRules{},
		}
	}
	return t
}

// checkTimeline finds the steps that cannot be performed, before the run spends any time.
func (r *coordinator) checkTimeline() error {
	if _, err := r.parseExternalFaults(r.plan); err != nil {
		return err
	}
	for _, step := range r.plan.Steps {
		needsProcess := step.Fault.Category() == scenario.CategoryProcess || step.Fault.Category() == scenario.CategoryMachine
		switch {
		case step.Fault.Category() == scenario.CategoryCamera:
			if err := buildCameraFault(step).Validate(); err != nil {
				return fmt.Errorf("timeline entry %q: %w", step.Name, err)
			}
		case !step.Fault.TargetsNodes():
		case len(r.listCandidates(r.getSelector(step))) == 0:
			return fmt.Errorf("timeline entry %q matches no node: check its nodes field %+v", step.Name, r.getSelector(step))
		case r.cluster.isLocal || step.External || step.Fault == scenario.Drain:
		case needsProcess:
			return fmt.Errorf(
				"timeline entry %q is %s, which an attached run cannot perform: set external and perform it yourself", step.Name,
				step.Fault)
		case r.cluster.injectFault == nil:
			return fmt.Errorf("timeline entry %q injects %s into a node: set --credentials", step.Name, step.Fault)
		}
	}
	return nil
}

// performSteps returns when every step is over. A step that fails makes the run invalid.
func (t *timeline) performSteps(ctx context.Context) {
	var group, randomGroup sync.WaitGroup
	for index, step := range t.plan.Steps {
		fault := &t.faults[index]
		*fault = checker.Fault{
			Name: step.Name, Type: step.Fault, Interval: checker.Interval{Start: step.At, End: step.End()},
			ExemptsNoCamera: step.ExemptsNoCamera,
		}
		preparationStart := step.At - preparationTime
		if step.External && !t.cluster.isLocal {
			preparationStart -= step.Tolerance + probeInterval // so that an early fault is noticed
		}
		if !t.schedule.sleepUntil(ctx, preparationStart) {
			break
		}
		stepGroup := &group
		if step.IsRandom {
			randomGroup.Wait() // a node that is slow to become ready must not cause a double fault
			stepGroup, step.At = &randomGroup, max(step.At, t.schedule.getElapsed())
		}
		// Nodes are chosen in timeline order, so that simultaneous steps choose reproducibly.
		nodes, err := t.selectNodes(ctx, step)
		stepGroup.Go(func() {
			if err == nil {
				err = t.performStep(ctx, step, nodes, fault)
			}
			t.mutex.Lock()
			defer t.mutex.Unlock()
			for _, member := range nodes {
				t.activeFaultCounts[member]--
			}
			if err != nil && ctx.Err() == nil {
				t.logger.Error("timeline entry failed", "name", step.Name, "error", err)
				t.errors = append(t.errors, fmt.Sprintf("timeline entry %q: %v", step.Name, err))
			}
		})
	}
	group.Wait()
	randomGroup.Wait()
}

func (t *timeline) performStep(ctx context.Context, step scenario.Step, nodes []*launcher.Node,
	fault *checker.Fault) (err error) {
	var names []string
	for _, member := range nodes {
		fault.Nodes, names = append(fault.Nodes, describeNode(member)), append(names, member.Name)
	}
	if step.Fault == scenario.Observe {
		return nil
	}
	targets := slog.Any("nodes", names)
	if step.Fault.Category() == scenario.CategoryCamera {
		targets = slog.Int("camera_count", len(step.CameraIndexes))
	}
	t.logger.Info("timeline entry", "at", step.At, "name", step.Name, "fault", step.Fault, targets)
	switch {
	case step.Fault.Category() == scenario.CategoryCamera:
		fault.Cameras, err = t.simulators.injectFault(ctx, step, t.schedule.start)
		return err
	case step.Fault == scenario.OfferCameras:
		return t.offerCameras(ctx, step)
	case step.Fault.Category() == scenario.CategoryClient:
		return nil // every shard runs its share of the clients
	case step.External && !t.cluster.isLocal:
		t.observeExternalFault(ctx, step, nodes, fault)
		return nil
	}
	if step.Fault == scenario.OldDisk {
		t.schedule.sleepUntil(ctx, step.At)
		if err := applyToNodes(nodes, takeSnapshot); err != nil {
			return err
		}
		step.At, step.Duration = step.At+step.Duration/2, step.Duration/2
		t.schedule.sleepUntil(ctx, step.At-preparationTime)
	}
	fault.OwnedCameras, fault.StandbyCameras = t.listAssignedCameras(ctx, nodes)
	if !t.schedule.sleepUntil(ctx, step.At) {
		return ctx.Err()
	}
	fault.Start = t.schedule.getElapsed()
	switch step.Fault.Category() {
	case scenario.CategoryProcess:
		err = t.performProcessFault(ctx, step, nodes)
	case scenario.CategoryCell:
		err = t.performCellFault(ctx, step)
	case scenario.CategoryMachine:
		err = t.performMachineFault(ctx, step, nodes)
	default:
		err = applyToNodes(nodes, func(target *launcher.Node) error {
			return t.performInjectedFault(ctx, step, target, nodes)
		})
	}
	fault.End = t.schedule.getElapsed()
	return err
}

func describeNode(member *launcher.Node) checker.Node {
	return checker.Node{
		Name: member.Name, Role: member.Role, Machine: member.Machine, Domain: member.FailureDomain, APIURL: member.APIURL,
	}
}

// listAssignedCameras returns the cameras that nodes own, and those whose standbys they are. It never delays the
// fault: without a reply in time, the checker still knows the owners from the nodes' analysis reports.
func (t *timeline) listAssignedCameras(ctx context.Context, nodes []*launcher.Node) (owned, standby map[string]bool) {
	if !slices.ContainsFunc(nodes, func(member *launcher.Node) bool { return member.Role == cluster.RoleCapture }) {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, preparationTime)
	defer cancel()
	cameras, _ := t.cluster.fetchCameras(ctx)
	owned, standby = map[string]bool{}, map[string]bool{}
	for _, camera := range cameras {
		for _, member := range nodes {
			switch member.Name {
			case camera.Owner:
				owned[camera.ID] = true
			case camera.Standby:
				standby[camera.ID] = true
			}
		}
	}
	return owned, standby
}

func (t *timeline) addMeasure(step scenario.Step, name string, value float64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.measures[step.Name] == nil {
		t.measures[step.Name] = checker.Measures{}
	}
	t.measures[step.Name][name] += value
}

func (t *timeline) addObservations(observations *checker.Observations) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.offeredObservations = append(t.offeredObservations, observations)
}
