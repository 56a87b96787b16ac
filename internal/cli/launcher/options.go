// Package launcher runs a whole cluster on one machine, one process per node.
package launcher

import (
	"fmt"
	"time"

	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/cluster"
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
}

// Options configures Start.
type Options struct {
	Executable string // default: this program
	DataDir    string
	Nodes      []NodeSpec
	// Listen is the first gateway's API address. The default is a free loopback port.
	Listen string
	// DiskQuota bounds the recordings and spools of all nodes together, in bytes. The default is 2 GB.
	DiskQuota int64
	Retention time.Duration // zero keeps whatever the quota holds
	Scheduler fairqueue.Policy
	CostScale float64
	// EnableFaultInjection also enables profiling.
	EnableFaultInjection bool
	// DisableRTSP omits --rtsp-listen, which an Executable of the first release rejects.
	DisableRTSP bool
}

// NodeCounts is the number of nodes of each role.
type NodeCounts struct {
	Control int `default:"3" help:"Number of control nodes."`
	Capture int `default:"2" help:"Number of capture nodes."`
	Record  int `default:"4" help:"Number of record nodes."`
	Detect  int `default:"2" help:"Number of detect nodes."`
	Gateway int `default:"1" help:"Number of gateways."`
	Racks   int `help:"Spread each role's nodes over this many failure domains, named rack-0, rack-1 and so on."`
}

// MaxNodesPerRole is the largest count that NodeCounts.Validate accepts.
const MaxNodesPerRole = 500

type roleCount struct {
	role           cluster.Role
	count, minimum int
}

func (c NodeCounts) listRoles() []roleCount {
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
	for _, entry := range c.listRoles() {
		if entry.count < entry.minimum || entry.count > MaxNodesPerRole {
			return fmt.Errorf("--%s is %d: use %d to %d", entry.role, entry.count, entry.minimum, MaxNodesPerRole)
		}
	}
	return nil
}

// BuildSpecs returns nodes named ROLE-INDEX, each on a machine of its own.
func (c NodeCounts) BuildSpecs() []NodeSpec {
	var specs []NodeSpec
	for _, entry := range c.listRoles() {
		for index := range entry.count {
			spec := NodeSpec{Name: fmt.Sprintf("%s-%d", entry.role, index), Role: entry.role}
			if c.Racks > 0 {
				spec.FailureDomain = fmt.Sprint("rack-", index%c.Racks)
			}
			specs = append(specs, spec)
		}
	}
	return specs
}
