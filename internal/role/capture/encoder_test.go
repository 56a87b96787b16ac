package capture

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/simulation/workload"
	"github.com/faircam/faircam/internal/videolog/segment"
)

// runQueuedJobs does the work of one slot until it is idle.
func runQueuedJobs(e *encoder) {
	for class, found := e.classes.TryPop(); found; class, found = e.classes.TryPop() {
		e.runJob(class)
	}
}

// workLog records the cost of each job.
type workLog struct {
	workload.Runner
	costs []time.Duration
}

func (l *workLog) Run(_ []byte, cost time.Duration) { l.costs = append(l.costs, cost) }

func TestSetupsAndSegmentsShareOneSlotByTime(t *testing.T) {
	const setupCount, segmentsPerSetup = 20, 10
	work := &workLog{}
	e := newEncoder(1, fairqueue.DRR, work)
	for index := range setupCount {
		require.NoError(t, e.scheduleSetup(t.Context(), fmt.Sprint("returning-", index)))
	}
	for index := range setupCount * segmentsPerSetup {
		header := segment.Header{Camera: fmt.Sprint("healthy-", index), Size: 500_000}
		e.submitSegment(header, 500_000, func() time.Duration { return e.encodeBody(make([]byte, header.Size)) })
	}
	runQueuedJobs(e)
	require.Len(t, work.costs, setupCount*(1+segmentsPerSetup))
	var setupLead time.Duration
	for _, cost := range work.costs {
		if cost == cluster.SessionSetupCost {
			setupLead += cost
		} else {
			setupLead -= cost
		}
		require.LessOrEqual(t, setupLead.Abs(), 2*cluster.SessionSetupCost)
	}
}

func TestEncoderSharesFollowDeclaredBitrates(t *testing.T) {
	const stormCameraCount, segmentCount = 10, 3
	e := newEncoder(2, fairqueue.DRR, &workload.Runner{})
	var encoded []string
	submitSeconds := func(camera string, bytesPerSecond, secondCount int) {
		for range secondCount {
			s := segment.Header{Camera: camera, Size: uint32(bytesPerSecond)}
			e.submitSegment(s, float64(bytesPerSecond), func() time.Duration {
				encoded = append(encoded, camera)
				return 0
			})
		}
	}
	for index := range stormCameraCount {
		submitSeconds(fmt.Sprint("storm-", index), 500_000, 10)
	}
	submitSeconds("panorama", 2_000_000, segmentCount)
	runQueuedJobs(e)
	for index, round := range slices.Collect(slices.Chunk(encoded, stormCameraCount+1))[:segmentCount] {
		require.Contains(t, round, "panorama", "round %d", index)
	}
}

func TestSegmentsWaitForTheirOwnSessionSetupOnly(t *testing.T) {
	e := newEncoder(2, fairqueue.DRR, &workload.Runner{})
	require.NoError(t, e.scheduleSetup(t.Context(), "returning"))
	var encoded []string
	for _, camera := range []string{"returning", "healthy"} {
		s := segment.Header{Camera: camera, Size: 1}
		e.submitSegment(s, 1, func() time.Duration {
			encoded = append(encoded, camera)
			return 0
		})
	}
	setup, _ := e.classes.TryPop()
	runQueuedJobs(e)
	require.Equal(t, []string{"healthy"}, encoded)
	e.runJob(setup)
	runQueuedJobs(e)
	require.Equal(t, []string{"healthy", "returning"}, encoded)
}
