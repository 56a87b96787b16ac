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
	DiskQuota node.ByteSize       `placeholder:"SIZE" help:"Disk space of the whole cluster, such as 40GB. Default: a quarter of the free space, at most 20GB."`
	Model     ModelFlags          `embed:""`
}

// Run runs the cluster until ctx ends.
func (c *Command) Run(ctx context.Context) error {
	if err := c.Counts.Validate(); err != nil {
		return err
	}
	if c.Simulate < 0 || c.Simulate > simulator.MaxCameraCount {
		return fmt.Errorf("--simulate is %d: use 0 to %d", c.Simulate, simulator.MaxCameraCount)
	}
	quota, err := c.chooseQuota()
	if err != nil {
		return err
	}
	specs := c.Counts.BuildSpecs()
	c.Model.AddToNodes(specs)
	fmt.Printf("Starting %d nodes in %s\n", len(specs), c.DataDir)
	cluster, err := launcher.Start(ctx, launcher.Options{
		DataDir: c.DataDir, Nodes: specs, Listen: c.Listen, DiskQuota: int64(quota),
	})
	if err != nil {
		return ignoreAfterSignal(ctx, err)
	}
	if c.Simulate > 0 {
		cameras, err := startSimulation(ctx, cluster, c.DataDir, c.Simulate)
		if err != nil {
			cluster.Stop()
			return ignoreAfterSignal(ctx, err)
		}
		defer cameras.Close() // after the cluster has stopped, so that no gap blames the cameras
	}
	defer cluster.Stop()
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
	recordCount := c.Counts.GetRecordCount()
	if minimum := node.ByteSize(recordCount) * minQuotaPerRecordNode; quota < minimum {
		return 0, fmt.Errorf("--disk-quota is %s: %d record nodes need at least %s", quota, recordCount, minimum)
	}
	text, _ := quota.MarshalText()
	return quota, os.WriteFile(path, text, 0o600)
}
