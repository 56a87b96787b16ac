// Package launcher runs a whole cluster on one machine, in one process for each node or converged machine.
package launcher

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
)

// NodeSpec declares one node.
type NodeSpec struct {
	Name          string
	Role          cluster.Role
	Machine       string   // default: Name
	FailureDomain string   // default: none
	Args          []string // more flags of `faircam node`
	Environment   []string // more KEY=value pairs
	// Host replaces 127.0.0.1 in the node's addresses. It belongs to the network namespace that
	// CommandPrefix enters.
	Host          string
	CommandPrefix []string
	// HostName is the capture node in whose process this node runs, with its Environment and CommandPrefix, or "".
	// Each of Args must then be --FLAG or --FLAG=VALUE.
	HostName string
}

// Options configures Start.
type Options struct {
	Executable string // default: this program
	DataDir    string
	Nodes      []NodeSpec
	// CellName makes the cluster a cell.
	CellName string
	// Listen is the first gateway's API address. The default is a free loopback port.
	Listen string
	// DiskQuota bounds the recordings and spools of all nodes together, in bytes. The default is 2 GB.
	DiskQuota int64
	Retention time.Duration // zero keeps whatever the quota holds
	Scheduler fairqueue.Policy
	CostScale float64
	// EnableFaultInjection also enables profiling.
	EnableFaultInjection bool
}

// NodeCounts is the number of nodes of each role.
type NodeCounts struct {
	Control int `default:"3" help:"Number of control nodes."`
	Capture int `default:"2" help:"Number of capture nodes."`
	Record  int `default:"4" help:"Number of record nodes."`
	Detect  int `default:"2" help:"Number of detect nodes."`
	Gateway int `default:"1" help:"Number of gateways."`
	// Machines replaces Capture, Record and Detect unless it is zero.
	Machines          MachineCount `placeholder:"N" help:"Run N converged machines, each with a capture, a record and a detect node, instead of a machine for each of those nodes."`
	SeparateProcesses bool         `help:"Give each node of a converged machine its own process, so that they stop and fail separately. That costs more CPU."`
	Racks             int          `help:"Spread each role's nodes over this many failure domains, named rack-0, rack-1 and so on."`
	Witness           bool         `help:"With --racks 2, put the last control node and a record node without video on a machine in a third failure domain."`
}

// WitnessName names the machine, the failure domain and the record node of NodeCounts.Witness.
const WitnessName = "witness"

// MachineCount is the value of --machines.
type MachineCount int

// AfterApply is a kong hook that rejects the flags that --machines replaces.
func (m MachineCount) AfterApply(parsed *kong.Context) error {
	for _, element := range parsed.Path {
		if element.Flag != nil && m != 0 && isConvergedRole(cluster.Role(element.Flag.Name)) {
			return fmt.Errorf("--machines %d sets the number of %s nodes: omit --%[2]s", m, element.Flag.Name)
		}
	}
	return nil
}

func isConvergedRole(role cluster.Role) bool {
	return role == cluster.RoleCapture || role == cluster.RoleRecord || role == cluster.RoleDetect
}

// GetRecordCount returns the number of record nodes.
func (c NodeCounts) GetRecordCount() int { return cmp.Or(int(c.Machines), c.Record) }

// MaxNodesPerRole is the largest count that NodeCounts.Validate accepts.
const MaxNodesPerRole = 500

type roleCount struct {
	role           cluster.Role
	count, minimum int
}

func (c NodeCounts) listRoles() []roleCount {
	if c.Machines != 0 {
		c.Capture, c.Record, c.Detect = int(c.Machines), int(c.Machines), int(c.Machines)
	}
	return []roleCount{
		{cluster.RoleControl, c.Control, 1}, {cluster.RoleCapture, c.Capture, 1}, {cluster.RoleRecord, c.Record, 2},
		{cluster.RoleDetect, c.Detect, 0}, {cluster.RoleGateway, c.Gateway, 1},
	}
}

// Validate checks that the counts make a working cluster.
func (c NodeCounts) Validate() error {
	if c.Racks < 0 || c.Racks > MaxNodesPerRole {
		return fmt.Errorf("--racks is %d: use 0 to %d", c.Racks, MaxNodesPerRole)
	}
	if c.Witness && (c.Racks != 2 || c.Control < 3 || c.Control%2 == 0) {
		return fmt.Errorf("--witness has --racks %d and --control %d: use --racks 2 and an odd --control of at least 3", c.Racks,
			c.Control)
	}
	if c.Machines != 0 && (c.Machines < 2 || c.Machines > MaxNodesPerRole) {
		return fmt.Errorf("--machines is %d: use 2 to %d, since every segment is stored on two machines", c.Machines,
			MaxNodesPerRole)
	}
	for _, entry := range c.listRoles() {
		if entry.count < entry.minimum || entry.count > MaxNodesPerRole {
			return fmt.Errorf("--%s is %d: use %d to %d", entry.role, entry.count, entry.minimum, MaxNodesPerRole)
		}
	}
	return nil
}

// BuildSpecs returns nodes named ROLE-INDEX, each on a machine of its own or on the converged machine-INDEX.
func (c NodeCounts) BuildSpecs() []NodeSpec {
	var specs []NodeSpec
	for _, entry := range c.listRoles() {
		for index := range entry.count {
			spec := NodeSpec{Name: fmt.Sprintf("%s-%d", entry.role, index), Role: entry.role}
			if c.Machines != 0 && isConvergedRole(entry.role) {
				spec.Machine = fmt.Sprint("machine-", index)
			}
			if c.Racks > 0 {
				spec.FailureDomain = fmt.Sprint("rack-", index%c.Racks)
			}
			if c.Witness && entry.role == cluster.RoleControl && index == entry.count-1 {
				spec.Machine, spec.FailureDomain = WitnessName, WitnessName
			}
			specs = append(specs, spec)
		}
	}
	if c.Witness {
		specs = append(specs, NodeSpec{
			Name: WitnessName, Role: cluster.RoleRecord, Machine: WitnessName, FailureDomain: WitnessName, Args: []string{"--witness"},
		})
	}
	if !c.SeparateProcesses {
		ShareProcesses(specs)
	}
	return specs
}

// ShareProcesses moves the record and detect nodes of each machine that has a capture node into its process.
func ShareProcesses(specs []NodeSpec) {
	for _, host := range specs {
		for index, spec := range specs {
			if host.Role == cluster.RoleCapture && host.Machine != "" && spec.Machine == host.Machine &&
				slices.Contains(node.HostedRoles, spec.Role) {
				specs[index].HostName = host.Name
			}
		}
	}
}
