package bench

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/lab/checker"
	"github.com/faircam/faircam/internal/lab/emulation"
	"github.com/faircam/faircam/internal/lab/scenario"
)

const logDirectoryName = "logs"

// runCoordinator performs a run in a temporary directory, of which only the logs of a failed run remain.
func (c *Command) runCoordinator(ctx context.Context, plan *scenario.Plan) error {
	directory, err := os.MkdirTemp(c.WorkDir, "faircam-bench-")
	if err != nil {
		return fmt.Errorf("--work-dir %q cannot be used: %w", c.WorkDir, err)
	}
	logDirectory := filepath.Join(directory, logDirectoryName)
	if err := os.Mkdir(logDirectory, 0o700); err != nil {
		return err
	}
	err = c.performRun(ctx, plan, directory)
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.Name() != logDirectoryName {
			_ = os.RemoveAll(filepath.Join(directory, entry.Name()))
		}
	}
	if logs, _ := os.ReadDir(logDirectory); err != nil && len(logs) > 0 {
		return fmt.Errorf("%w; the logs are in %s", err, logDirectory)
	}
	_ = os.RemoveAll(directory)
	return err
}

// coordinator holds what the parts of a run share.
type coordinator struct {
	*Command
	plan       *scenario.Plan
	cluster    *testCluster
	simulators *simulatorPool
	shards     *shardServer
	schedule   schedule
	// link is nil unless the cluster is a cell.
	link *emulation.WideAreaLink
}

// performRun publishes the report before it cleans up, so that a slow cleanup cannot delay it.
func (c *Command) performRun(ctx context.Context, plan *scenario.Plan, directory string) error {
	if plan.Hub != nil {
		return c.performCellRun(ctx, plan, directory)
	}
	r := &coordinator{Command: c, plan: plan}
	var err error
	if r.shards, err = c.startShardServer(plan); err != nil {
		return err
	}
	defer r.shards.close()
	if r.simulators, err = c.openSimulators(ctx, plan, directory); err != nil {
		return err
	}
	defer r.simulators.close()
	if r.cluster, err = c.openCluster(ctx, plan, directory); err != nil {
		return err
	}
	defer r.cluster.close()
	if err := r.refreshNodes(ctx); err != nil {
		return err
	}
	if err := r.checkTimeline(); err != nil {
		return err
	}
	if c.isAttached() {
		if err := r.checkCameraIDs(ctx); err != nil {
			return err
		}
		defer r.removeCameras(context.WithoutCancel(ctx))
	}
	record := &runRecord{
		Version: runRecordVersion, Seed: plan.Scenario.Seed, Scheduler: string(c.Scheduler),
		Attached: c.isAttached(), CPUCount: runtime.NumCPU(),
	}
	if record.StartupTime, err = r.startCameras(ctx); err != nil {
		return err
	}
	if err := r.refreshNodes(ctx); err != nil {
		return err
	}
	if err := r.chooseStart(ctx); err != nil {
		return err
	}
	if err := r.measureScenario(ctx, record); err != nil {
		return err
	}
	return c.publishReport(plan, record)
}

// chooseStart waits for the shards and tells them when the timeline starts.
func (r *coordinator) chooseStart(ctx context.Context) error {
	if err := r.shards.waitForShards(ctx); err != nil {
		return err
	}
	var listed []api.Camera
	if len(r.plan.Cameras) > 0 { // A hub has none of its own.
		var err error
		if listed, err = r.cluster.fetchCameras(ctx); err != nil {
			return err
		}
	}
	if _, err := r.simulators.measureClocks(ctx); err != nil {
		return err
	}
	offset, err := r.cluster.measureClock(ctx)
	if err != nil {
		return err
	}
	leadTime := checker.LeadTime
	if !r.StartAt.IsZero() {
		leadTime = time.Until(r.StartAt)
		if leadTime < checker.LeadTime {
			return fmt.Errorf("--start-at is %s, but the run was ready only at %s: choose a later time",
				r.StartAt.Format(time.RFC3339), time.Now().Format(time.RFC3339))
		}
	}
	r.schedule = schedule{start: time.Now().Add(leadTime), clusterOffset: offset}
	r.shards.announceStart(startMessage{
		r.schedule.getClusterStart(), divideCameras(r.plan.Cameras, listed, r.ShardCount-r.ConsoleShardCount),
	})
	r.logger.Info("timeline scheduled", "start", r.schedule.start.UTC().Format(time.RFC3339Nano), "duration",
		r.plan.Scenario.Duration)
	return nil
}

