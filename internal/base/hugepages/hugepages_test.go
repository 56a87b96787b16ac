package hugepages

import (
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func TestCollapseFollowsGrowthButNoBurst(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		newFaults := []int64{0, 0, 0, 100, 100, 100, 0, 50_000, 10, 50_000, 10, 0, 0, 0, 0, 0, 0, 300, 0, 300}
		results := []error{nil, syscall.EAGAIN, nil, syscall.ENOMEM, errors.ErrUnsupported}
		var total int64
		var collapsedAt []int
		index := -1
		runCollapses(t.Context(), func() int64 {
			index++
			total += newFaults[index]
			return total
		}, func() error {
			collapsedAt = append(collapsedAt, index)
			return results[len(collapsedAt)-1]
		})
		require.Equal(t, []int{5, 14, 15, 17, 19}, collapsedAt)
	})
}
