package detect

import (
	"math"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/detector"
)

const (
	meterTimeConstant = 500 * time.Millisecond
	// A camera has one frame in flight. It keeps its rate if that frame waits for one batch and runs in the next.
	maxBatchDuration = detector.SlotDuration / 2
	// maxFilledBatchDuration replaces it for a sender that is short of CPU, and so samples about once a second.
	maxFilledBatchDuration = 4 * maxBatchDuration
	// A node with batches in progress that finishes none for stallThreshold has no capacity. A
	// longer batch counts as that long, so that the estimate recovers quickly after a pause.
	stallThreshold = time.Second
	// A node has no capacity for failureDuration after a failed batch, unless one has succeeded in that time. That exceeds
	// the interval of the capture nodes' probes.
	failureDuration = 2 * stallThreshold
)

func computeReferenceCost(batchSize int) time.Duration {
	return cluster.DetectionBatchCost + time.Duration(batchSize)*cluster.DetectionFrameCost
}

// computeCapacity returns frames per second with full batches at costScale times the reference cost.
func computeCapacity(workerCount int, costScale float64) float64 {
	return float64(workerCount*detector.MaxBatchSize) / (computeReferenceCost(detector.MaxBatchSize).Seconds() * costScale)
}

// loadMeter estimates throughput and capacity. Frames per busy second would understate the capacity
// of a lightly loaded node, whose batches are small, so it compares each batch's wall time with the
// reference cost of its size. With full batches the estimate is exact for any detector.
type loadMeter struct {
	mutex           sync.Mutex
	workerCount     int
	capacityFPS     float64
	timelyBatchSize float64 // of a batch that lasts maxBatchDuration
	// The three sums decay exponentially from updatedAt.
	frameCount, elapsedSeconds, referenceSeconds float64
	updatedAt                                    time.Time
	runningCount                                 int
	progressAt, failedAt                         time.Time
}

func (m *loadMeter) startBatch(now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.runningCount++
	if m.runningCount == 1 {
		m.progressAt = now
	}
}

func (m *loadMeter) finishBatch(now time.Time, batchSize int, elapsed time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	decay := m.computeDecay(now)
	m.frameCount = m.frameCount*decay + float64(batchSize)
	m.elapsedSeconds = m.elapsedSeconds*decay + min(max(elapsed, time.Microsecond), stallThreshold).Seconds()
	m.referenceSeconds = m.referenceSeconds*decay + computeReferenceCost(batchSize).Seconds()
	// A batch can grow only to maxBatchDuration. Beyond that, the measured rate of a busy worker is its capacity.
	costScale := m.elapsedSeconds / m.referenceSeconds
	m.timelyBatchSize = (maxBatchDuration.Seconds()/costScale - cluster.DetectionBatchCost.Seconds()) /
		cluster.DetectionFrameCost.Seconds()
	m.capacityFPS = min(computeCapacity(m.workerCount, costScale),
		float64(m.workerCount)*max(m.timelyBatchSize/maxBatchDuration.Seconds(), m.frameCount/m.elapsedSeconds))
	m.updatedAt, m.progressAt = now, now
	m.runningCount--
}

// computeBatchSize returns how many of queuedCount frames one worker takes. A slow detector's frames are divided among
// the workers, or a burst would wait for one of them while the others are idle.
func (m *loadMeter) computeBatchSize(queuedCount int) int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return min(max(int(m.timelyBatchSize), (queuedCount+m.workerCount-1)/m.workerCount), detector.MaxBatchSize)
}

// computeFilledBatchSize is the least size for the frames of a sender that is short of CPU. The shortage probably slows
// this node too, and dividing the frames among the workers would then only multiply the cost of the batches.
func (m *loadMeter) computeFilledBatchSize() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.elapsedSeconds == 0 {
		return 1
	}
	return int(min(maxFilledBatchDuration.Seconds()*m.frameCount/m.elapsedSeconds, detector.MaxBatchSize))
}

// failBatch ends a batch without any result, whose duration says nothing about the capacity.
func (m *loadMeter) failBatch(now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.failedAt, m.progressAt = now, now
	m.runningCount--
}

func (m *loadMeter) computeDecay(now time.Time) float64 {
	return math.Exp(-now.Sub(m.updatedAt).Seconds() / meterTimeConstant.Seconds())
}

func (m *loadMeter) getReport(now time.Time) *cluster.DetectReport {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	report := &cluster.DetectReport{
		WorkerCount: m.workerCount, FramesPerSecond: m.frameCount * m.computeDecay(now) / meterTimeConstant.Seconds(),
	}
	isFailing := now.Sub(m.failedAt) < failureDuration && now.Sub(m.updatedAt) >= failureDuration
	if !isFailing && (m.runningCount == 0 || now.Sub(m.progressAt) < stallThreshold) {
		report.CapacityFramesPerSecond = m.capacityFPS
	}
	return report
}
