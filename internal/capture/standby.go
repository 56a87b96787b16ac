package capture

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/captureapi"
	"github.com/faircam/faircam/internal/clock"
	"github.com/faircam/faircam/internal/cluster"
)

const (
	ownerPollInterval = 200 * time.Millisecond
	ownerPollTimeout  = 400 * time.Millisecond
	// maxOwnerFrameAge is above the frame age of a camera at the 1 fps floor.
	maxOwnerFrameAge = 1400 * time.Millisecond
	// minRingDuration keeps recorded frames for the splice to match.
	minRingDuration = 500 * time.Millisecond
)

// standbyMonitor asks the owners of this node's standby cameras for their progress, without control.
// A standby keeps the video that its owner has not acknowledged, and analyzes while its owner does not.
type standbyMonitor struct {
	*services
	activePolls sync.Map // by owner name
}

func (m *standbyMonitor) pollOwners(pipelines []*pipeline) {
	byOwner := map[string]map[string]*pipeline{}
	for _, standby := range pipelines {
		if standby.isResponsible() {
			continue
		}
		owner := standby.camera.Load().Owner
		if byOwner[owner] == nil {
			byOwner[owner] = map[string]*pipeline{}
		}
		byOwner[owner][standby.id] = standby
	}
	for owner, standbys := range byOwner {
		if _, isActive := m.activePolls.LoadOrStore(owner, true); !isActive {
			go func() {
				defer m.activePolls.Delete(owner)
				next := time.After(ownerPollInterval - tickInterval/2)
				m.pollOwner(owner, standbys)
				<-next
			}()
		}
	}
}

func (m *standbyMonitor) pollOwner(name string, standbys map[string]*pipeline) {
	ctx, cancel := context.WithTimeout(context.Background(), ownerPollTimeout)
	defer cancel()
	var statuses []cluster.CameraStatus
	if owner, found := m.control.GetNode(name); found {
		request := captureapi.StatusRequest{Cameras: slices.Collect(maps.Keys(standbys))}
		statuses, _ = captureapi.GetCameraStatus.Call(ctx, m.env.Client, owner.Address, request) // an error leaves no statuses
	}
	for _, status := range statuses {
		if standby := standbys[status.Camera]; standby != nil {
			standby.followOwner(status, m.env.Clock.Now())
			delete(standbys, status.Camera)
		}
	}
	for _, standby := range standbys {
		standby.isOwnerFailing.Store(true)
	}
}

func (p *pipeline) followOwner(status cluster.CameraStatus, now clock.Time) {
	if p.isResponsible() {
		return // promoted during the poll
	}
	p.isOwnerFailing.Store(now.Sub(max(status.Analysis.NewestAnalyzed, p.startedAt)) > maxOwnerFrameAge)
	p.backlog.discardUntil(status.AcknowledgedUntil.Add(-minRingDuration))
}
