package capture

import (
	"cmp"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

// writerProgress is what another node has last reported about its writer of a camera.
type writerProgress struct {
	node              string
	acknowledgedUntil clock.Time
	advancedAt        clock.Time // when acknowledgedUntil last increased
	waitsForUplink    bool
	isOffline         bool       // the writer receives no video
	isHealthy         bool       // see CameraStatus.IsGapConfirmed
	assignedAt        clock.Time // of CameraStatus
	// recorded is an interval of capture time in which the log certainly has every frame.
	recorded      clock.Interval
	nextKeyframes []cluster.NextKeyframe
	// isSilent is true if the last poll got no answer, and hasStopped if the node answered without the camera.
	isSilent, hasStopped bool
}

// hasMissed reports whether the writer is offline, and most of the duration of entry's last frame is after its log. The
// importer then decides by content. w may be nil.
func (w *writerProgress) hasMissed(entry *backlogSegment) bool {
	if w == nil || !w.isOffline {
		return false
	}
	last := entry.frames[len(entry.frames)-1].Latest
	return last.Add(entry.End.Sub(last)/2) >= w.acknowledgedUntil
}

func newWriterProgress(status cluster.CameraStatus) writerProgress {
	if status.ContiguousSince == clock.MaxTime { // The node has no writer, so its times are from an earlier epoch.
		return writerProgress{nextKeyframes: status.NextKeyframes, assignedAt: status.AssignedAt}
	}
	return writerProgress{
		acknowledgedUntil: status.AcknowledgedUntil, nextKeyframes: status.NextKeyframes,
		advancedAt: max(status.LastAcknowledgement, status.AcknowledgedUntil), waitsForUplink: status.WaitsForUplink,
		isOffline: status.State == cluster.CameraOffline, isHealthy: status.IsGapConfirmed, assignedAt: status.AssignedAt,
		recorded: clock.Interval{
			Start: status.ContiguousSince,
			End:   status.AcknowledgedUntil.Add(-cmp.Or(status.TimeError, segment.AssumedTimeError)),
		},
	}
}

// follower keeps what the camera's writers on other nodes have reported, and releases the video that they have stored.
type follower struct {
	importer  *importer
	local     *localWriter
	reception *reception
	backlog   *backlog
	state     guarded[followerState]
}

type followerState struct {
	progress    *writerProgress // of the latest poll, or nil
	watermark   clock.Time      // the highest AcknowledgedUntil
	passedUntil clock.Time      // a capture time that the log has certainly passed
	// silentAt is the latest time at which a running writer had received no frame for silenceThreshold.
	silentAt clock.Time
	// gap is what that writer had observed. Its Cause is empty if the writer had none yet.
	gap       cluster.Gap
	gapStart  clock.Time // the end of the video that it had received
	isRefused bool       // gap began or continued with the camera's refusal
}

func (f *follower) getState() followerState { return f.state.load() }

// getProgress returns the zero value unless the latest poll was of the named node.
func (f *follower) getProgress(name string) writerProgress {
	if progress := f.getState().progress; progress != nil && progress.node == name {
		return *progress
	}
	return writerProgress{}
}

// hasOverlap reports whether the log has certainly passed the first keyframe of this node's contiguous video.
func (f *follower) hasOverlap() bool {
	since := f.reception.getStreamingSince()
	return since != 0 && f.getState().passedUntil > since
}

func (f *follower) followWriter(name string, progress writerProgress) {
	progress.node = name
	hasRecorded := !f.local.isWriting() && progress.recorded.Start < progress.acknowledgedUntil
	f.state.update(func(state *followerState) {
		state.progress, state.watermark = &progress, max(state.watermark, progress.acknowledgedUntil)
		if hasRecorded {
			state.passedUntil = max(state.passedUntil, progress.recorded.End)
		}
	})
	if hasRecorded {
		f.backlog.trimRing(progress.recorded)
		f.importer.start(f.backlog)
	}
	// With both sessions down, neither a takeover nor more of the log would store these frames during the outage.
	if progress.isOffline && f.local.assignment.isStandby() && !f.local.isResponsible() && !f.reception.isStreaming() {
		f.backlog.setState(stateOffered, func(entry *backlogSegment) bool {
			return entry.state == statePending && progress.hasMissed(entry)
		})
		f.importer.start(f.backlog)
	}
}

// recordMissingStatus takes a poll of the named node that failed with err, or whose reply lacked the camera.
func (f *follower) recordMissingStatus(name string, err error) {
	progress := f.getProgress(name)
	progress.node, progress.isSilent, progress.hasStopped = name, err != nil, err == nil
	progress.isHealthy = progress.isHealthy && err == nil
	f.state.update(func(state *followerState) { state.progress = &progress })
}

// observeWriterGap notes why a writer has no video. A writer blames the camera for a long refusal, which does not
// replace the cause with which its gap began.
func (f *follower) observeWriterGap(status cluster.CameraStatus, now clock.Time) {
	// A node that has just started and waits for its first keyframe has observed no silence.
	isSilent := (status.ReceivedUntil != 0 || status.Cause != "") && now.Sub(status.ReceivedUntil) > silenceThreshold
	isRefused := status.IsRefusedByCamera && status.Cause != ""
	f.state.update(func(state *followerState) {
		if (isSilent || isRefused) && (!isRefused || !state.isRefused || !status.Cause.IsConnectionFailure()) {
			// A node that the camera answers has a working connection.
			state.gap = cluster.Gap{Cause: status.Cause, Message: status.Message, IsConfirmed: status.IsGapConfirmed || isRefused}
			state.gapStart = status.ReceivedUntil
		}
		if state.isRefused = isRefused; isSilent {
			state.silentAt = now
		}
	})
}
