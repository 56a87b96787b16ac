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
// Above it, segments that have to wait go to the spool. While those in flight alone exceed it, each camera has only one
// in flight (journal/capture-memory.md).
type memoryBudget struct {
	// writingBytes are in the writers' windows or being read for them. waitingBytes are the other bodies in memory.
	writingBytes, waitingBytes atomic.Int64
	// windowBytes is the bandwidth-delay product of the path from the end of a segment to its acknowledgement.
	windowBytes atomic.Int64

	// These are sums over the acknowledged segments, of the size and of the size times the latency.
	storedBytes, storedByteSeconds atomic.Uint64
	storageRate, meanInFlightBytes rateMeter // used only by updateWindow
}

// recordAcknowledgement takes a segment's time since its end and since its append. A latency above maxStorageLatency
// measures an outage. A shorter wait for the encoder or a takeover counts, because spooling that backlog would take the
// CPU and the disk that drain it.
func (m *memoryBudget) recordAcknowledgement(size uint32, sinceEnd, sinceAppend time.Duration) {
	latency := sinceEnd
	if latency > maxStorageLatency {
		latency = sinceAppend
	}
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

func (m *memoryBudget) getLimit() int64 { return max(baseMemoryBudget, m.windowBytes.Load()) }

func (m *memoryBudget) isExceeded() bool { return m.getUsedBytes() > m.getLimit() }

// isWindowFull omits the waiting video, which would otherwise limit the writes that free it.
func (m *memoryBudget) isWindowFull() bool { return m.writingBytes.Load() > m.getLimit() }

// isSpoolBehind reports whether video above the budget accumulates, because the spool is full, slow or failing.
func (m *memoryBudget) isSpoolBehind() bool {
	return m.waitingBytes.Load() > baseMemoryBudget && m.isExceeded()
}
