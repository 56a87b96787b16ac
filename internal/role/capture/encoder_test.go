package capture

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/fairqueue"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/simulation/workload"
	"github.com/faircam/faircam/internal/testutil/clocktest"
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
				return cluster.ComputeEncodeCost(1)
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

// sleepingWork occupies a slot on the virtual clock for 1.5 times the cost of each job, as on shared cores.
type sleepingWork struct{ workload.Runner }

func (*sleepingWork) Run(_ []byte, cost time.Duration) { time.Sleep(cost * 3 / 2) }

// The node is one of reconnect-storm.yaml.
func TestStormDelaysNeitherReturningNorHealthyCameras(t *testing.T) {
	const (
		slotCount, healthyCount, returningCount = 4, 40, 160
		bytesPerSecond, segmentCount            = 500_000, 8
		stormDuration                           = 2 * time.Second
	)
	clocktest.Run(t, func(t *testing.T) {
		e := newEncoder(slotCount, fairqueue.DRR, &sleepingWork{})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go e.run(ctx)
		body := make([]byte, bytesPerSecond)
		delays := make([]time.Duration, healthyCount+returningCount) // the longest of each camera
		var group sync.WaitGroup
		for index := range delays {
			group.Go(func() {
				camera := fmt.Sprint("camera-", index)
				if index < healthyCount {
					time.Sleep(time.Second * time.Duration(index) / healthyCount)
				} else {
					time.Sleep(stormDuration * time.Duration(index-healthyCount) / returningCount)
					assert.NoError(t, e.scheduleSetup(ctx, camera))
				}
				start := time.Now()
				for second := range segmentCount {
					due := start.Add(time.Duration(second+1) * time.Second)
					time.Sleep(time.Until(due))
					e.encodeAndWait(segment.Header{Camera: camera, Size: bytesPerSecond}, bytesPerSecond, body)
					delays[index] = max(delays[index], time.Since(due))
				}
			})
		}
		group.Wait()
		assert.LessOrEqual(t, slices.Max(delays[:healthyCount]), 4*cluster.SessionSetupCost)
		// Of the 5 s of recording lag, the segment's duration takes 1 s, and replication needs the rest.
		assert.LessOrEqual(t, slices.Max(delays[healthyCount:]), 2*time.Second)
	})
}

// Each segment of the camera that is behind passes twice: it is deferred to the spool, and encoded when it returns.
func TestDeferredSegmentIsChargedOnce(t *testing.T) {
	const segmentCount, size = 40, 500_000
	e := newEncoder(1, fairqueue.DRR, &workLog{})
	encodedCounts := map[string]int{}
	for range segmentCount {
		e.submitSegment(segment.Header{Camera: "behind", Size: size}, size, func() time.Duration { return 0 })
		for _, camera := range []string{"behind", "timely"} {
			e.submitSegment(segment.Header{Camera: camera, Size: size}, size, func() time.Duration {
				encodedCounts[camera]++
				require.InDelta(t, encodedCounts["timely"], encodedCounts["behind"], 3)
				return cluster.ComputeEncodeCost(size)
			})
		}
	}
	runQueuedJobs(e)
	require.Equal(t, segmentCount, encodedCounts["behind"])
}

// slowedWork takes percent of each cost.
type slowedWork struct {
	workload.Runner
	percent time.Duration
}

func (*slowedWork) ScaleCost(cost time.Duration) time.Duration { return cost }

func (w *slowedWork) Run(_ []byte, cost time.Duration) { time.Sleep(cost * w.percent / 100) }

func TestSetupsAreStarvedOnlyByALongQueueWithoutCPU(t *testing.T) {
	for _, test := range []struct {
		name                string
		setupCount, percent int
		isStarved           bool
	}{
		{"a storm on a full machine", 160, 200, true},
		{"a storm on a slightly slow machine", 160, 115, false},
		{"a few cameras on a full machine", 20, 200, false},
	} {
		clocktest.Run(t, func(t *testing.T) {
			e := newEncoder(4, fairqueue.DRR, &slowedWork{percent: time.Duration(test.percent)})
			for index := range test.setupCount {
				require.NoError(t, e.scheduleSetup(t.Context(), fmt.Sprint("camera-", index)))
			}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go e.run(ctx)
			time.Sleep(250 * time.Millisecond)
			require.Equal(t, test.isStarved, e.areSetupsStarved(), test.name)
			time.Sleep(5 * time.Second)
			require.False(t, e.areSetupsStarved(), test.name)
		})
	}
}

func TestCameraThatIsBehindGetsALargerShareOfTheEncoder(t *testing.T) {
	const size, roundCount = 500_000, 20
	e := newEncoder(1, fairqueue.DRR, &workload.Runner{})
	ages := map[string]time.Duration{"timely": catchUpAge / 2, "behind": 2 * catchUpAge, "stuck": time.Hour}
	e.getBacklogAge = func(camera string) time.Duration { return ages[camera] }
	counts := map[string]int{}
	for camera := range ages {
		for range 10 * roundCount {
			e.submitSegment(segment.Header{Camera: camera, Size: size}, size, func() time.Duration {
				if counts["timely"] < roundCount {
					counts[camera]++
				}
				return cluster.ComputeEncodeCost(size)
			})
		}
	}
	runQueuedJobs(e)
	assert.InDelta(t, 2*roundCount, counts["behind"], 3)
	assert.InDelta(t, maxCatchUpWeight*roundCount, counts["stuck"], 4)
}
