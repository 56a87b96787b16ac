package placement

import (
	"fmt"
	"testing"

	"github.com/faircam/faircam/internal/cluster"
)

// BenchmarkSubsetsAtDesignLimit measures what the watchers of 592 converged machines compute after one node changes.
func BenchmarkSubsetsAtDesignLimit(b *testing.B) {
	nodes := map[string]cluster.Node{}
	for index := range 592 {
		for _, role := range []cluster.Role{cluster.RoleCapture, cluster.RoleRecord, cluster.RoleDetect} {
			name := fmt.Sprint(role, "-", index)
			nodes[name] = cluster.Node{Name: name, Role: role, Machine: fmt.Sprint("machine-", index), State: cluster.NodeActive}
		}
	}
	b.ReportAllocs()
	for b.Loop() {
		topology := NewTopology(nodes)
		for _, node := range topology.ListNodes(cluster.RoleCapture) {
			topology.GetRecordSubset(node.Name)
			topology.GetDetectSubset(node.Name)
		}
		for _, node := range topology.ListNodes(cluster.RoleRecord) {
			topology.GetRecordSubset(node.Name)
		}
	}
}
