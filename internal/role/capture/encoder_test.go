package capture

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/simulation/workload"
	"github.com/faircam/faircam/internal/videolog/segment"
)

func runQueuedJobs(queue *fairqueue.Queue[func()]) {
	for ticket, found := queue.TryPop(); found; ticket, found = queue.TryPop() {
		ticket.Item()
		queue.Done(ticket, ticket.Cost)
	}
}

func TestEncoderSharesFollowDeclaredBitrates(t *testing.T) {
	const stormCameraCount, segmentCount = 10, 3
	e := newEncoder(2, fairqueue.DRR, &workload.Runner{})
	var encoded []string
	submitSeconds := func(camera string, bytesPerSecond, secondCount int) {
		for range secondCount {
			s := segment.Segment{Header: segment.Header{Camera: camera, Size: uint32(bytesPerSecond)}, Body: bufferpool.Get(1)}
			e.submitSegment(s, float64(bytesPerSecond), func() { encoded = append(encoded, camera) })
		}
	}
	for index := range stormCameraCount {
		submitSeconds(fmt.Sprint("storm-", index), 500_000, 10)
	}
	submitSeconds("panorama", 2_000_000, segmentCount)
	runQueuedJobs(e.encodeQueue)
	for index, round := range slices.Collect(slices.Chunk(encoded, stormCameraCount+1))[:segmentCount] {
		require.Contains(t, round, "panorama", "round %d", index)
	}
}

func TestSegmentsWaitForTheirOwnSessionSetupOnly(t *testing.T) {
	e := newEncoder(2, fairqueue.DRR, &workload.Runner{})
	require.NoError(t, e.scheduleSetup(t.Context(), "returning"))
	var encoded []string
	for _, camera := range []string{"returning", "healthy"} {
		s := segment.Segment{Header: segment.Header{Camera: camera, Size: 1}, Body: bufferpool.Get(1)}
		e.submitSegment(s, 1, func() { encoded = append(encoded, camera) })
	}
	runQueuedJobs(e.encodeQueue)
	require.Equal(t, []string{"healthy"}, encoded)
	runQueuedJobs(e.setupQueue)
	runQueuedJobs(e.encodeQueue)
	require.Equal(t, []string{"healthy", "returning"}, encoded)
}
