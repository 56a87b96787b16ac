package bench

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/lab/scenario"
)

func TestShardsDivideClients(t *testing.T) {
	for consoleShardCount, expected := range map[int][][]int{
		0: {{0, 3}, {1}, {2}}, 1: {nil, nil, {0, 1, 2, 3}}, 2: {nil, {0, 2}, {1, 3}},
	} {
		for index := range 3 {
			command := Command{ShardCount: 3, ShardIndex: index, ConsoleShardCount: consoleShardCount}
			require.Equal(t, expected[index], command.getClientShare().listIndexes(4))
		}
	}
}

func TestEachCameraHasOneShardWithFewOwners(t *testing.T) {
	for _, test := range []struct{ cameraCount, ownerCount, shardCount, minOwnerCount, maxOwnerCount int }{
		{4, 2, 3, 1, 2}, {6000, 27, 30, 4, 27}, {24000, 592, 24, minGroupsPerShard, 27},
	} {
		var cameras []scenario.Camera
		var listed []api.Camera
		var expected []int
		for index := range test.cameraCount {
			cameras, expected = append(cameras, scenario.Camera{ID: fmt.Sprint(index)}), append(expected, index)
			listed = append(listed, api.Camera{ID: fmt.Sprint(index), Owner: fmt.Sprint("capture-", index%test.ownerCount)})
		}
		divided := divideCameras(cameras, listed, test.shardCount)
		require.Len(t, divided, test.shardCount)
		require.Equal(t, expected, slices.Sorted(slices.Values(slices.Concat(divided...))))
		for _, indexes := range divided {
			require.InDelta(t, test.cameraCount/test.shardCount, len(indexes), 1)
			owners := map[string]bool{}
			for _, index := range indexes {
				owners[listed[index].Owner] = true
			}
			require.GreaterOrEqual(t, len(owners), test.minOwnerCount)
			require.LessOrEqual(t, len(owners), test.maxOwnerCount)
		}
	}
}
