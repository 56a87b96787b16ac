package capture

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/captureapi"
)

const (
	ownerPollInterval = 200 * time.Millisecond
	ownerPollTimeout  = 400 * time.Millisecond
	// maxOwnerFrameAge is above the frame age of a camera at the 1 fps floor.
	maxOwnerFrameAge = 1400 * time.Millisecond
	// maxOwnerDelay is how long after a segment's end its acknowledgement may take, hedging and polling included.
	maxOwnerDelay = 1400 * time.Millisecond
	// ringMargin keeps recorded frames for the splice and for an import to match.
	ringMargin = 500 * time.Millisecond
)

// standbyMonitor asks the owners of this node's standby cameras for their progress, without control.
// A standby keeps the video that its owner has not acknowledged, and raises alerts while its owner
// does not analyze. A successor likewise leaves the alerts to a predecessor that still works.
type standbyMonitor struct {
	*services
	activePolls sync.Map // by owner name
	polls       sync.WaitGroup
}

func (m *standbyMonitor) pollOwners(pipelines []*pipeline) {
	byOwner := map[string]map[string]*pipeline{}
	for _, standby := range pipelines {
		owner, found := standby.findActiveNode()
		if !found || owner == "" {
			continue
		}
		if byOwner[owner] == nil {
			byOwner[owner] = map[string]*pipeline{}
		}
		byOwner[owner][standby.id] = standby
	}
	for owner, standbys := range byOwner {
		if _, isActive := m.activePolls.LoadOrStore(owner, true); !isActive {
			m.polls.Go(func() {
				defer m.activePolls.Delete(owner)
				next := time.After(ownerPollInterval - tickInterval/2)
				m.pollOwner(owner, standbys)
				<-next
			})
		}
	}
}

func (m *standbyMonitor) pollOwner(name string, standbys map[string]*pipeline) {
	statuses, _ := m.fetchStatuses(name, slices.Collect(maps.Keys(standbys))) // an error leaves no statuses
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

// fetchStatuses returns the statuses of those cameras that the named node owns or still writes.
func (s *services) fetchStatuses(name string, ids []string) ([]cluster.CameraStatus, error) {
	peer, found := s.control.GetNode(name)
	if !found {
		return nil, fmt.Errorf("capture node %q is not in the view", name)
	}
	ctx, cancel := context.WithTimeout(context.Background(), ownerPollTimeout)
	defer cancel()
	return captureapi.GetCameraStatus.Call(ctx, s.env.Client, peer.Address, captureapi.StatusRequest{Cameras: ids})
}

// findActiveNode returns the other node that records the camera for now.
func (p *pipeline) findActiveNode() (name string, found bool) {
	if p.writer.Load() != nil {
		return "", false
	}
	if name, found := p.findPredecessor(); found {
		return name, true
	}
	return p.camera.Load().Owner, !p.isOwner()
}

// isOwnerOverdue reports whether this standby holds more unacknowledged video than a working owner leaves.
func (p *pipeline) isOwnerOverdue() bool {
	since := p.streamingSince.load()
	stored := max(since, p.ownerWatermark.load(), p.tenureEnd.load())
	return since != 0 && p.isStandby() && !p.isResponsible() &&
		p.segmenter.getReceivedUntil().Sub(stored) > p.config.SegmentDuration+maxOwnerDelay
}

// hasOverlap reports whether this node's video starts before the end of the log, as far as it knows that.
func (p *pipeline) hasOverlap() bool {
	since := p.streamingSince.load()
	return since != 0 && p.ownerWatermark.load() > since.Add(spliceOverlap)
}

// canReplaceStandby reports whether this node is the next standby and gains nothing by waiting. A former
// owner that still writes cannot stand by for itself.
func (p *pipeline) canReplaceStandby(now clock.Time) bool {
	if p.camera.Load().Candidate != p.env.Config.Name || p.writer.Load() != nil {
		return false
	}
	age := now.Sub(p.startedAt)
	return p.hasOverlap() || age > maxKeyframeWait || age > failedKeyframeWait && p.gaps.getState().Cause != ""
}

func (p *pipeline) followOwner(status cluster.CameraStatus, now clock.Time) {
	p.isOwnerFailing.Store(now.Sub(cmp.Or(status.Analysis.NewestAnalyzed, p.startedAt)) > maxOwnerFrameAge)
	p.ownerWatermark.store(max(p.ownerWatermark.load(), status.AcknowledgedUntil))
	since := cmp.Or(status.ContiguousSince, status.Since) // An owner of the previous release reports only Since.
	if !p.isResponsible() && since < status.AcknowledgedUntil {
		recorded := clock.Interval{Start: since.Add(ringMargin), End: status.AcknowledgedUntil.Add(-ringMargin)}
		p.backlog.trimRecorded(recorded, p.startImport)
	}
}
