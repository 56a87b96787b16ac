package capture

import (
	"sync/atomic"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

const (
	// baseMemoryBudget is the memory for unacknowledged video of a node whose storage is fast or unavailable.
	baseMemoryBudget = 32 << 20
	// maxStorageLatency is the latency up to which the budget does not limit a node's throughput: the promised recording
	// lag minus one segment.
	maxStorageLatency = 4 * time.Second
	// catchUpFactor times the ingest rate is the throughput that the budget permits, so that a spool drains.
	catchUpFactor = 2
)

// memoryBudget bounds the unacknowledged video that a node keeps in memory, apart from the rings of its standbys.
// Above it, each camera has one segment in flight and the rest goes to the spool (journal/capture-memory.md).
type memoryBudget struct {
	// writingBytes are in the writers' windows or being read for them. waitingBytes are the other bodies in memory.
	writingBytes, waitingBytes atomic.Int64
	// windowBytes is the bandwidth-delay product of the node's storage.
	windowBytes atomic.Int64

	// These are sums over the acknowledged segments, of the size and of the size times the latency.
	storedBytes, storedByteSeconds atomic.Uint64
	storageRate, meanInFlightBytes rateMeter // used only by updateWindow
}

// recordAcknowledgement ignores a latency above maxStorageLatency, which measures an outage.
func (m *memoryBudget) recordAcknowledgement(size uint32, latency time.Duration) {
	if latency <= maxStorageLatency {
		m.storedBytes.Add(uint64(size))
		m.storedByteSeconds.Add(uint64(float64(size) * latency.Seconds()))
	}
}

// updateWindow runs on each tick.
func (m *memoryBudget) updateWindow(ingestBytesPerSecond float64, now clock.Time) {
	storageRate := m.storageRate.updateRate(m.storedBytes.Load(), now)
	meanLatency := m.meanInFlightBytes.updateRate(m.storedByteSeconds.Load(), now) / max(storageRate, 1)
	seconds := min(catchUpFactor*meanLatency, maxStorageLatency.Seconds())
	m.windowBytes.Store(int64(min(storageRate, ingestBytesPerSecond) * seconds))
}

func (m *memoryBudget) getUsedBytes() int64 { return m.writingBytes.Load() + m.waitingBytes.Load() }

func (m *memoryBudget) isExceeded() bool {
	return m.getUsedBytes() > max(baseMemoryBudget, m.windowBytes.Load())
}

// isSpoolBehind reports whether video above the budget accumulates, because the spool is full, slow or failing.
func (m *memoryBudget) isSpoolBehind() bool {
	return m.waitingBytes.Load() > baseMemoryBudget && m.isExceeded()
}
