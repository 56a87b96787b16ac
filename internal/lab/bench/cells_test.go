package bench

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/lab/scenario"
	"github.com/faircam/faircam/internal/role/gateway/federation/cell"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func TestWholeBacklogIsPublishedWhileAnotherStepStopsAGateway(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		publishedCounts := map[string]int{}
		steps := newTimeline(&coordinator{
			Command: &Command{}, plan: &scenario.Plan{}, schedule: schedule{start: time.Now()},
			cluster: &testCluster{
				nodes: []*launcher.Node{{Name: "stopped", Role: cluster.RoleGateway}, {Name: "other", Role: cluster.RoleGateway}},
				injectFault: func(_ context.Context, target *launcher.Node, _ string, parameters any) error {
					publishedCounts[target.Name] += parameters.(cell.OldAlerts).Count
					return nil
				},
			},
		}, nil)
		time.AfterFunc(4950*time.Millisecond, func() {
			_, _ = steps.selectNodes(t.Context(), scenario.Step{Entry: scenario.Entry{
				Fault: scenario.PowerLoss, Nodes: scenario.NodeSelector{Name: "stopped", Select: scenario.SelectAll},
			}})
		})
		require.NoError(t, steps.storeOldAlerts(t.Context(), scenario.Step{Entry: scenario.Entry{Count: 5000, Duration: 20 * time.Second}}))
		require.Equal(t, map[string]int{"stopped": 1250, "other": 3750}, publishedCounts)
	})
}
