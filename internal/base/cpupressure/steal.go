package cpupressure

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/faircam/faircam/internal/base/tick"
)

const (
	stealProbeInterval = 2 * time.Second
	// stealSmoothingCount probes make up the share. A host's contention lasts minutes, and varies much within seconds.
	stealSmoothingCount = 15
	// minDemandSeconds keeps the few clock ticks of an idle machine from deciding its share.
	minDemandSeconds = 1
)

// StealMonitor measures the share of the CPU time that the machine asks for and its hypervisor withholds. Unlike a wait,
// that hardly depends on the machine's load, so it predicts how much more work the machine can take. It is zero without
// Linux's /proc. The zero value is ready, and GetStolenShare may be called concurrently with Run.
type StealMonitor struct {
	shareBits atomic.Uint64
	previous  *procfs.CPUStat
	// stolenSeconds and demandSeconds are decaying sums.
	stolenSeconds, demandSeconds float64
}

// Run measures until ctx ends.
func (m *StealMonitor) Run(ctx context.Context) {
	fileSystem, err := procfs.NewDefaultFS()
	for err == nil {
		if stat, err := fileSystem.Stat(); err == nil {
			m.addSample(stat.CPUTotal)
		}
		select {
		case <-time.After(tick.GetDelay(stealProbeInterval)):
		case <-ctx.Done():
			return
		}
	}
}

func (m *StealMonitor) addSample(total procfs.CPUStat) {
	sumDemand := func(c *procfs.CPUStat) float64 { return c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal }
	if m.previous != nil {
		const decay = 1 - 1.0/stealSmoothingCount
		m.stolenSeconds = decay*m.stolenSeconds + max(total.Steal-m.previous.Steal, 0)
		m.demandSeconds = decay*m.demandSeconds + max(sumDemand(&total)-sumDemand(m.previous), 0)
		m.shareBits.Store(math.Float64bits(min(m.stolenSeconds/(m.demandSeconds+minDemandSeconds), 1)))
	}
	m.previous = &total
}

// GetStolenShare returns the recent share, from 0 to 1.
func (m *StealMonitor) GetStolenShare() float64 { return math.Float64frombits(m.shareBits.Load()) }
