package bench

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShardsDivideCamerasAndClients(t *testing.T) {
	for consoleShardCount, expected := range map[int]struct{ cameras, clients [][]int }{
		0: {[][]int{{0, 3}, {1}, {2}}, [][]int{{0, 3}, {1}, {2}}},
		1: {[][]int{{0, 2}, {1, 3}, nil}, [][]int{nil, nil, {0, 1, 2, 3}}},
		2: {[][]int{{0, 1, 2, 3}, nil, nil}, [][]int{nil, {0, 2}, {1, 3}}},
	} {
		for index := range 3 {
			command := Command{ShardCount: 3, ShardIndex: index, ConsoleShardCount: consoleShardCount}
			cameras, clients := command.getShares()
			require.Equal(t, expected.cameras[index], cameras.listIndexes(4))
			require.Equal(t, expected.clients[index], clients.listIndexes(4))
		}
	}
}
