package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
)

const (
	nodeActive   = string(cluster.NodeActive)
	nodeDraining = string(cluster.NodeDraining)
	nodeRemoved  = string(cluster.NodeRemoved)

	statusPollInterval = 250 * time.Millisecond
	progressInterval   = 5 * time.Second
)

// NodeTransition is what the commands that change the state of nodes share.
type NodeTransition struct {
	Target  string   `arg:"" help:"A node, or a machine for all its nodes."`
	NoWait  bool     `help:"Return at once."`
	Timeout Duration `placeholder:"DURATION" help:"Fail after this long. The cluster continues regardless. Default: no limit."`
	Options `embed:""`
}

// DrainCommand is `faircam drain`.
type DrainCommand struct{ NodeTransition }

// Run waits until the nodes capture no camera and take no writes.
func (c *DrainCommand) Run(ctx context.Context, s *Session) error {
	selectChanged := func(nodes []api.Node) []api.Node { return omitRemovedRoles(nodes, true) }
	return c.runTransition(ctx, s, selectChanged, s.DrainNode, "drained and can be stopped", func(node api.Node) bool {
		return node.State != nodeActive && node.CameraCount == 0
	})
}

// UndrainCommand is `faircam undrain`.
type UndrainCommand struct{ NodeTransition }

// Run lets the nodes take work again.
func (c *UndrainCommand) Run(ctx context.Context, s *Session) error {
	selectChanged := func(nodes []api.Node) []api.Node { return omitRemovedRoles(nodes, false) }
	return c.runTransition(ctx, s, selectChanged, s.UndrainNode, "active", func(node api.Node) bool { return node.State == nodeActive })
}

// DecommissionCommand is `faircam decommission`.
type DecommissionCommand struct {
	NodeTransition
	Force bool `help:"Proceed although the other nodes need this witness, or lack the capacity for the admitted cameras and may evict unexpired video."`
}

// Run waits until the nodes' data has two copies elsewhere.
func (c *DecommissionCommand) Run(ctx context.Context, s *Session) error {
	const outcome = "removed and can be erased. `faircam revoke machine` invalidates its certificates"
	begin := s.DecommissionNode
	if c.Force {
		begin = s.ForceDecommissionNode
	}
	return c.runTransition(ctx, s, slices.Clone, begin, outcome, func(node api.Node) bool {
		return node.State == nodeRemoved
	})
}

func (t *NodeTransition) runTransition(ctx context.Context, s *Session, selectChanged func([]api.Node) []api.Node,
	begin func(context.Context, string) error, outcome string, isDone func(api.Node) bool) error {
	found, err := findNodes(ctx, s, t.Target)
	if err != nil {
		return err
	}
	nodes := selectChanged(found)
	isOmitted := func(node api.Node) bool {
		return !slices.ContainsFunc(nodes, func(changed api.Node) bool { return changed.Name == node.Name })
	}
	for _, node := range found {
		if isOmitted(node) {
			printNote("%s stays removed. `faircam undrain %s` takes it back.", node.Name, node.Name)
		}
	}
	for index, node := range nodes {
		if err := begin(ctx, node.Name); err != nil {
			return revertRefusedTransition(ctx, s, nodes[:index], err)
		}
	}
	if t.NoWait {
		outcome, isDone = "changing its state; see `faircam status`", func(api.Node) bool { return true }
	}
	found, err = t.waitForNodes(ctx, s, func(node api.Node) bool { return isOmitted(node) || isDone(node) })
	if err != nil {
		return err
	}
	isRemovedWhileDown := func(role cluster.Role) bool {
		return slices.ContainsFunc(found, func(node api.Node) bool {
			return !isOmitted(node) && node.State == nodeRemoved && node.Role == string(role) && !node.Alive
		})
	}
	const advice = ": if the machine still works, start it, undrain it and repeat this command before you erase it"
	if isRemovedWhileDown(cluster.RoleCapture) {
		outcome = "removed. Its capture node is down, and its spool may have the only copy of some video" + advice
	} else if isRemovedWhileDown(cluster.RoleGateway) {
		outcome = "removed. Its gateway is down, and may have the only copy of its last audit entries" + advice
	}
	return s.printResult(found, "%s is %s.", t.Target, outcome)
}

// revertRefusedTransition returns cause, the error at one node of a machine. If that is a refusal, the nodes that were
// active or draining before the command first get that state again. changed has their earlier states.
func revertRefusedTransition(ctx context.Context, s *Session, changed []api.Node, cause error) error {
	problem, isProblem := errors.AsType[*api.Problem](cause)
	isRefusal := isProblem && problem.Status == http.StatusConflict
	var remainingNames []string
	for _, node := range changed {
		if node.State != nodeActive && node.State != nodeDraining {
			continue
		}
		if !isRefusal || s.UndrainNode(ctx, node.Name) != nil || node.State == nodeDraining && s.DrainNode(ctx, node.Name) != nil {
			remainingNames = append(remainingNames, node.Name)
		}
	}
	if len(remainingNames) > 0 {
		return fmt.Errorf("%w; the nodes %v were changed, which `faircam undrain NODE` reverts for each", cause, remainingNames)
	}
	return cause
}

