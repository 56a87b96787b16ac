package capture

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
)

type decommissioningControl struct{ controlClient }

func (decommissioningControl) GetNode(string) (cluster.Node, bool) {
	return cluster.Node{State: cluster.NodeDecommissioning}, true
}

type backloggedPublisher struct {
	eventPublisher
	hasUnstoredEvents bool
}

func (p backloggedPublisher) HasUnstoredEvents() bool { return p.hasUnstoredEvents }

func TestNodeWithUnstoredEventsIsNotEvacuated(t *testing.T) {
	for _, hasUnstoredEvents := range []bool{true, false} {
		s := &supervisor{services: &services{
			env: &node.Env{}, control: decommissioningControl{},
			publisher: backloggedPublisher{hasUnstoredEvents: hasUnstoredEvents},
		}}
		var report cluster.NodeReport
		s.addEvacuationProgress(&report)
		require.Equal(t, !hasUnstoredEvents, report.Evacuated)
	}
}
