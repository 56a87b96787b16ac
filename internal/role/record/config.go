package record

import (
	"fmt"
	"path/filepath"
	"time"

	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/role/record/volume"
)

const (
	maxCommitInterval = 200 * time.Millisecond // below the delay after which writers hedge
	minRepairRate     = 1e6
)

// Config holds the flags of the record role.
type Config struct {
	Disk           []string      `type:"path" placeholder:"DIR" help:"Directory for video. Repeat it for each disk. Default: volumes in --data-dir."`
	DiskQuota      node.ByteSize `placeholder:"SIZE" help:"Space for video on all disks together. Default: 90% of each disk's available space."`
	DiskBandwidth  node.ByteSize `placeholder:"SIZE" help:"Video per second that admission may assign to this node's disks. Keep it below 79% of their sustained write rate. Default: 50% of the measured rate."`
	CommitInterval time.Duration `default:"50ms" help:"Time between two fsyncs of a busy disk, rounded down to ticks of 24 ms. A longer one saves CPU and seeks, and adds to recording lag. A lightly loaded node with a fast disk doubles the default."`
	// BufferedIO is off because it costs more CPU per byte and gains nothing on local disks. Turn it on
	// for a file system on which direct I/O is slow. See journal/direct-io.md.
	BufferedIO  bool          `name:"buffered-io" help:"Write video through the page cache instead of with direct I/O."`
	ScrubPeriod time.Duration `default:"336h" help:"Time in which every stored byte is read and verified. 0 disables scrubbing."`
	RepairDelay time.Duration `default:"15s" help:"Time for which a record node must be down before its copies are replaced. A drained node gets at least 4h."`
	RepairRate  node.ByteSize `placeholder:"SIZE" help:"Video per second that this node sends, and receives, to restore second copies. Default: 12% of --network-mbps."`
	Witness     bool          `help:"Store events and no video, as the third vote of a cluster in two rooms."`
}

func (c Config) getDirectories(dataDirectory string) []string {
	if len(c.Disk) == 0 {
		return []string{filepath.Join(dataDirectory, "volumes")}
	}
	return c.Disk
}

func (c Config) validate() error {
	minQuota := node.ByteSize(max(len(c.Disk), 1) * volume.MinDiskQuota)
	switch {
	case len(c.Disk) > volume.MaxDiskCount:
		return fmt.Errorf("--disk is given %d times: give at most %d disks", len(c.Disk), volume.MaxDiskCount)
	case c.DiskQuota != 0 && c.DiskQuota < minQuota:
		return fmt.Errorf("--disk-quota %s is too small: give at least 1MiB per disk, with a unit, such as 40GB", c.DiskQuota)
	case c.CommitInterval < 0 || c.CommitInterval > maxCommitInterval:
		return fmt.Errorf("--commit-interval %s is out of range: give 1ms to %s", c.CommitInterval, maxCommitInterval)
	case c.ScrubPeriod < 0 || c.ScrubPeriod > 0 && c.ScrubPeriod < time.Second:
		return fmt.Errorf("--scrub-period %s is out of range: give at least 1s, or 0 to disable scrubbing", c.ScrubPeriod)
	case c.RepairDelay < 0:
		return fmt.Errorf("--repair-delay %s is negative: give a duration such as 15s", c.RepairDelay)
	case c.RepairRate != 0 && c.RepairRate < minRepairRate:
		return fmt.Errorf("--repair-rate %s is too low: give at least 1MB", c.RepairRate)
	}
	return nil
}
