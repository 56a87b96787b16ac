// Package up implements `faircam up`: a whole cluster on one machine, in the foreground.
package up

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/simulation/simulator"
)

const (
	maxDefaultQuota       = 20e9
	minQuotaPerRecordNode = 50e6
)

// Command is the `faircam up` subcommand.
type Command struct {
	DataDir   string              `default:"faircam-data" type:"path" help:"Directory for the cluster's state and recordings."`
	Listen    string              `placeholder:"HOST:PORT" help:"Address of the first gateway. Default: a free loopback port, kept between runs."`
	Counts    launcher.NodeCounts `embed:""`
	Simulate  int                 `placeholder:"N" help:"Add N simulated cameras, with an intrusion somewhere every few seconds."`
	Cell      string              `placeholder:"NAME" xor:"cells" help:"Make the cluster a cell. Its cameras' IDs start with NAME and a dot."`
	Cells     int                 `placeholder:"N" xor:"cells" help:"Make the cluster a hub, and also start and enroll N cells of the same size. Each of them gets the cameras of --simulate."`
	DiskQuota node.ByteSize       `placeholder:"SIZE" help:"Disk space of all clusters, such as 40GB. Default: a quarter of the free space, at most 20GB."`
	Model     ModelFlags          `embed:""`
}

// Run runs the cluster until ctx ends.
func (c *Command) Run(ctx context.Context) error {
	if err := c.Counts.Validate(); err != nil {
		return err
	}
	if c.Cells < 0 || c.Cells > maxCellCount {
		return fmt.Errorf("--cells is %d: use 0 to %d", c.Cells, maxCellCount)
	}
	if limit := simulator.MaxCameraCount / max(c.Cells, 1); c.Simulate < 0 || c.Simulate > limit {
		return fmt.Errorf("--simulate is %d: use 0 to %d", c.Simulate, limit)
	}
	quota, err := c.chooseQuota()
	if err != nil {
		return err
	}
	quota /= node.ByteSize(c.Cells + 1)
	specs := c.Counts.BuildSpecs()
	c.Model.AddToNodes(specs)
	fmt.Printf("Starting %d nodes in %s\n", len(specs)*(c.Cells+1), c.DataDir)
	options := launcher.Options{DataDir: c.DataDir, CellName: c.Cell, Nodes: specs, Listen: c.Listen, DiskQuota: int64(quota)}
	cluster, err := launcher.Start(ctx, options)
	if err != nil {
		return ignoreAfterSignal(ctx, err)
	}
	var cameras *simulator.Simulator
	defer func() {
		if stopClusters(cluster); cameras != nil {
			cameras.Close() // after the clusters have stopped, so that no gap blames the cameras
		}
	}()
	if err := startCells(ctx, cluster, options, c.Cells); err != nil {
		return ignoreAfterSignal(ctx, err)
	}
	if c.Simulate > 0 {
		if cameras, err = startSimulation(ctx, cluster, c.Simulate); err != nil {
			return ignoreAfterSignal(ctx, err)
		}
	}
	if err := cluster.WriteDescription(); err != nil {
		return err
	}
	printSummary(cluster, c.DataDir, quota, c.Simulate)
	printActivity(ctx, cluster)
	fmt.Println("Stopping")
	return nil
}

func ignoreAfterSignal(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// chooseQuota returns --disk-quota, or else the quota of the last run, so that omitting the flag
// deletes no video, or else the default.
func (c *Command) chooseQuota() (node.ByteSize, error) {
	if err := os.MkdirAll(c.DataDir, 0o700); err != nil {
		return 0, fmt.Errorf("--data-dir: %w", err)
	}
	quota, path := c.DiskQuota, filepath.Join(c.DataDir, "disk-quota")
	if previous, _ := os.ReadFile(path); quota == 0 && quota.UnmarshalText(previous) != nil {
		space, err := vfs.OS{}.GetSpace(c.DataDir)
		if err != nil {
			return 0, fmt.Errorf("--data-dir: %w", err)
		}
		quota = min(node.ByteSize(space.AvailableBytes/4), maxDefaultQuota)
	}
	recordCount := c.Counts.GetRecordCount() * (c.Cells + 1)
	if minimum := node.ByteSize(recordCount) * minQuotaPerRecordNode; quota < minimum {
		return 0, fmt.Errorf("--disk-quota is %s: %d record nodes need at least %s", quota, recordCount, minimum)
	}
	text, _ := quota.MarshalText()
	return quota, os.WriteFile(path, text, 0o600)
}
