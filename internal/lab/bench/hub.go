package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/lab/checker"
	"github.com/faircam/faircam/internal/lab/scenario"
)

const webhookOutputPath = "/outputs/faircam-bench"

// performCellRun is performRun for a scenario with cells, on any shard. Each shard starts, loads and judges its own
// cells. The coordinator also observes the hub, which is the cluster of --attach or else a local one.
func (c *Command) performCellRun(ctx context.Context, plan *scenario.Plan, directory string) error {
	listeners, err := c.prepareCellMachines(plan)
	if err != nil {
		return err
	}
	hub := &coordinator{Command: c, plan: plan.Hub, simulators: &simulatorPool{}}
	if hub.cluster, err = c.openCluster(ctx, plan.Hub, directory); err != nil {
		return err
	}
	defer hub.cluster.close()
	if c.ShardIndex > 0 {
		return c.runRemoteCells(ctx, plan, hub.cluster, listeners, directory)
	}
	if hub.shards, err = c.startShardServer(plan); err != nil {
		return err
	}
	defer hub.shards.close()
	if err := hub.checkTimeline(); err != nil {
		return err
	}
	webhook := &checker.Webhook{}
	stopWebhook, err := hub.startWebhook(ctx, listeners, webhook)
	if err != nil {
		return err
	}
	defer stopWebhook()
	cells, err := c.startCells(ctx, plan, hub.cluster, listeners, directory)
	defer cells.close()
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	if err := hub.chooseStart(ctx); err != nil {
		return err
	}
	record := &runRecord{
		Version: runRecordVersion, Seed: plan.Scenario.Seed, Scheduler: string(c.Scheduler), Attached: c.isAttached(),
		CPUCount: runtime.NumCPU(), Start: hub.schedule.start, Observations: &checker.Observations{},
	}
	var results []cellResult
	runs, runContext := errgroup.WithContext(ctx)
	runs.Go(func() error { return hub.measureHub(runContext, plan, webhook, record) })
	runs.Go(func() (err error) {
		results, err = cells.measureScenario(runContext, record.Start)
		return err
	})
	if err := runs.Wait(); err != nil {
		return err
	}
	remoteResults, err := hub.shards.collectResults(ctx, truthMessage{})
	if err != nil {
		record.Errors = append(record.Errors, err.Error())
	}
	for _, remote := range remoteResults {
		results, record.ClockOffsets = append(results, remote.Cells...), append(record.ClockOffsets, remote.ClockOffsets...)
	}
	record.addCellResults(results)
	return c.publishReport(plan, record)
}

// prepareCellMachines creates the emulated machines, which cells that start concurrently then only look up.
func (c *Command) prepareCellMachines(plan *scenario.Plan) (*linkListeners, error) {
	if len(c.Simulators) > 0 || c.ConsoleShardCount > 0 {
		return nil, errors.New("the scenario has cells, each with its own simulator and consoles: remove --simulators and --console-shard-count")
	}
	for _, step := range plan.Steps {
		if c.isAttached() && !step.Hub && (step.Silent || step.Fault.IsLinkFault()) {
			return nil, fmt.Errorf("timeline entry %q needs a network namespace in a cell: remove it, or run without --attach", step.Name)
		}
	}
	for _, cell := range plan.Cells {
		for _, member := range cell.Nodes {
			if c.network == nil {
				break
			} else if _, err := c.network.AddMachine(member.Machine); err != nil {
				return nil, err
			}
		}
	}
	return c.newLinkListeners()
}

