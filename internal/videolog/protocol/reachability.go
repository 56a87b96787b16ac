package protocol

import (
	"slices"
	"time"
)

// reachabilityCheck precedes a recovery's first fence. One fence stops the epoch's writer, which may be
// healthy, so a successor in a partial partition must send none unless it can seal and record.
type reachabilityCheck struct {
	startedAt      time.Duration
	reachableNodes []string
	nextQueries    map[string]time.Duration // by node
	pendingQueries map[string]bool          // by node
}

// canComplete reports whether enough of the epoch's members, and a write quorum of the successor's, have answered.
func (r *recovery) canComplete() bool {
	selectReachable := func(nodes []string) []string {
		return slices.DeleteFunc(slices.Clone(nodes), func(node string) bool {
			return !slices.Contains(r.reachableNodes, node)
		})
	}
	return r.hasQuorum(selectReachable(r.epoch.Nodeset)) &&
		(r.successor.Number == 0 || r.successor.HasWriteQuorum(r.reachableNodes))
}

// queryReachability sends a request without side effects to each node that has not answered one yet.
func (r *recovery) queryReachability() {
	runtime := r.sender.runtime
	for _, node := range slices.Concat(ListMembers(runtime, r.epoch), r.successor.Nodeset) {
		if slices.Contains(r.reachableNodes, node) {
			continue
		}
		// ListConnections then reports the node if it stays silent. A node that answers in time costs no further connection.
		if runtime.GetUptime()-r.startedAt >= hedgeDelay {
			r.sender.getConnection(node)
		}
		if r.pendingQueries[node] || runtime.GetUptime() < r.nextQueries[node] {
			continue
		}
		r.pendingQueries[node] = true
		runtime.Call(node, Request{Kind: KindGetFence, Camera: r.camera, Epoch: r.epoch.Number}, func(response Response) {
			r.pendingQueries[node], r.nextQueries[node] = false, runtime.GetUptime()+retryInterval
			if response.Status != StatusUnavailable && r.isRunning() {
				r.reachableNodes = append(r.reachableNodes, node)
				r.fenceMembers()
			}
		})
	}
}
