package monitor

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// maxFailoverDuration covers the loss of a capture machine together with the control leader.
const maxFailoverDuration = 6 * time.Second

type problemKey struct {
	cell, kind, node string
}

func getProblemKey(problem api.Health) problemKey {
	return problemKey{problem.Cell, problem.Kind, problem.Node}
}

// noticeKinds describe how the cluster is built, not something that has failed.
var noticeKinds = []string{
	"no_slack", "no_disk_isolation", "no_control_redundancy", "event_group_in_one_domain",
	"failure_domain_critical", "failure_domain_unnamed", "downtime_unconfirmed", "standby_without_video", kindMotionDetector,
}

// criticalKinds need an operator at once.
var criticalKinds = []string{"video_lost"}

// listProblems returns the leader's warnings and those that follow from the nodes' reports, with
// one problem for each kind and node.
func listProblems(warnings []controlclient.Warning, status api.Status) []api.Health {
	problems, indexes := []api.Health{}, map[problemKey]int{}
	addProblem := func(kind, node, message string) {
		problem := findOrAppend(&problems, indexes, problemKey{kind: kind, node: node}, api.Health{
			Time: status.Time, Kind: kind, Node: node, Notice: slices.Contains(noticeKinds, kind),
			Critical: slices.Contains(criticalKinds, kind),
		})
		problem.Message = strings.TrimPrefix(problem.Message+"; "+message, "; ")
	}
	for _, warning := range warnings {
		addProblem(warning.Code, warning.Node, warning.Message)
	}
	for _, node := range status.Nodes {
		if node.Detect != nil && node.Detect.Slow {
			addProblem("slow_detector", node.Name,
				fmt.Sprintf("frames avoid %s because it is slow, hung or failing: check or restart it",
					node.Name))
		}
	}
	// Detect nodes without any capacity are not overloaded: they fail, hang or are down, which other problems say.
	hasCapacity := slices.ContainsFunc(status.Nodes, func(node api.Node) bool { return node.Detect != nil && node.Detect.CapacityFPS > 0 })
	if status.SamplingFPS < cluster.MaxSamplingFPS && hasCapacity {
		addProblem(kindDetectionOverload, "",
			fmt.Sprintf("cameras of normal priority are sampled at %.1f fps: add detect nodes", status.SamplingFPS))
	}
	return problems
}

// replaceCellProblems makes current the problems of cells in status. They are known without a leader.
func replaceCellProblems(status *api.Status, current []api.Health) {
	for index := range current {
		current[index].Time = status.Time
	}
	own := slices.DeleteFunc(status.Problems, func(problem api.Health) bool { return problem.Cell != "" })
	status.Problems = mergeProblems(own, current)
	status.Healthy = status.Healthy && !slices.ContainsFunc(current, func(problem api.Health) bool { return !problem.Notice })
}

// mergeProblems returns a new list with the first problem of each kind and node.
func mergeProblems(first, second []api.Health) []api.Health {
	merged, indexes := []api.Health{}, map[problemKey]int{}
	for _, problem := range slices.Concat(first, second) {
		findOrAppend(&merged, indexes, getProblemKey(problem), problem)
	}
	return merged
}

// reconcileProblems returns the problems that began or ended. It gives each problem in current that
// continues the time at which it began.
func reconcileProblems(previous, current []api.Health, now time.Time) []api.Health {
	startTimes := map[problemKey]time.Time{}
	for _, problem := range previous {
		startTimes[getProblemKey(problem)] = problem.Time
	}
	var changes []api.Health
	for index, problem := range current {
		key := getProblemKey(problem)
		if startTime, continues := startTimes[key]; continues {
			current[index].Time = startTime
		} else {
			changes = append(changes, problem)
		}
		delete(startTimes, key)
	}
	for _, problem := range previous {
		if _, ended := startTimes[getProblemKey(problem)]; ended {
			problem.Time, problem.Healthy, problem.Message = now, true, "ended: "+problem.Message
			changes = append(changes, problem)
		}
	}
	return changes
}
