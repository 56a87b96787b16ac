package capture

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/capture/device"
	"github.com/faircam/faircam/internal/role/capture/rtsp"
)

// reception is what the main stream's sessions have delivered. Only mainStream changes its state.
type reception struct {
	clock     *clock.Clock
	startedAt clock.Time // of the pipeline
	segmenter *segmenter
	backlog   *backlog
	state     guarded[receptionState]
	// lateSince and lateUntil bound the latest interval in which the stream was late. They belong to the supervisor's goroutine.
	lateSince, lateUntil clock.Time
}

type receptionState struct {
	client        *rtsp.Client
	stream        *device.Stream // of client
	lastArrival   clock.Time     // of a frame
	frameInterval time.Duration  // its usual distance from the next
	// streamingSince is the capture time of the keyframe from which the video is contiguous, or zero during a gap.
	streamingSince   clock.Time
	isRefused        bool // see cluster.SessionReport
	hasReachedCamera bool // the last refusal came over an established connection
	// lastBackpressure is when the session last resumed reading its socket after a wait for credit.
	lastBackpressure clock.Time
	// blockedDuration is the sum of the latest such waits that were less than stallThreshold apart.
	blockedDuration time.Duration
}

// isRefusedByCamera excludes a refused connection, which this node's own network can cause.
func (s receptionState) isRefusedByCamera() bool { return s.isRefused && s.hasReachedCamera }

// getStallTimeout extends stallThreshold for a camera with a low frame rate.
func (s receptionState) getStallTimeout() time.Duration {
	return max(stallThreshold, rtsp.ComputeSilenceTimeout(s.frameInterval))
}

func (s receptionState) getProgress() rtsp.Progress {
	if s.client != nil {
		return s.client.GetProgress()
	}
	return rtsp.Progress{}
}

func (r *reception) getState() receptionState      { return r.state.load() }
func (r *reception) getStreamingSince() clock.Time { return r.getState().streamingSince }
func (r *reception) isStreaming() bool             { return r.getStreamingSince() != 0 }

func (r *reception) setStreamingSince(since clock.Time) {
	r.state.update(func(state *receptionState) { state.streamingSince = since })
	r.backlog.isReceiving.Store(since != 0)
}

// recordBackpressure takes an interval in which the session did not read its socket.
func (r *reception) recordBackpressure(blocked clock.Interval) {
	r.state.update(func(state *receptionState) {
		if blocked.Start.Sub(state.lastBackpressure) >= stallThreshold {
			state.blockedDuration = 0
		}
		state.lastBackpressure, state.blockedDuration = blocked.End, state.blockedDuration+blocked.End.Sub(blocked.Start)
	})
}

// lacksSession is false for a session that follows a refusal and only waits for its first keyframe.
func (r *reception) lacksSession() bool {
	state := r.getState()
	return state.isRefusedByCamera() && !state.getProgress().IsConnected
}

// isSilent is false under backpressure, where the silence is this node's own.
func (r *reception) isSilent(now clock.Time) bool {
	return now.Sub(r.getState().lastArrival) > silenceThreshold && r.backlog.hasCredit()
}

// getReceiveDelay returns SessionReport.ReceiveDelay.
func (r *reception) getReceiveDelay(now clock.Time) time.Duration {
	state := r.getState()
	if delay, found := state.getProgress().GetReceiveDelay(r.clock.GetReading().Monotonic); found {
		return delay
	}
	return now.Sub(max(r.startedAt, state.lastArrival))
}

// observeDelay runs on each tick.
func (r *reception) observeDelay(now clock.Time) {
	if r.getReceiveDelay(now) <= cluster.MaxTimelyDelay {
		return
	}
	if now.Sub(r.lateUntil) > stallThreshold {
		r.lateSince = now
	}
	r.lateUntil = now
}