// omitRemovedRoles returns a machine's nodes without the removed ones, if the machine is in use without them. Otherwise an
// undrain reverts the machine's decommission, which can have stopped at any node.
func omitRemovedRoles(nodes []api.Node, isDrain bool) []api.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node api.Node) bool {
		return node.State == nodeRemoved && slices.ContainsFunc(nodes, func(other api.Node) bool {
			return other.State == nodeDraining || other.State == nodeActive && (isDrain || other.Alive && !node.Alive)
		})
	})
}

// findNodes returns the nodes that target names, of which there is at least one.
func findNodes(ctx context.Context, s *Session, target string) ([]api.Node, error) {
	status, err := s.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	nodes := selectNodes(status, target)
	if len(nodes) == 0 {
		return nil, fmt.Errorf("%q is no node and no machine: use a name from `faircam status --nodes`", target)
	}
	return nodes, nil
}

// selectNodes prefers a node's name, because a machine can be named after one of its nodes.
func selectNodes(status api.Status, target string) []api.Node {
	if index := slices.IndexFunc(status.Nodes, func(node api.Node) bool { return node.Name == target }); index >= 0 {
		return []api.Node{status.Nodes[index]}
	}
	return slices.DeleteFunc(slices.Clone(status.Nodes), func(node api.Node) bool { return node.Machine != target })
}

func (t *NodeTransition) waitForNodes(ctx context.Context, s *Session, isDone func(api.Node) bool) ([]api.Node, error) {
	startTime, progressThrottle := time.Now(), rate.Sometimes{Interval: progressInterval}
	for ; ; time.Sleep(statusPollInterval) {
		status, err := s.GetStatus(ctx)
		if err != nil {
			return nil, fmt.Errorf("%w; the cluster continues, so repeat the command to keep waiting", err)
		}
		pending := slices.DeleteFunc(selectNodes(status, t.Target), isDone)
		progress := "a control leader" // without one, the camera counts are unknown
		if len(pending) > 0 {
			progress = describeTransition(pending[0], status)
		} else if status.ControlLeader != "" {
			return selectNodes(status, t.Target), nil
		}
		if t.Timeout.Duration > 0 && time.Since(startTime) > t.Timeout.Duration {
			return nil, fmt.Errorf("--timeout %s has passed while waiting for %s", t.Timeout, progress)
		}
		progressThrottle.Do(func() { printNote("Waiting for %s", progress) })
	}
}

func describeTransition(node api.Node, status api.Status) string {
	text := fmt.Sprintf("%s: %d cameras left", node.Name, node.CameraCount)
	if node.Role == string(cluster.RoleRecord) && node.CameraCount > 0 && countOtherRecordMachines(status, node.Machine) < 2 {
		text += "; their two copies need two other active record machines: add or start one, or stop this one without a " +
			"drain, and capture nodes spool until it returns"
	}
	switch progress := node.Decommission; {
	case progress == nil || node.Role == string(cluster.RoleControl) || node.Role == string(cluster.RoleDetect):
	case !node.Alive && !progress.DeclaredDead:
		text += "; it has gone down: start it, or repeat this command to give up its disks"
	case progress.RemainingBytes > 0:
		text += fmt.Sprintf(", %s to copy", formatBytes(progress.RemainingBytes))
	case len(progress.WaitingFor) > 0 && node.Role == string(cluster.RoleGateway):
		text += "; it has yet to confirm that the record nodes have stored its events"
	case len(progress.WaitingFor) > 0:
		text += ", not confirmed by " + strings.Join(progress.WaitingFor, ", ")
		if index := slices.IndexFunc(status.Problems, func(problem api.Health) bool {
			return problem.Kind == "event_group_unavailable"
		}); index >= 0 {
			text += "; " + status.Problems[index].Message
		}
	}
	return text + "; repair: " + describeRepair(status.Storage.Repair)
}

// countOtherRecordMachines returns the number of machines other than machine with a record node that takes writes.
func countOtherRecordMachines(status api.Status, machine string) int {
	machines := map[string]bool{}
	for _, node := range status.Nodes {
		if node.Role == string(cluster.RoleRecord) && !node.Witness && node.State == nodeActive && node.Alive &&
			node.Machine != machine {
			machines[node.Machine] = true
		}
	}
	return len(machines)
}
