package control

import "time"

const (
	// A node whose writes have stalled is replaced after majorStallTimeout if that affects most of its
	// cameras, and otherwise after minorStallTimeout. Its report already implies 2 s without progress. The
	// shorter timeout exceeds a segment, which is how far apart nodes notice a cluster-wide outage.
	majorStallTimeout = 1250 * time.Millisecond
	minorStallTimeout = 5 * time.Second
	// witnessPeriod is how long another node must have stored all its video to prove that storage works.
	// It covers the different times at which nodes recover from a cluster-wide outage.
	witnessPeriod = 3 * time.Second
	// startupPeriod exempts a node that is still opening its epochs.
	startupPeriod = 10 * time.Second
	// A replaced node gets no cameras for a period that doubles each time within this range.
	minQuarantine = 5 * time.Second
	maxQuarantine = 5 * time.Minute
)

// storageHealth tracks whether a capture node's writes are acknowledged.
type storageHealth struct {
	startedAt time.Time
	isStalled bool
	changedAt time.Time // of isStalled

	isIsolated bool
	isolatedAt time.Time
	quarantine time.Duration
}

// checkStorageIsolation finds capture nodes that cannot store video while other nodes can. Without such
// a witness the record nodes are at fault, and a move would only separate cameras from their spools.
func (m *monitor) checkStorageIsolation(now time.Time, captures []*nodeHealth) {
	witnessCount, stalledCount := 0, 0
	for _, health := range captures {
		report, storage := health.report.Capture, &health.storage
		if isStalled := report.UnacknowledgedCount > 0; isStalled != storage.isStalled {
			storage.isStalled, storage.changedAt = isStalled, now
		}
		if storage.isStalled || storage.isIsolated || report.SpoolBytes > 0 {
			health.healthySince = now
		}
		switch {
		case storage.isIsolated:
		case storage.isStalled:
			stalledCount++
		case report.StreamingCount > 0 && now.Sub(storage.changedAt) >= witnessPeriod:
			witnessCount++
		}
	}
	for _, health := range captures {
		report, storage := health.report.Capture, &health.storage
		if storage.isIsolated {
			m.endQuarantineIfDue(now, health)
			continue
		}
		timeout, hasWitnesses := minorStallTimeout, witnessCount >= stalledCount
		if 2*report.UnacknowledgedCount > report.CameraCount {
			timeout, hasWitnesses = majorStallTimeout, witnessCount > 0
		}
		if storage.isStalled && hasWitnesses && now.Sub(storage.changedAt) >= timeout && now.Sub(storage.startedAt) >= startupPeriod {
			m.startQuarantine(now, health)
		}
	}
}

func (m *monitor) startQuarantine(now time.Time, health *nodeHealth) {
	storage := &health.storage
	if now.Sub(storage.isolatedAt) > 4*storage.quarantine+stablePeriod {
		storage.quarantine = 0
	}
	storage.isIsolated, storage.isolatedAt = true, now
	storage.quarantine = min(max(2*storage.quarantine, minQuarantine), maxQuarantine)
	m.logger.Warn("capture node cannot store video while others can", "peer", health.registration.Name)
	sendSignal(m.changed)
}

// endQuarantineIfDue takes an empty spool as proof that the node reaches the record nodes again.
func (m *monitor) endQuarantineIfDue(now time.Time, health *nodeHealth) {
	storage := &health.storage
	elapsed := now.Sub(storage.isolatedAt)
	if !storage.isStalled && (elapsed >= maxQuarantine || elapsed >= storage.quarantine && health.report.Capture.SpoolBytes == 0) {
		storage.isIsolated = false
		sendSignal(m.changed)
	}
}
