package capture

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/bufferpool"
	"github.com/faircam/faircam/internal/fairqueue"
	"github.com/faircam/faircam/internal/segment"
	"github.com/faircam/faircam/internal/workload"
)

func TestSegmentsWaitForTheirOwnSessionSetupOnly(t *testing.T) {
	e := newEncoder(2, fairqueue.DRR, &workload.Runner{})
	runQueuedJobs := func(queue *fairqueue.Queue[func()]) {
		for ticket, found := queue.TryPop(); found; ticket, found = queue.TryPop() {
			ticket.Item()
			queue.Done(ticket, ticket.Cost)
		}
	}
	require.NoError(t, e.scheduleSetup(t.Context(), "returning"))
	var encoded []string
	for _, camera := range []string{"returning", "healthy"} {
		s := segment.Segment{Header: segment.Header{Camera: camera, Size: 1}, Body: bufferpool.Get(1)}
		e.submitSegment(s, func() { encoded = append(encoded, camera) })
	}
	runQueuedJobs(e.encodeQueue)
	require.Equal(t, []string{"healthy"}, encoded)
	runQueuedJobs(e.setupQueue)
	runQueuedJobs(e.encodeQueue)
	require.Equal(t, []string{"healthy", "returning"}, encoded)
}
