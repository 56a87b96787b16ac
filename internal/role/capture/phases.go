package capture

import (
	"sync"
	"time"
)

const phaseSlotCount = 32

// phaseAllocator spreads a node's segment boundaries evenly over the segment duration, by declared
// bitrate. Random phases cluster, and each cluster queues on the uplink (journal/segment-phases.md).
type phaseAllocator struct {
	mutex sync.Mutex
	loads [phaseSlotCount]int64 // in bit/s
}

// allocatePhase advances preferred to the first of the least loaded slots. Call release once.
func (a *phaseAllocator) allocatePhase(preferred, duration time.Duration, bitrateMbps float64) (phase time.Duration,
	release func()) {
	slotDuration, load := duration/phaseSlotCount, int64(bitrateMbps*1e6)
	getLoad := func(phase time.Duration) *int64 { return &a.loads[phase%duration*phaseSlotCount/duration] }
	a.mutex.Lock()
	defer a.mutex.Unlock()
	phase = preferred
	for candidate := preferred; candidate < preferred+duration; candidate += slotDuration {
		if *getLoad(candidate) < *getLoad(phase) {
			phase = candidate
		}
	}
	slotLoad := getLoad(phase)
	*slotLoad += load
	return phase, func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		*slotLoad -= load
	}
}
