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
	"github.com/faircam/faircam/internal/videolog/segment"
)

const (
	writerPollInterval = 200 * time.Millisecond
	writerPollTimeout  = 2 * writerPollInterval
	// maxWriterDelay is how long after a segment's end its acknowledgement may take, hedging and polling included.
	maxWriterDelay = 1400 * time.Millisecond
)

// writerProgress is what another node has last reported about its writer of a camera.
type writerProgress struct {
	node              string
	acknowledgedUntil clock.Time
	advancedAt        clock.Time // when acknowledgedUntil last increased
	waitsForUplink    bool
	isOffline         bool // the writer receives no video
	// recorded is an interval of capture time in which the log certainly has every frame.
	recorded      clock.Interval
	nextKeyframes []cluster.NextKeyframe
	// isSilent is true if the last poll got no answer, and hasStopped if the node answered without the camera.
	isSilent, hasStopped bool
}

// hasMissed reports whether the writer is offline, and most of the duration of held's last frame is after its log. The
// importer then decides by content. w may be nil.
func (w *writerProgress) hasMissed(held *heldSegment) bool {
	if w == nil || !w.isOffline {
		return false
	}
	last := held.frames[len(held.frames)-1].Latest
	return last.Add(held.End.Sub(last)/2) >= w.acknowledgedUntil
}

func newWriterProgress(status cluster.CameraStatus) writerProgress {
	if status.ContiguousSince == clock.MaxTime { // The node has no writer, so its times are from an earlier epoch.
		return writerProgress{nextKeyframes: status.NextKeyframes}
	}
	return writerProgress{
		acknowledgedUntil: status.AcknowledgedUntil, nextKeyframes: status.NextKeyframes,
		advancedAt: max(status.LastAcknowledgement, status.AcknowledgedUntil), waitsForUplink: status.WaitsForUplink,
		isOffline: status.State == cluster.CameraOffline,
		recorded: clock.Interval{
			Start: status.ContiguousSince,
			End:   status.AcknowledgedUntil.Add(-cmp.Or(status.TimeError, segment.AssumedTimeError)),
		},
	}
}

// writerMonitor asks the writers of the cameras that this node receives but does not write for their progress,
// without control. A standby, a candidate or a successor keeps the video that the writer may not have stored.
type writerMonitor struct {
	*services
	activePolls sync.Map // by node name
	polls       sync.WaitGroup
}

func (m *writerMonitor) pollWriters(pipelines []*pipeline) {
	byWriter := map[string]map[string]*pipeline{}
	for _, follower := range pipelines {
		name, found := follower.findActiveNode()
		if !found || name == "" {
			continue
		}
		if byWriter[name] == nil {
			byWriter[name] = map[string]*pipeline{}
		}
		byWriter[name][follower.id] = follower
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

func (m *writerMonitor) pollWriter(name string, followers map[string]*pipeline) {
	statuses, err := m.fetchStatuses(name, slices.Collect(maps.Keys(followers)), false)
	for _, status := range statuses {
		if follower := followers[status.Camera]; follower != nil {
			follower.followWriter(name, newWriterProgress(status))
			follower.observeOwnerSubstream(name, status)
			follower.observeWriterRefusal(status)
			// A node that has just started and waits for its first keyframe has observed no silence.
			hasObserved := status.ReceivedUntil != 0 || status.Cause != ""
			if now := m.env.Clock.Now(); hasObserved && now.Sub(status.ReceivedUntil) > silenceThreshold {
				follower.writerSilentAt.store(now)
				follower.writerSilenceCause.Store(new(cmp.Or(status.Cause, cluster.CauseCameraStalled)))
			}
			delete(followers, status.Camera)
		}
	}
	for _, follower := range followers {
		follower.substreamYield.setOwnerRefused(false)
		follower.ownerLacksOnlyMain.Store(false)
		progress := follower.getWriterProgress(name)
		progress.node, progress.isSilent, progress.hasStopped = name, err != nil, err == nil
		follower.writerProgress.Store(&progress)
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

func (p *pipeline) followWriter(name string, progress writerProgress) {
	progress.node = name
	p.writerProgress.Store(&progress)
	p.writerWatermark.store(max(p.writerWatermark.load(), progress.acknowledgedUntil))
	if p.writer.Load() == nil && progress.recorded.Start < progress.acknowledgedUntil {
		p.passedUntil.store(max(p.passedUntil.load(), progress.recorded.End))
		p.backlog.trimRing(progress.recorded)
		p.importer.start(p.backlog)
	}
	// With both sessions down, neither a takeover nor more of the log would store these frames during the outage.
	if progress.isOffline && p.isStandby() && !p.isResponsible() && p.streamingSince.load() == 0 {
		p.backlog.setState(stateOffered, func(held *heldSegment) bool {
			return held.state == statePending && progress.hasMissed(held)
		})
		p.importer.start(p.backlog)
	}
}

// observeWriterRefusal updates writerRefusalCause. A writer blames the camera for a long refusal, which does not replace
// the cause with which its gap began.
func (p *pipeline) observeWriterRefusal(status cluster.CameraStatus) {
	switch {
	case !status.IsRefusedByCamera || status.Cause == "":
		p.writerRefusalCause.Store(nil)
	case p.writerRefusalCause.Load() == nil || !isConnectivityCause(status.Cause):
		p.writerRefusalCause.Store(new(status.Cause))
	}
}

// getWriterProgress returns the zero value unless the latest poll was of the named node.
func (p *pipeline) getWriterProgress(name string) writerProgress {
	if progress := p.writerProgress.Load(); progress != nil && progress.node == name {
		return *progress
	}
	return writerProgress{}
}

// getMaxWriterLag returns how far the log of a working writer can be behind the camera.
func (p *pipeline) getMaxWriterLag() time.Duration { return p.config.SegmentDuration + maxWriterDelay }

// hasOverlap reports whether the log has certainly passed the first keyframe of this node's contiguous video.
func (p *pipeline) hasOverlap() bool {
	since := p.streamingSince.load()
	return since != 0 && p.passedUntil.load() > since
}

// canReplaceStandby reports whether this node is the candidate and gains nothing by waiting. A former owner that
// still writes cannot stand by for itself.
func (p *pipeline) canReplaceStandby(now clock.Time) bool {
	if !p.isCandidate() || p.writer.Load() != nil {
		return false
	}
	age := now.Sub(p.startedAt)
	return p.hasOverlap() || age > maxKeyframeWait || age > stallThreshold && p.gaps.getState().Cause != ""
}
