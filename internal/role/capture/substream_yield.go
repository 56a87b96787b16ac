package capture

import (
	"errors"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/capture/rtsp"
)

// yieldDuration covers two connection attempts of the owner.
const yieldDuration = 3 * redialInterval

var (
	errSubstreamYielded  = errors.New("the standby closed its session, because the camera refuses the owner's")
	errMainStreamYielded = errors.New("the standby closed its session, because the camera refuses the owner's substream")
	errYieldedToMain     = errors.New("the session was closed, because the camera refuses the main stream")
)

// substreamYield decides when a standby closes its substream session, which may be the only one that the camera allows,
// so that the owner can have it. The owner serves the live view and the analysis status, and alerts without a delay.
// The camera may refuse the owner for another reason. The standby's analysis is then the only one, so it reconnects
// after yieldDuration and waits 8 times as long before each further yield. A camera may also limit the sessions of
// both streams together, so pipeline.mainStreamYield and pipeline.ownerYield apply the same schedule to other sessions.
type substreamYield struct {
	mutex          sync.Mutex
	isOwnerRefused bool
	// waitStart is the time of this node's first frame since the owner's refusal began or since the last yield, or zero.
	waitStart  time.Time
	yieldCount int // during the current refusal
	// end is that of the latest yield. The camera may limit the sessions of both streams together, so neither dials before.
	end time.Time
}

// observeOwnerSubstream takes the status that the node name has reported. An owner that lacks the main stream while this
// node has it is about to be replaced, so it needs no substream.
func (p *pipeline) observeOwnerSubstream(name string, status cluster.CameraStatus) {
	isOwnersStandby, hasMainStream := p.isStandby() && name == p.camera.Load().Owner, p.streamingSince.load() != 0
	p.substreamYield.setOwnerRefused(isOwnersStandby && (status.IsSubstreamRefused && (status.Cause == "" || !hasMainStream) ||
		status.IsRefusedByCamera && p.lacksMainSession()))
	p.mainStreamYield.setOwnerRefused(isOwnersStandby && status.IsSubstreamRefused)
	p.ownerLacksOnlyMain.Store(isOwnersStandby && status.IsRefusedByCamera && !status.IsSubstreamRefused)
}

// shouldPostponeSubstream reports whether a new substream session could take the one that the owner yields to its main
// stream.
func (p *pipeline) shouldPostponeSubstream() bool {
	return p.ownerYield.getRemainingTime() > 0 ||
		p.isStandby() && p.ownerLacksOnlyMain.Load() && p.lacksMainSession() && rtsp.MayBeSessionLimit(p.getSubstreamFailure())
}

// lacksMainSession is false for a session that follows a refusal and only waits for its first keyframe.
func (p *pipeline) lacksMainSession() bool {
	return p.isRefusedByCamera() && !p.getProgress().IsConnected
}

// getSubstreamFailure returns the error of the last attempt, or nil if a later session has outlasted an immediate close.
func (p *pipeline) getSubstreamFailure() error {
	err, client := p.substreamError.Load(), p.subClient.Load()
	if err == nil || client != nil && client.GetProgress().IsConnected &&
		p.env.Clock.Now().Sub(p.substreamStart.load()) > redialInterval/2 {
		return nil
	}
	return *err
}

// observeConcurrentSessions is called for each frame of the substream session whose first frame arrived at firstArrival.
func (p *pipeline) observeConcurrentSessions(firstArrival clock.Time) {
	if p.substreamFirstArrival.load() != firstArrival {
		p.substreamFirstArrival.store(firstArrival)
		p.hasHadBothStreams.Store(false)
	}
	mainStart := p.streamingSince.load()
	if mainStart == 0 || p.hasHadBothStreams.Load() && (p.hasHadThirdSession.Load() || !p.isStandby()) {
		return
	}
	// The margin excludes the frames of a closed session that were still in transit.
	threshold := max(firstArrival, mainStart, p.standbySince.load()).Add(silenceThreshold)
	if p.segmenter.getReceivedUntil() > threshold {
		p.hasHadBothStreams.Store(true)
		if p.isStandby() && !p.isResponsible() && p.getWriterProgress(p.camera.Load().Owner).acknowledgedUntil > threshold {
			p.hasHadThirdSession.Store(true)
		}
	}
}

// checkSubstreamYield is called for each substream frame, and returns an error if its session must end.
func (p *pipeline) checkSubstreamYield() error {
	switch {
	case p.isStandby() && p.substreamYield.isDue(time.Now()):
		return errSubstreamYielded
	case p.lacksMainSession() && p.isOwner() && !p.hasHadBothStreams.Load() && p.ownerYield.isDue(time.Now()):
		return errYieldedToMain
	}
	return nil
}

// shouldYieldMainStream is called for each main-stream frame. A standby yields that session only if it has no substream
// session to yield, and the owner's log is current.
func (p *pipeline) shouldYieldMainStream() bool {
	if !p.isStandby() || p.isResponsible() || p.hasHadThirdSession.Load() || !rtsp.MayBeSessionLimit(p.getSubstreamFailure()) {
		return false
	}
	owner := p.getWriterProgress(p.camera.Load().Owner)
	return !owner.isSilent && !owner.hasStopped && !owner.isOffline &&
		p.env.Clock.Now().Sub(owner.acknowledgedUntil) <= p.getMaxWriterLag() && p.mainStreamYield.isDue(time.Now())
}

// isMainStreamYielded reports whether a standby lacks video only because it has yielded its session, or is reconnecting.
func (p *pipeline) isMainStreamYielded(session cluster.SessionReport) bool {
	timeout := stallThreshold
	if session.IsConnected || session.IsSilent { // The camera may send nothing before its next keyframe.
		timeout = maxKeyframeWait
	}
	return p.isStandby() && p.streamingSince.load() == 0 && p.mainStreamYield.getRemainingTime() > -timeout
}

func (y *substreamYield) setOwnerRefused(isRefused bool) {
	y.mutex.Lock()
	defer y.mutex.Unlock()
	if y.isOwnerRefused = isRefused; !isRefused {
		y.waitStart, y.yieldCount = time.Time{}, 0
	}
}

// isDue is called for each substream frame. It requires a new report of the refusal after it has returned true.
func (y *substreamYield) isDue(now time.Time) bool {
	y.mutex.Lock()
	defer y.mutex.Unlock()
	if !y.isOwnerRefused {
		return false
	}
	if y.waitStart.IsZero() {
		y.waitStart = now
	}
	if now.Sub(y.waitStart) < yieldDuration<<(3*y.yieldCount) {
		return false
	}
	y.isOwnerRefused, y.waitStart, y.end = false, time.Time{}, now.Add(yieldDuration)
	y.yieldCount++
	return true
}

// getRemainingTime is not positive outside a yield.
func (y *substreamYield) getRemainingTime() time.Duration {
	y.mutex.Lock()
	defer y.mutex.Unlock()
	return time.Until(y.end)
}