func (r *coordinator) measureScenario(ctx context.Context, record *runRecord) error {
	local := r.newShard(r.plan, r.cluster, r.schedule, r.shards.start.CameraIndexes)
	steps := newTimeline(r, local)
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		record.Observations, err = local.observeRun(groupContext)
		return err
	})
	group.Go(func() error {
		steps.performSteps(groupContext)
		return nil
	})
	group.Go(func() error {
		record.Processes = r.sampleProcesses(groupContext)
		return nil
	})
	group.Go(func() error {
		return r.simulators.followLogs(groupContext, r.schedule.start.Add(r.plan.Scenario.Duration))
	})
	if err := group.Wait(); err != nil {
		return err
	}
	r.logger.Info("timeline over and last segments verified", "elapsed", r.schedule.getElapsed().Round(time.Second))
	record.Start, record.Errors, record.StepMeasures = r.schedule.start, steps.errors, steps.measures
	for _, observations := range steps.offeredObservations {
		record.Observations.Merge(observations)
	}
	record.Playbacks = local.playbacks
	record.Errors = append(record.Errors, r.cluster.listExitedNodes()...)
	offsets, err := r.simulators.measureClocks(ctx)
	record.ClockOffsets = append(offsets, r.schedule.clusterOffset)
	for _, err := range []error{err, r.collectShards(ctx, record, steps.faults)} {
		if err != nil {
			record.Errors = append(record.Errors, err.Error())
		}
	}
	return ctx.Err()
}

// collectShards completes the record's Truth, and adds what the other shards conclude from it.
func (r *coordinator) collectShards(ctx context.Context, record *runRecord, faults []checker.Fault) error {
	duration := r.plan.Scenario.Duration
	record.Truth = checker.Truth{
		Duration: duration, Faults: faults, Cameras: r.simulators.buildTruth(record.Start, duration),
		Machines: map[string]string{}, Elections: listElections(record.Processes, r.schedule.getClusterStart()),
	}
	for _, member := range r.cluster.nodes {
		record.Truth.Machines[member.Name] = member.Machine
	}
	record.SimulatorDelays = r.simulators.listWorstDelays(record.Start, duration)
	external, _ := r.parseExternalFaults(r.plan) // checkTimeline has made the same call.
	record.applyExternalFaults(external)
	results, err := r.shards.collectResults(ctx, truthMessage{
		Truth: record.Truth, NeedsObservations: r.SaveObservations || len(record.listUnconfirmedFaults()) > 0,
	})
	record.addShardResults(results)
	r.logger.Info("shard results merged", "shard_count", len(results)+1)
	return err
}

// schedule relates the timeline to this machine's clock and the cluster's.
type schedule struct {
	start         time.Time
	clusterOffset clockOffset
}

func (s schedule) getClusterStart() time.Time { return s.start.Add(s.clusterOffset.Offset).Round(0) }

func (s schedule) getElapsed() time.Duration { return time.Since(s.start) }

func (s schedule) sleepUntil(ctx context.Context, at time.Duration) bool {
	return checker.SleepUntil(ctx, s.start.Add(at))
}

// pollUntil calls check until it succeeds, and returns its last error after timeout.
func pollUntil(ctx context.Context, timeout, interval time.Duration, check func() error) error {
	for deadline := time.Now().Add(timeout); ; {
		err := check()
		if err == nil || time.Now().After(deadline) {
			return err
		}
		if !checker.SleepUntil(ctx, time.Now().Add(interval)) {
			return fmt.Errorf("%w: %w", ctx.Err(), err)
		}
	}
}
