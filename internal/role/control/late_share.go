package control

import "slices"

// updateMedianLateShare lets each capture node tell an outage of many cameras from a fault of its own.
func (m *monitor) updateMedianLateShare() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var shares []float64
	for _, health := range m.nodes {
		if report := health.report.Capture; report != nil && report.LateShare != nil && !health.isSuspected {
			shares = append(shares, *report.LateShare)
		}
	}
	if m.medianLateShare = 0; len(shares) > 1 { // A single node has no peer to compare it with.
		slices.Sort(shares)
		m.medianLateShare = shares[(len(shares)-1)/2]
	}
}
