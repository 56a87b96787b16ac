// Package bench implements `faircam bench`: it runs a scenario against a cluster and reports whether
// the promises held.
//
// The coordinator admits the cameras, performs the timeline and collects a runRecord, from which the
// report is computed. Each checker shard, of which the coordinator is the first, verifies a share of
// the cameras and runs a share of the API clients.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"time"

	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/lab/emulation"
	"github.com/faircam/faircam/internal/lab/scenario"
)

const maxShardCount = 1000

// Command is the `faircam bench` subcommand.
type Command struct {
	Scenario          string           `arg:"" type:"path" help:"Scenario file."`
	Report            string           `type:"path" help:"Write the JSON report to this file."`
	Plot              string           `type:"path" help:"Write an SVG plot over time to this file."`
	PlotWith          []string         `type:"existingfile" help:"Reports of other runs of the scenario to draw in the plot."`
	Cameras           *int             `help:"Override the scenario's camera count."`
	Cells             *int             `help:"Override the scenario's cell count."`
	Seed              *uint64          `help:"Override the scenario's seed."`
	ChaosCount        *int             `help:"Override the scenario's number of random faults."`
	Scheduler         fairqueue.Policy `default:"drr" enum:"drr,fifo" help:"Scheduling policy of the local cluster. fifo is the experimental control."`
	RequireTargets    bool             `help:"Also fail when one of the scenario's targets is missed."`
	CongestionControl string           `placeholder:"NAME" enum:",bbr,cubic,reno" default:"" help:"TCP congestion control of the local cluster, whose machines then get separate network namespaces."`
	WorkDir           string           `type:"path" help:"Directory in which the local cluster's temporary directory is created. Default: the system's."`
	LatenessLimit     time.Duration    `default:"250ms" help:"Lateness of a local simulator above which its cameras count as faulty. An observer that is four times as late makes the run invalid."`
	SaveRun           string           `type:"path" help:"Save the run to this file, for --load-run."`
	LoadRun           string           `type:"path" help:"Run nothing, and compute the report from a file of --save-run."`
	Verbose           bool             `help:"Log the checker's failed requests."`

	Attach            []string          `group:"Attached runs" placeholder:"URL" help:"Gateways of a running cluster. Segments are read from the first one that works."`
	ClusterFile       string            `group:"Attached runs" type:"path" help:"Attach to the cluster that this cluster.json describes."`
	Token             string            `group:"Attached runs" env:"FAIRCAM_TOKEN" help:"Admin token of the cluster."`
	CAFile            string            `group:"Attached runs" env:"FAIRCAM_CA_FILE" type:"path" help:"PEM file with the gateways' certificate authority."`
	Simulators        []string          `group:"Attached runs" placeholder:"URL" help:"Control URLs of running simulators. Their cameras are replaced. Default: start local ones."`
	SimulatorToken    string            `group:"Attached runs" env:"FAIRCAM_SIMULATOR_TOKEN" help:"Token of the simulators. It also authenticates the shards."`
	Credentials       string            `group:"Attached runs" type:"path" help:"Credentials file of a control node, for injecting faults."`
	MetricsPortOffset int               `group:"Attached runs" default:"1" help:"A node's metrics port minus its RPC port."`
	External          map[string]string `group:"Attached runs" placeholder:"ENTRY=MACHINE[@START[/END]]" help:"Machine of an external timeline entry, and optionally its actual RFC 3339 times."`
	SaveObservations  bool              `group:"Attached runs" help:"Also save what the other shards observed, which --load-run needs to change an external fault. It is the default when one missed its time."`
	StartAt           time.Time         `group:"Attached runs" help:"RFC 3339 start of the timeline. Default: as soon as every camera is recorded."`
	KeepCameras       bool              `group:"Attached runs" help:"Leave the cameras admitted at the end."`
	ShardCount        int               `group:"Attached runs" default:"1" help:"Number of checker shards."`
	ConsoleShardCount int               `group:"Attached runs" help:"Number of shards, the last ones, that run all alert consumers and playbacks and verify no camera. Default: every shard does both."`
	ShardIndex        int               `group:"Attached runs" help:"Index of this shard. Shard 0 is the coordinator."`
	Coordinator       string            `group:"Attached runs" placeholder:"HOST:PORT" help:"Address on which shard 0 listens and to which the other shards connect."`
	LinkAddress       string            `group:"Attached runs" placeholder:"HOST:PORT" help:"With cells, where the hub reaches this shard: the first of a port for each gateway of its cells, or for the webhook."`

	// Executable is the faircam program that runs the nodes. The default is this process's.
	Executable string `kong:"-"`
	// Output receives the summary and the log. The defaults are standard output and standard error.
	Output io.Writer `kong:"-"`

	logger *slog.Logger
	// network is nil unless needsNetwork is true.
	network *emulation.Network
}

