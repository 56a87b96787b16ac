// Package plan is `faircam plan`, which sizes a cluster with admission's own limits and the measured cost of analysis. It contacts no cluster.
package plan

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/cluster/node"
	"github.com/faircam/faircam/internal/role/control/placement"
	"github.com/faircam/faircam/internal/role/record/volume"
)

const (
	maxBitrateMbps = 100_000
	maxDiskBytes   = 1e16
	// coresPerSubstream is about what a capture node declares for keyframes of 640x360 pixels.
	coresPerSubstream = 0.012
	// controlMachineCount machines run control and the gateways.
	controlMachineCount = 3
)

// Command is `faircam plan`.
type Command struct {
	Cameras        []int               `required:"" placeholder:"N" help:"Number of cameras. Give several, such as 5700,300, for groups with different retentions or bitrates."`
	Retention      []cluster.Retention `required:"" placeholder:"DURATION" help:"How long video is kept: one value, or one for each group, such as 14d,90d."`
	BitrateMbps    []float64           `default:"4" help:"Average rate of a main stream: one value, or one for each group."`
	Racks          int                 `placeholder:"N" help:"Number of named failure domains. The cluster then has room for the loss of any one."`
	Disks          int                 `default:"12" help:"Disks of a record machine."`
	DiskSize       node.ByteSize       `default:"7.6TB" help:"Size of each disk's file system. 90% of it is the quota."`
	DiskBandwidth  node.ByteSize       `default:"100MB" help:"Video per second that admission may assign to each disk: half of its sustained write rate."`
	NetworkMbps    float64             `default:"10000" help:"Network bandwidth of a machine, in Mbit/s each way."`
	Cores          float64             `default:"8" help:"CPU cores of a machine."`
	CamerasPerCore float64             `default:"18" help:"Cameras that a core records and analyzes with the model, with a quarter of it spare. Measured: 18 at 5 samples/s in typical scenes, and 8.5 in crowded ones."`
	JSON           bool                `help:"Print JSON."`
}

// Result is the output of `faircam plan --json`.
type Result struct {
	// Machines is the total if each machine has all three roles, with those for control and the gateways.
	Machines        int `json:"machines"`
	RecordMachines  int `json:"record_machines"`
	CaptureMachines int `json:"capture_machines"`
	DetectMachines  int `json:"detect_machines"`
	Disks           int `json:"disks"`
	// DiskBytes is the size of all disks, and VideoBytes that of one copy of the unexpired video at the given bitrates.
	DiskBytes  float64      `json:"disk_bytes"`
	VideoBytes float64      `json:"video_bytes"`
	Roles      []RoleResult `json:"roles"`
}

// RoleResult names the resource of admission that decides the number of a role's machines.
type RoleResult struct {
	Role     cluster.Role `json:"role"`
	Machines int          `json:"machines"`
	Resource string       `json:"resource"`
	// ReservedShare is the part of the resource's limit that the cameras reserve.
	ReservedShare float64 `json:"reserved_share"`
}

// Run prints the plan.
func (c *Command) Run() error {
	result, err := c.computeResult()
	if err != nil {
		return err
	}
	if c.JSON {
		encoder := json.NewEncoder(os.Stdout)
		encoder.SetIndent("", "  ")
		return encoder.Encode(result)
	}
	return c.printResult(os.Stdout, result)
}

func (c *Command) computeResult() (result Result, err error) {
	if err := c.checkFlags(); err != nil {
		return result, err
	}
	var demand placement.Demand
	for group, cameraCount := range c.Cameras {
		spec := cluster.CameraSpec{
			SubURL: "rtsp://camera/sub", Detector: cluster.DetectorInference, BitrateMbps: c.BitrateMbps[group%len(c.BitrateMbps)],
			Retention: time.Duration(c.Retention[group%len(c.Retention)]),
		}
		capture := cluster.Node{Role: cluster.RoleCapture, Capacity: c.listMachineTypes()[1].Capacity}
		if resource := placement.NewLoad().FindExhaustedResource(capture, &spec); resource != "" {
			return result, fmt.Errorf("one camera of %g Mbit/s exceeds the %s of a capture machine: raise --network-mbps or "+
				"--cores", spec.BitrateMbps, resource)
		}
		demand = demand.Add(placement.GetTotalDemand(&spec), int64(cameraCount))
		result.VideoBytes += float64(cameraCount) * spec.BitrateMbps * 1e6 / 8 * spec.Retention.Seconds()
	}
	counts := map[cluster.Role]*int{
		cluster.RoleRecord: &result.RecordMachines, cluster.RoleCapture: &result.CaptureMachines,
		cluster.RoleDetect: &result.DetectMachines,
	}
	for _, machine := range c.listMachineTypes() {
		count, tightest, found := machine.CountMachines(demand, 0, controlclient.MaxNodeCount)
		if !found {
			return result, fmt.Errorf("%s needs more than %d %s machines, which is the limit of a cluster: use larger "+
				"machines or several clusters", tightest.Name, controlclient.MaxNodeCount, machine.Role)
		}
		*counts[machine.Role] = count
		result.Roles = append(result.Roles, RoleResult{machine.Role, count, tightest.Name, tightest.GetUsage(demand) / tightest.Amount})
	}
	result.Machines = max(result.RecordMachines, result.CaptureMachines, result.DetectMachines) + controlMachineCount
	result.Disks = result.RecordMachines * c.Disks
	result.DiskBytes = float64(result.Disks) * float64(c.DiskSize)
	return result, nil
}

