package capture

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/captureapi"
)

const (
	writerPollInterval = 200 * time.Millisecond
	writerPollTimeout  = 2 * writerPollInterval
	// maxWriterDelay is how long after a segment's end its acknowledgement may take, hedging and polling included.
	maxWriterDelay = 1400 * time.Millisecond
)

// writerMonitor asks the writers of the cameras that this node receives but does not write for their progress,
// without control. A standby, a candidate or a successor keeps the video that the writer may not have stored.
type writerMonitor struct {
	*services
	activePolls sync.Map // by node name
	polls       sync.WaitGroup
}

func (m *writerMonitor) pollWriters(pipelines []*pipeline) {
	byWriter := map[string]map[string]*pipeline{}
	for _, p := range pipelines {
		name, found := p.local.findActiveNode()
		if !found || name == "" {
			continue
		}
		if byWriter[name] == nil {
			byWriter[name] = map[string]*pipeline{}
		}
		byWriter[name][p.id] = p
	}
	for name, followers := range byWriter {
		if _, isActive := m.activePolls.LoadOrStore(name, true); !isActive {
			m.polls.Go(func() {
				defer m.activePolls.Delete(name)
				next := time.After(writerPollInterval - tickInterval/2)
				m.pollWriter(name, followers)
				<-next
			})
		}
	}
}

func (m *writerMonitor) pollWriter(name string, pipelines map[string]*pipeline) {
	statuses, err := m.fetchStatuses(name, slices.Collect(maps.Keys(pipelines)), false)
	for _, status := range statuses {
		if p := pipelines[status.Camera]; p != nil {
			p.follower.followWriter(name, newWriterProgress(status))
			p.ranks.observeWriter(name, status)
			p.steering.FollowOwner(status.IsAwayFromPreset)
			p.follower.observeWriterGap(status, m.env.Clock.Now())
			delete(pipelines, status.Camera)
		}
	}
	for _, p := range pipelines {
		p.ranks.observeWriter(name, cluster.CameraStatus{})
		p.follower.recordMissingStatus(name, err)
	}
}

// fetchStatuses returns the statuses of those cameras that the named node owns or still writes. With includeStandbys
// it also returns those that it only receives.
func (s *services) fetchStatuses(name string, ids []string, includeStandbys bool) ([]cluster.CameraStatus, error) {
	peer, found := s.control.GetNode(name)
	if !found {
		return nil, fmt.Errorf("capture node %q is not in the view", name)
	}
	ctx, cancel := context.WithTimeout(context.Background(), writerPollTimeout)
	defer cancel()
	return captureapi.GetCameraStatus.Call(ctx, s.env.Client, peer.Address,
		captureapi.StatusRequest{Cameras: ids, IncludeStandbys: includeStandbys})
}

// getMaxWriterLag returns how far the log of a working writer can be behind the camera.
func (s *services) getMaxWriterLag() time.Duration { return s.config.SegmentDuration + maxWriterDelay }