// Run performs the scenario. It fails unless the run is valid and every promise held.
func (c *Command) Run(ctx context.Context) error {
	level := slog.LevelInfo
	if c.Verbose {
		level = slog.LevelDebug
	}
	c.logger = slog.New(slog.NewTextHandler(cmp.Or[io.Writer](c.Output, os.Stderr), &slog.HandlerOptions{Level: level}))
	if err := c.validateFlags(); err != nil {
		return err
	}
	plan, err := c.loadPlan()
	if err != nil {
		return err
	}
	if c.ShardIndex > 0 && plan.Hub == nil {
		return c.reportFailure(ctx, plan, c.runRemoteShard(ctx, plan))
	} else if c.ShardIndex > 0 {
		return c.reportFailure(ctx, plan, c.runCoordinator(ctx, plan))
	}
	if c.LoadRun != "" {
		return c.judgeSavedRun(plan)
	}
	if c.needsNetwork(plan) {
		if err := emulation.Isolate(); err != nil {
			return err
		}
		if c.network, err = emulation.NewNetwork(c.CongestionControl); err != nil {
			return err
		}
	}
	return c.runCoordinator(ctx, plan)
}

func (c *Command) judgeSavedRun(plan *scenario.Plan) error {
	record, err := loadRunRecord(c.LoadRun)
	if err != nil {
		return err
	}
	external, err := c.parseExternalFaults(plan)
	if err != nil {
		return err
	}
	if err := record.applyLaterFaults(external); err != nil {
		return err
	}
	return c.publishReport(plan, record)
}

func (c *Command) isAttached() bool { return len(c.Attach) > 0 || c.ClusterFile != "" }

func (c *Command) validateFlags() error {
	switch {
	case c.ShardCount < 1 || c.ShardCount > maxShardCount:
		return fmt.Errorf("--shard-count is %d: use 1 to %d", c.ShardCount, maxShardCount)
	case c.ShardIndex < 0 || c.ShardIndex >= c.ShardCount:
		return fmt.Errorf("--shard-index is %d: use 0 to %d, or raise --shard-count", c.ShardIndex, c.ShardCount-1)
	case c.ConsoleShardCount < 0 || c.ConsoleShardCount >= c.ShardCount:
		return fmt.Errorf("--console-shard-count is %d: use 0 to %d, or raise --shard-count", c.ConsoleShardCount,
			c.ShardCount-1)
	case c.ShardCount > 1 && (c.Coordinator == "" || c.SimulatorToken == "" || !c.isAttached()):
		return fmt.Errorf("--shard-count is %d: also set --attach, --coordinator and --simulator-token", c.ShardCount)
	case len(c.Attach) > 0 && c.Token == "":
		return errors.New("--attach needs the cluster's admin token: set FAIRCAM_TOKEN")
	}
	return errors.Join(checkWritable("--report", c.Report), checkWritable("--plot", c.Plot),
		checkWritable("--save-run", c.SaveRun))
}

func (c *Command) loadPlan() (*scenario.Plan, error) {
	s, err := scenario.ReadFile(c.Scenario)
	if err != nil {
		return nil, err
	}
	s.Cameras.Count = *cmp.Or(c.Cameras, &s.Cameras.Count)
	s.Cells.Count = *cmp.Or(c.Cells, &s.Cells.Count)
	s.Seed = *cmp.Or(c.Seed, &s.Seed)
	s.Chaos.Count = *cmp.Or(c.ChaosCount, &s.Chaos.Count)
	plan, err := scenario.Expand(s)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", c.Scenario, err)
	}
	return plan, nil
}
