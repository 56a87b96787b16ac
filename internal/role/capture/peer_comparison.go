package capture

import (
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

// maxLateShareExcess is how much larger the share of a node's late cameras may be than the median node's, if the node is
// not at fault. It is half of the margin at which control moves them.
const maxLateShareExcess = 0.2

// peerComparison tells a fault of this node from one of its cameras. A node whose CPU or link fails lacks more of its
// cameras than its peers do. After an outage of a camera, a site or the whole camera network, it does not.
type peerComparison struct{ state guarded[lateCounts] }

type lateCounts struct {
	cameraCount, lateCount int
	medianShare            float64
}

// update runs on each tick.
func (c *peerComparison) update(pipelines []*pipeline, medianShare float64, now clock.Time) {
	counts := lateCounts{medianShare: medianShare}
	for _, p := range pipelines {
		// The delay of a new session says nothing about this node, and neither does a camera that it never reached.
		if p.reception.getState().lastArrival == 0 {
			continue
		}
		if counts.cameraCount++; p.reception.getReceiveDelay(now) > cluster.MaxTimelyDelay {
			counts.lateCount++
		}
	}
	c.state.update(func(state *lateCounts) { *state = counts })
}

// getLateShare returns CaptureReport.LateShare.
func (c *peerComparison) getLateShare() *float64 {
	if counts := c.state.load(); counts.cameraCount > 0 {
		return new(float64(counts.lateCount) / float64(counts.cameraCount))
	}
	return nil
}

// isAsTimelyAsPeers is called for a camera that has lost video, and judges by the other ones.
func (c *peerComparison) isAsTimelyAsPeers() bool {
	counts, share := c.state.load(), 1.0
	if counts.cameraCount > 1 {
		share = float64(max(counts.lateCount-1, 0)) / float64(counts.cameraCount-1)
	}
	return share <= counts.medianShare+maxLateShareExcess
}
