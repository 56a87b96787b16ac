package fairqueue

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func TestFullFlowBlocksOnlyItsProducer(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		queue := NewQueue[int](Config{Flow: FlowConfig{MaxCost: 10}})
		require.NoError(t, queue.Push(t.Context(), "full", 1, 50))
		var isPushed atomic.Bool
		go func() { isPushed.Store(queue.Push(t.Context(), "full", 2, 1) == nil) }()
		synctest.Wait()
		require.False(t, isPushed.Load())
		require.NoError(t, queue.Push(t.Context(), "other", 3, 1))

		_, err := queue.Pop(t.Context())
		require.NoError(t, err)
		synctest.Wait()
		require.True(t, isPushed.Load())
	})
}

func TestWorkersReceiveEachFlowInOrder(t *testing.T) {
	const flowCount, itemCount = 20, 500
	queue := NewQueue[[2]int](Config{Flow: FlowConfig{MaxItems: 2, MaxInFlight: 1}})
	ctx, cancel := context.WithCancel(t.Context())
	var pending, workers sync.WaitGroup
	pending.Add(flowCount * itemCount)
	var nextItems [flowCount]int
	for flowIndex := range flowCount {
		workers.Go(func() {
			for item := range itemCount {
				assert.NoError(t, queue.Push(ctx, strconv.Itoa(flowIndex), [2]int{flowIndex, item}, 1))
			}
		})
	}
	for range 4 {
		workers.Go(func() {
			for ticket, err := queue.Pop(ctx); err == nil; ticket, err = queue.Pop(ctx) {
				assert.Equal(t, nextItems[ticket.Item[0]], ticket.Item[1])
				nextItems[ticket.Item[0]]++
				queue.Done(ticket, 1)
				pending.Done()
			}
		})
	}
	pending.Wait()
	cancel()
	workers.Wait()
}