// startWebhook gives the hub an output for its alerts.
func (r *coordinator) startWebhook(ctx context.Context, listeners *linkListeners, webhook *checker.Webhook) (stop func(), _ error) {
	listener, address, err := listeners.openListener()
	if err != nil {
		return nil, err
	}
	server := &http.Server{Handler: webhook, ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }() // It returns at Close.
	callOutput := func(ctx context.Context, method string, body any) error {
		_, err := checker.FetchReply(ctx, r.cluster.gateways, func(ctx context.Context, client *apiclient.Client) (any, error) {
			return nil, client.Call(ctx, method, webhookOutputPath, nil, body, nil)
		})
		return err
	}
	if err := pollUntil(ctx, statusTimeout, time.Second, func() error {
		return callOutput(ctx, http.MethodPut, api.OutputSpec{URL: "http://" + address})
	}); err != nil {
		return nil, errors.Join(fmt.Errorf("create the hub's webhook: %w", err), server.Close())
	}
	return func() {
		if err := errors.Join(callOutput(context.WithoutCancel(ctx), http.MethodDelete, nil), server.Close()); err != nil {
			r.logger.Warn("the hub's webhook was not removed", "error", err)
		}
	}, nil
}

// measureHub performs the hub's steps and runs its clients. plan is that of the whole run.
func (r *coordinator) measureHub(ctx context.Context, plan *scenario.Plan, webhook *checker.Webhook, record *runRecord) error {
	steps, readers := newTimeline(r, nil), r.listHubReaders(plan)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var tasks sync.WaitGroup
	tasks.Go(func() { steps.performSteps(ctx) })
	tasks.Go(func() { record.Processes = r.sampleProcesses(ctx) })
	for _, reader := range readers {
		reader.startReaders(ctx, &tasks)
	}
	var cellNames []string
	for _, cell := range plan.Cells {
		cellNames = append(cellNames, cell.CellName)
	}
	observations, err := checker.ObserveHub(ctx, checker.Config{
		Gateways: r.cluster.gateways, Consoles: r.cluster.consoles, Start: r.schedule.start, ClusterStart: r.schedule.getClusterStart(),
		Duration: plan.Scenario.Duration, ConsumerCount: plan.Scenario.Readers.AlertConsumers, HasRoamingConsumer: true,
		HasRedundantConsumers: plan.Scenario.Readers.RedundantAlerts, Logger: r.logger,
	}, cellNames, webhook)
	if err != nil {
		cancel()
	}
	if tasks.Wait(); err != nil {
		return err
	}
	observations.LinkDelay = plan.Scenario.Cells.LinkDelay
	record.Hub, record.Truth = observations, checker.Truth{Duration: plan.Scenario.Duration, Faults: steps.faults}
	record.Errors, record.StepMeasures = append(steps.errors, r.cluster.listExitedNodes()...), steps.measures
	record.ClockOffsets = []clockOffset{r.schedule.clusterOffset}
	for _, reader := range readers {
		record.Playbacks = append(record.Playbacks, reader.playbacks...)
	}
	record.Processes = slices.DeleteFunc(record.Processes, func(history processHistory) bool {
		return r.ShardCount == 1 && (history.Node.Role == roleChecker || history.Node.Role == roleMachine) // A cell samples them.
	})
	for index, history := range record.Processes {
		if role := history.Node.Role; role != roleChecker && role != roleMachine {
			record.Processes[index].Node.Role = "hub_" + role
		}
	}
	external, _ := r.parseExternalFaults(r.plan) // checkTimeline has made the same call.
	record.applyExternalFaults(external)
	return nil
}

// listHubReaders returns the clients of each step at the hub, which read the cameras of the step's cells.
func (r *coordinator) listHubReaders(plan *scenario.Plan) (readers []*shard) {
	for _, step := range r.plan.Steps {
		own := &scenario.Plan{Scenario: r.plan.Scenario, Steps: []scenario.Step{step}}
		own.Scenario.Readers.Playbacks = 0
		for index, cell := range plan.Cells {
			if step.Hub && step.Cells.Contains(index, len(plan.Cells)) {
				own.Cameras = append(own.Cameras, cell.Cameras...)
			}
		}
		readers = append(readers, &shard{
			clients: share{0, 1}, plan: own, gateways: r.cluster.gateways, consoles: r.cluster.consoles, schedule: r.schedule, logger: r.logger,
		})
	}
	return readers
}

