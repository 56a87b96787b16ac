package gateway

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOneClientCannotTakeEverySlot(t *testing.T) {
	limit := newSlotLimit(nil, "video", 100)
	var counts []int
	for index := range 6 {
		count := 0
		for limit.acquireSlot(clientKey{principal: fmt.Sprint(index)}) {
			count++
		}
		counts = append(counts, count)
	}
	require.Equal(t, []int{75, 8, 8, 8, 1, 0}, counts)
	limit.releaseSlot(clientKey{principal: "0"})
	require.True(t, limit.acquireSlot(clientKey{principal: "5"}))
}