func (c *Command) listMachineTypes() []placement.MachineType {
	networkBytesPerSecond := c.NetworkMbps * 1e6 / 8
	return []placement.MachineType{
		{Role: cluster.RoleRecord, DomainCount: c.Racks, Capacity: cluster.Capacity{
			NetworkBytesPerSecond: networkBytesPerSecond, DiskBytesPerSecond: float64(c.Disks) * float64(c.DiskBandwidth),
			DiskBytes: int64(c.Disks) * volume.ComputeDefaultCapacity(int64(c.DiskSize)),
		}},
		{Role: cluster.RoleCapture, DomainCount: c.Racks, Capacity: cluster.Capacity{
			NetworkBytesPerSecond: networkBytesPerSecond, Cores: c.Cores, CoresPerSubstream: coresPerSubstream,
		}},
		{Role: cluster.RoleDetect, DomainCount: c.Racks, Capacity: cluster.Capacity{
			FramesPerSecond: c.Cores * c.CamerasPerCore / placement.UsableDetectionShare,
		}},
	}
}

func (c *Command) checkFlags() error {
	type bounded struct {
		flag                    string
		value, minimum, maximum float64
	}
	cameraCount, values := 0, []bounded{
		{"--racks", float64(c.Racks), 0, controlclient.MaxNodeCount}, {"--disks", float64(c.Disks), 1, volume.MaxDiskCount},
		{"--disk-size", float64(c.DiskSize), 2 * volume.MinDiskQuota, maxDiskBytes},
		{"--disk-bandwidth", float64(c.DiskBandwidth), 1e3, 1e12}, {"--network-mbps", c.NetworkMbps, 1, 1e7},
		{"--cores", c.Cores, 0.1, 1e4}, {"--cameras-per-core", c.CamerasPerCore, 0.1, 1e3},
	}
	for _, count := range c.Cameras {
		cameraCount, values = cameraCount+count, append(values, bounded{"--cameras", float64(count), 1, controlclient.MaxCameraCount})
	}
	for _, bitrate := range c.BitrateMbps {
		values = append(values, bounded{"--bitrate-mbps", bitrate, 0.001, maxBitrateMbps})
	}
	for _, next := range append(values, bounded{"the sum of --cameras", float64(cameraCount), 1, controlclient.MaxCameraCount}) {
		if isValid := next.minimum <= next.value && next.value <= next.maximum; !isValid {
			return fmt.Errorf("%s is %s: use %s to %s", next.flag, humanize.Ftoa(next.value), humanize.Ftoa(next.minimum),
				humanize.Ftoa(next.maximum))
		}
	}
	for flag, count := range map[string]int{"--retention": len(c.Retention), "--bitrate-mbps": len(c.BitrateMbps)} {
		if count != 1 && count != len(c.Cameras) {
			return fmt.Errorf("%s has %d values and --cameras has %d: give one value, or one for each group of cameras", flag,
				count, len(c.Cameras))
		}
	}
	if len(c.Cameras) > 1 && len(c.Retention) == 1 && len(c.BitrateMbps) == 1 {
		return fmt.Errorf("--cameras has %d groups with one retention and bitrate: write a number without a thousands "+
			"separator, or give --retention or --bitrate-mbps a value for each group", len(c.Cameras))
	}
	if slices.Contains(c.Retention, 0) {
		return fmt.Errorf("--retention 0 keeps whatever the disks hold, which needs no plan: give a duration such as 14d")
	}
	if count := len(slices.Compact(slices.Sorted(slices.Values(c.Retention)))); count > cluster.MaxOwnRetentionCount+1 {
		return fmt.Errorf("--retention has %d distinct values: a cluster takes its own and %d more", count,
			cluster.MaxOwnRetentionCount)
	}
	return nil
}

func (c *Command) printResult(output io.Writer, result Result) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ROLE\tMACHINES\tTIGHTEST_RESOURCE\tRESERVED")
	for _, role := range result.Roles {
		fmt.Fprintf(table, "%s\t%d\t%s\t%.0f%%\n", role.Role, role.Machines, role.Resource, 100*role.ReservedShare)
	}
	reserve := "machine"
	if c.Racks > 1 {
		reserve = "rack"
	}
	fmt.Fprintf(table, "\n%d disks of %s, or %s, keep %s of video. Any one %s may stay down.\n"+
		"In all, %d machines: %d of %g cores that capture and detect, of which %d also record, and %d for control and the gateways.\n",
		result.Disks, humanize.Bytes(uint64(c.DiskSize)),
		humanize.SIWithDigits(result.DiskBytes, 2, "B"), humanize.SIWithDigits(result.VideoBytes, 2, "B"), reserve,
		result.Machines, result.Machines-controlMachineCount, c.Cores, result.RecordMachines, controlMachineCount)
	return table.Flush()
}
