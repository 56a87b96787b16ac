package detect

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func TestBatchFillsUntilTheEarliestDeadlineOfItsFrames(t *testing.T) {
	const arrivalInterval = 40 * time.Millisecond
	for _, test := range []struct {
		fillTimes        []time.Duration
		expectedSize     int
		expectedDuration time.Duration
	}{
		{[]time.Duration{0, 0}, 1, 0},
		{[]time.Duration{100 * time.Millisecond, time.Second, time.Second, time.Second}, 3, 100 * time.Millisecond},
		{[]time.Duration{time.Second, 0, time.Second}, 2, arrivalInterval},
	} {
		clocktest.Run(t, func(t *testing.T) {
			s := &stage{server: &Server{meter: loadMeter{workerCount: 1, timelyBatchSize: 8}}, queue: fairqueue.NewQueue[job](fairqueue.Config{})}
			for index, fillTime := range test.fillTimes {
				defer time.AfterFunc(time.Duration(index)*arrivalInterval, func() {
					s.queue.TryPush(fmt.Sprint(index), job{fillDeadline: time.Now().Add(fillTime)}, 1)
				}).Stop()
			}
			start := time.Now()
			require.Len(t, s.collectBatch(t.Context(), nil), test.expectedSize)
			require.Equal(t, test.expectedDuration, time.Since(start))
		})
	}
}

func TestStarvedNodeFillsBatchesOnlyForASenderThatIsShortOfCPU(t *testing.T) {
	for fillTime, expectedSize := range map[time.Duration]int{0: 2, time.Millisecond: 5} {
		s := &stage{server: &Server{meter: loadMeter{workerCount: 5}}, queue: fairqueue.NewQueue[job](fairqueue.Config{})}
		now := time.Now()
		s.server.meter.startBatch(now)
		s.server.meter.finishBatch(now, 1, 75*time.Millisecond)
		for index := range 8 {
			s.queue.TryPush(fmt.Sprint(index), job{receivedAt: now, fillDeadline: now.Add(fillTime)}, 1)
		}
		require.Len(t, s.collectBatch(t.Context(), nil), expectedSize)
	}
}
