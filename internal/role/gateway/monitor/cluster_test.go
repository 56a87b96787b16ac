package monitor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

func TestPollsOfAllGatewaysStayWithinNodeStatusRate(t *testing.T) {
	for nodeCount, gatewayCount := range map[int]int{12: 3, 456: 9, 1806: 27} {
		nodes := make([]cluster.Node, nodeCount)
		for index := range gatewayCount {
			nodes[index].Role = cluster.RoleGateway
		}
		interval := computePollInterval(nodes)
		require.LessOrEqual(t, int(float64(nodeCount*gatewayCount)/interval.Seconds()), maxNodeStatusRate)
		require.Equal(t, nodeCount == 12, interval == pollInterval)
	}
}
