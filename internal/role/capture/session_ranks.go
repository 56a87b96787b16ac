package capture

import (
	"sync/atomic"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/capture/device"
	"github.com/faircam/faircam/internal/role/capture/rtsp"
)

// sessionRanks tells a camera's device where the pipeline's two sessions stand. The owner's main stream comes first, then
// its substream, and then those of the standby.
type sessionRanks struct {
	*services
	assignment *assignment
	main       *reception
	sub        *substreamReception
	local      *localWriter
	follower   *follower

	channel device.Channel
	// isMainStreamRefused is true while the camera keeps refusing this node's main stream, perhaps for a session limit.
	isMainStreamRefused atomic.Bool
	ownerRefusals       guarded[ownerRefusals]
}

// ownerRefusals is what a standby has last heard from its owner.
type ownerRefusals struct{ isMainRefused, isSubstreamRefused, hasGap bool }

// observeWriter takes the status that the node name has reported, or the zero value after a poll without one.
func (r *sessionRanks) observeWriter(name string, status cluster.CameraStatus) {
	if name != r.assignment.getCamera().Owner {
		status = cluster.CameraStatus{}
	}
	r.ownerRefusals.update(func(owner *ownerRefusals) {
		*owner = ownerRefusals{status.IsRefusedByCamera, status.IsSubstreamRefused, status.Cause != ""}
	})
}

// getMainStreamConflict lets a standby yield only if it has no substream session to yield, and the owner's log is current.
func (r *sessionRanks) getMainStreamConflict() device.Conflict {
	if !r.assignment.isStandby() || !r.ownerRefusals.load().isSubstreamRefused {
		return device.Conflict{}
	}
	return device.Conflict{Exists: true, MayYield: rtsp.MayBeSessionLimit(r.sub.getFailure()) && r.isMainStreamRedundant()}
}

// getSubstreamConflict disregards an owner that lacks the main stream while this node has it, which is about to be replaced.
func (r *sessionRanks) getSubstreamConflict() device.Conflict {
	if r.assignment.isOwner() && r.isMainStreamRefused.Load() {
		return device.Conflict{Exists: true, MayYield: r.main.lacksSession()}
	}
	owner := r.ownerRefusals.load()
	return device.Conflict{MayYield: true, Exists: r.assignment.isStandby() &&
		(owner.isSubstreamRefused && (!owner.hasGap || !r.main.isStreaming()) || owner.isMainRefused && r.main.lacksSession())}
}

// shouldPostponeSubstream reports whether a standby's new substream session could take the one that the owner yields to
// its main stream.
func (r *sessionRanks) shouldPostponeSubstream() bool {
	owner := r.ownerRefusals.load()
	return r.assignment.isStandby() && owner.isMainRefused && !owner.isSubstreamRefused && r.main.lacksSession() &&
		rtsp.MayBeSessionLimit(r.sub.getFailure())
}

// isMainStreamRedundant reports whether this node is the standby of an owner whose log is current.
func (r *sessionRanks) isMainStreamRedundant() bool {
	if !r.assignment.isStandby() || r.local.isResponsible() {
		return false
	}
	owner := r.follower.getProgress(r.assignment.getCamera().Owner)
	return !owner.isSilent && !owner.hasStopped && !owner.isOffline &&
		r.env.Clock.Now().Sub(owner.acknowledgedUntil) <= r.getMaxWriterLag()
}

func (r *sessionRanks) getMainStreamRank() device.Rank {
	switch {
	case r.assignment.isOwner():
		return device.RankRecording
	case r.isMainStreamRedundant():
		return device.RankStandby
	default:
		return device.RankRequired
	}
}

func (r *sessionRanks) getSubstreamRank() device.Rank {
	switch {
	case !r.assignment.isOwner() && !r.local.isResponsible():
		return device.RankStandby
	case r.assignment.getCamera().Spec.Priority.Weight() == 1:
		return device.RankAnalysis
	default:
		return device.RankPriorityAnalysis
	}
}

// getMainStreamLimit applies only to a standby. Any other node that is assigned the camera may have its only video.
func (r *sessionRanks) getMainStreamLimit() device.DeclaredLimit {
	spec := &r.assignment.getCamera().Spec
	limit := device.DeclaredLimit{MaxSessions: spec.MaxSessions}
	if r.assignment.isStandby() && !r.local.isResponsible() {
		limit.PrecedingCount = countOwnerSessions(spec)
	}
	return limit
}

func (r *sessionRanks) getSubstreamLimit() device.DeclaredLimit {
	spec := &r.assignment.getCamera().Spec
	limit := device.DeclaredLimit{MaxSessions: spec.MaxSessions, PrecedingCount: 1}
	if r.getSubstreamRank() == device.RankStandby {
		limit.PrecedingCount += countOwnerSessions(spec)
	}
	return limit
}

func countOwnerSessions(spec *cluster.CameraSpec) int {
	if spec.SubURL == "" {
		return 1
	}
	return 2
}

// isMainStreamYielded reports whether a standby lacks video only because it leaves its session to the owner, or is reconnecting.
func (r *sessionRanks) isMainStreamYielded(session cluster.SessionReport) bool {
	timeout := stallThreshold
	if session.IsConnected || session.IsSilent { // The camera may send nothing before its next keyframe.
		timeout = maxKeyframeWait
	}
	stream := r.main.getState().stream
	return r.assignment.isStandby() && !r.main.isStreaming() && stream != nil && stream.HasYieldedWithin(timeout)
}