// runRemoteCells is the whole run of a shard other than the coordinator.
func (c *Command) runRemoteCells(ctx context.Context, plan *scenario.Plan, hub *testCluster, listeners *linkListeners,
	directory string) error {
	cells, err := c.startCells(ctx, plan, hub, listeners, directory)
	defer cells.close()
	if err != nil {
		return err
	}
	offset, err := hub.measureClock(ctx)
	if err != nil {
		return err
	}
	c.logger.Info("cells started, waiting for the coordinator", "cell_count", len(cells))
	var message startMessage
	if err := c.callCoordinator(ctx, plan, http.MethodGet, "start", nil, &message); err != nil {
		return err
	}
	start := time.Now().Add(time.Until(message.ClusterStart) - offset.Offset)
	c.logger.Info("timeline scheduled", "start", start.UTC().Format(time.RFC3339Nano), "shard_index", c.ShardIndex)
	offset.Source = fmt.Sprintf("cluster, from shard %d", c.ShardIndex)
	result := shardResult{Share: &checker.Share{}, ClockOffsets: []clockOffset{offset}}
	if result.Cells, err = cells.measureScenario(ctx, start); err != nil {
		return err
	}
	var body bytes.Buffer
	if err := encodeCompressed(&body, result); err != nil {
		return err
	}
	// The cells run until the hub has been observed.
	if err := c.callCoordinator(ctx, plan, http.MethodGet, "truth", nil, &truthMessage{}); err != nil {
		return err
	}
	return c.callCoordinator(ctx, plan, http.MethodPut, "result", body.Bytes(), nil)
}

// addCellResults completes the record of a hub.
func (r *runRecord) addCellResults(results []cellResult) {
	slices.SortFunc(results, func(a, b cellResult) int { return cmp.Compare(a.Verdict.Name, b.Verdict.Name) })
	for _, result := range results {
		cell := result.Record
		r.Cells, r.StartupTime = append(r.Cells, result.Verdict), max(r.StartupTime, cell.StartupTime)
		r.Playbacks, r.ClockOffsets = append(r.Playbacks, cell.Playbacks...), append(r.ClockOffsets, cell.ClockOffsets...)
		r.Processes, r.SimulatorDelays = append(r.Processes, cell.Processes...), append(r.SimulatorDelays, cell.SimulatorDelays...)
		for _, message := range cell.Errors {
			r.Errors = append(r.Errors, result.Verdict.Name+": "+message)
		}
		for step, measures := range cell.StepMeasures {
			if r.StepMeasures[step] == nil {
				r.StepMeasures[step] = checker.Measures{}
			}
			for name, value := range measures {
				r.StepMeasures[step][name] = max(r.StepMeasures[step][name], value)
			}
		}
	}
	r.Truth = checker.CombineTruths(r.Truth, r.Cells)
}

// writeHubMeasures prints the maxima of the whole run and of each timeline entry.
func writeHubMeasures(table io.Writer, r *Report) {
	storedCount, hasHub := r.Measures["hub.stored_alerts"]
	if !hasHub || len(r.Faults) > maxSummaryFaultCount {
		return
	}
	fmt.Fprintf(table, "\nhub, with %.0f alerts\talert ms\tadded ms\tadded at webhook ms\treconnection ms\tcatch-up ms\n", storedCount)
	for _, row := range append([]checker.FaultResult{{Name: "whole run", Measures: r.Measures}}, r.Faults...) {
		fmt.Fprint(table, row.Name)
		for _, name := range []string{"onset_to_alert", "added_latency", "webhook_added_latency", "reconnection", "catch_up"} {
			if value, found := row.Measures["hub."+name+"_ms.max"]; found {
				fmt.Fprintf(table, "\t%.0f", value)
			} else {
				fmt.Fprint(table, "\t-")
			}
		}
		fmt.Fprintln(table)
	}
}
