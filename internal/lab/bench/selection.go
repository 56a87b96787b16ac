package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/lab/scenario"
)

const selectionTimeout = 5 * time.Second

// getSelector returns the step's selector, or the machine that --external gives for it.
func (r *coordinator) getSelector(step scenario.Step) scenario.NodeSelector {
	if machine, _, _ := strings.Cut(r.External[step.Name], "@"); machine != "" {
		return scenario.NodeSelector{Machine: machine, Select: scenario.SelectAll}
	}
	return step.Nodes
}

func (r *coordinator) listCandidates(selector scenario.NodeSelector) []*launcher.Node {
	return slices.DeleteFunc(slices.Clone(r.cluster.nodes), func(member *launcher.Node) bool {
		return member.Role != cmp.Or(selector.Role, member.Role) || member.Name != cmp.Or(selector.Name, member.Name) ||
			member.Machine != cmp.Or(selector.Machine, member.Machine) ||
			member.FailureDomain != cmp.Or(selector.Domain, member.FailureDomain)
	})
}

// selectNodes chooses a step's nodes and marks them as faulty. A random choice prefers nodes without
// another active fault.
func (t *timeline) selectNodes(ctx context.Context, step scenario.Step) ([]*launcher.Node, error) {
	if !step.Fault.TargetsNodes() || step.Consoles {
		return nil, nil
	}
	selector := t.getSelector(step)
	nodes := t.listCandidates(selector)
	scores, err := t.scoreNodes(ctx, selector.Select)
	if err != nil {
		return nil, fmt.Errorf("select the %s: %w", selector.Select, err)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if selector.Select != scenario.SelectAll {
		shuffleNodes(nodes, step.Seed)
		slices.SortStableFunc(nodes, func(a, b *launcher.Node) int {
			return cmp.Or(scores[b.Name]-scores[a.Name], t.activeFaultCounts[a]-t.activeFaultCounts[b])
		})
		nodes = nodes[:min(selector.Count, len(nodes))]
	}
	if chosen := nodes; selector.WholeMachine {
		nodes = slices.DeleteFunc(slices.Clone(t.cluster.nodes), func(member *launcher.Node) bool {
			return !sharesMachine(member, chosen)
		})
	}
	for _, member := range nodes {
		t.activeFaultCounts[member]++
	}
	return nodes, nil
}

// selectHealthiestNode returns the first node of role with the fewest faults, which count from preparationTime before
// their start.
func (t *timeline) selectHealthiestNode(role cluster.Role) *launcher.Node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.MinFunc(t.listCandidates(scenario.NodeSelector{Role: role}), func(a, b *launcher.Node) int {
		return t.activeFaultCounts[a] - t.activeFaultCounts[b]
	})
}

// scoreNodes returns each node's score by name. The highest is chosen.
func (t *timeline) scoreNodes(ctx context.Context, selection string) (map[string]int, error) {
	scores := map[string]int{}
	switch selection {
	case scenario.SelectBusiestDisk:
		counts := t.shard.observer.CountRecentSegments()
		for _, member := range t.cluster.nodes {
			scores[member.Name] = counts[member.Machine]
		}
	case scenario.SelectBusiestWriter:
		status, err := t.cluster.waitForStatus(ctx, selectionTimeout)
		for _, member := range status.Nodes {
			scores[member.Name] = member.CameraCount
		}
		return scores, err
	case scenario.SelectControlLeader:
		return scores, pollUntil(ctx, selectionTimeout, 100*time.Millisecond, func() error {
			status, err := t.cluster.fetchStatus(ctx)
			scores[status.ControlLeader] = 1
			if err == nil && status.ControlLeader == "" {
				return errors.New("the control nodes have no leader")
			}
			return err
		})
	}
	return scores, nil
}

// selectPeers returns the names of the nodes on the other side of a partition.
func (t *timeline) selectPeers(step scenario.Step, isolated []*launcher.Node) []string {
	peers := slices.DeleteFunc(t.listCandidates(scenario.NodeSelector{Role: step.Peers.Role}),
		func(member *launcher.Node) bool {
			return sharesMachine(member, isolated)
		})
	shuffleNodes(peers, step.Seed)
	var names []string
	for _, peer := range peers[:int(math.Ceil(cmp.Or(step.Peers.Share, 1)*float64(len(peers))))] {
		names = append(names, peer.Name)
	}
	return names
}

func shuffleNodes(nodes []*launcher.Node, seed uint64) {
	rand.New(rand.NewPCG(seed, 0)).Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
}

func sharesMachine(member *launcher.Node, others []*launcher.Node) bool {
	return slices.ContainsFunc(others, func(other *launcher.Node) bool { return other.Machine == member.Machine })
}
