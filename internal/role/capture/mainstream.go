package capture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/mp4mux"
	"github.com/faircam/faircam/internal/role/capture/mediaclock"
	"github.com/faircam/faircam/internal/role/capture/rtsp"
)

// cameraBufferDuration is how long a typical camera buffers before it discards frames.
const cameraBufferDuration = 2 * time.Second

// mainStream is the state of the goroutine that receives a pipeline's main stream.
type mainStream struct {
	*pipeline
	client       *rtsp.Client
	sessionClock *mediaclock.Session
	session      *rtspSession
	refusedSince clock.Time
	repeats      repeatFilter
	liveStart    mp4mux.StartFilter
}

func (p *pipeline) runMainStream(ctx context.Context, source streamSource) {
	options := p.buildClientOptions(source)
	// Only the frame that ends a segment affects the recording lag.
	options.BatchReads, options.GetUrgentTime = true, p.segmenter.predictSegmentEnd
	options.CameraClock, options.IsWatched, options.IsRecording = &p.cameraClock, p.mainFeed.HasViewers, true
	m := &mainStream{pipeline: p, client: rtsp.NewClient(options)}
	defer m.client.Close()
	p.mainClient.Store(m.client)
	if p.segmenter.getReceivedUntil() != 0 {
		p.recordLoss(cluster.Gap{Cause: cluster.CauseStarting, Message: "the camera's URL changed"})
	}
	repeatAttempts(ctx, func() {
		for m.runAttempt(ctx) {
			concurrency.Sleep(ctx, tickInterval)
		}
	})
	p.segmenter.finishOpenSegment()
	p.backlog.isReceiving.Store(false)
}

func (p *pipeline) getProgress() rtsp.Progress {
	if client := p.mainClient.Load(); client != nil {
		return client.GetProgress()
	}
	return rtsp.Progress{}
}

// runAttempt runs one session. It returns true if the camera should be dialed again at once, because the previous
// owner is just closing the only session that the camera allows.
func (m *mainStream) runAttempt(ctx context.Context) (isReleaseImminent bool) {
	isResuming := m.gaps.getState().Cause != ""
	err := m.runSession(ctx)
	if ctx.Err() != nil {
		return false
	}
	if errors.Is(err, errMainStreamYielded) {
		m.recordLoss(cluster.Gap{Cause: cluster.CauseDiscontinuity, Message: errMainStreamYielded.Error()})
		return false
	}
	return m.recordFailure(err, isResuming)
}

// recordFailure explains the gap after an attempt that ended with err, and returns the result of runAttempt.
func (m *mainStream) recordFailure(err error, isResuming bool) (isReleaseImminent bool) {
	now, move := m.env.Clock.Now(), m.camera.Load().LastMove
	isRefused := m.streamingSince.load() == 0 && rtsp.IsRefusal(err)
	m.hasReachedCamera.Store(!errors.Is(err, syscall.ECONNREFUSED))
	if wasRefused := m.isRefused.Swap(isRefused); isRefused && (!wasRefused || m.mayOtherNodeHaveSession(err)) {
		m.refusedSince = now
	}
	// Another node's session takes a moment to close, and until then a refusal is not the camera's fault.
	isAfterMove := m.isOwner() && now.Sub(move.Time) < stallThreshold
	if isRefused && now.Sub(m.refusedSince) < stallThreshold && !m.hasInheritedOutage(move) &&
		(rtsp.IsSessionLimit(err) || isAfterMove && move.ClosesFirst || m.mayOtherNodeHaveSession(err)) {
		// An earlier fault of the camera has ended if another node has stored later video.
		gap := m.gaps.getState()
		if gap.Cause == "" || !gap.isPublished && m.writerWatermark.load().Sub(gap.since) > stallThreshold {
			m.recordLoss(cluster.Gap{Cause: cluster.CauseDiscontinuity, Message: fmt.Sprint("no second session: ", err)})
		}
		return isAfterMove
	}
	if isRefused && rtsp.MayBeSessionLimit(err) && now.Sub(m.refusedSince) >= stallThreshold {
		m.ownerYield.setOwnerRefused(true)
	}
	m.recordLoss(cluster.Gap{Cause: rtsp.GetCause(err), Message: fmt.Sprint(err)})
	// A stalled camera and a vanished one look alike until the next attempt.
	if isResuming || rtsp.GetCause(err) != cluster.CauseCameraStalled {
		m.gaps.publishCause()
	}
	return false
}

// hasInheritedOutage reports whether the former owner had lost the camera at the time of a planned move, and neither node
// has had video since. It then has no session that could explain a refusal.
func (m *mainStream) hasInheritedOutage(move cluster.Move) bool {
	cause, silentAt := m.writerSilenceCause.Load(), m.writerSilentAt.load()
	wasUnreachable := cause != nil && *cause == cluster.CauseCameraUnreachable && move.Time.Sub(silentAt) < silenceThreshold &&
		max(m.writerWatermark.load(), m.lastArrival.load()) < silentAt
	return m.isOwner() && move.Reason.IsPlanned() &&
		(wasUnreachable || m.lastArrival.load() == 0 && m.hasLogEndedBeforeMove(m.acknowledgedUntil.load()))
}

// hasLogEndedBeforeMove is the only evidence of an outage if the predecessor of a planned move answered no poll.
func (p *pipeline) hasLogEndedBeforeMove(logEnd clock.Time) bool {
	move := p.camera.Load().LastMove
	return move.Reason.IsPlanned() && p.writerWatermark.load() == 0 && logEnd != 0 && move.Time.Sub(logEnd) > stallThreshold
}

// isRefusedByCamera excludes a refused connection, which this node's own network can cause.
func (p *pipeline) isRefusedByCamera() bool { return p.isRefused.Load() && p.hasReachedCamera.Load() }

// mayOtherNodeHaveSession reports whether a refusal is better explained by another node's session than by a fault
// of the camera.
func (m *mainStream) mayOtherNodeHaveSession(refusal error) bool {
	if _, isActiveElsewhere := m.findActiveNode(); isActiveElsewhere || !m.isOwner() {
		return true
	}
	return m.camera.Load().Candidate != "" && rtsp.IsSessionLimit(refusal)
}

func (m *mainStream) runSession(ctx context.Context) error {
	session, err := m.dialCamera(ctx, m.client)
	if err != nil {
		return err
	}
	defer session.Close()
	if m.gaps.getState().Cause != cluster.CauseDiscontinuity {
		m.gaps.publishCause()
	}
	if !session.IsResumed() {
		if err := m.encoder.scheduleSetup(ctx, m.id); err != nil {
			return err
		}
		if m.camera.Load().Spec.Priority == cluster.PriorityCritical {
			m.encoder.setupQueue.Expedite(m.id) // A long wait would make the standby take over.
		}
		m.counters.sessions.Add(1)
	}
	return session.Run(ctx, func(frame media.Frame, lossBefore cluster.GapCause) error {
		m.gate.waitIfOverdue()
		if m.shouldYieldMainStream() {
			return errMainStreamYielded
		}
		if sessionClock := m.client.GetSessionClock(); sessionClock != m.sessionClock {
			m.isRefused.Store(false)
			m.ownerYield.setOwnerRefused(false)
			m.sessionClock, m.session = sessionClock, &rtspSession{}
		}
		if lossBefore != "" {
			m.liveStart = mp4mux.StartFilter{}
		}
		if !m.liveStart.RejectFrame(frame) && m.repeats.acceptFrame(frame, m.env.Clock.Now()) {
			if lossBefore != "" {
				m.mainFeed.MarkGap()
			}
			m.mainFeed.Offer(frame)
		}
		received := newReceivedFrame(frame, m.sessionClock, m.session)
		received.clockStepCount = m.client.GetClockStepCount()
		return m.receiveFrame(ctx, received, lossBefore)
	})
}

// newReceivedFrame takes the last frame to which sessionClock has assigned a time.
func newReceivedFrame(frame media.Frame, sessionClock *mediaclock.Session, session *rtspSession) receivedFrame {
	session.lowerBoundGain.Store(int64(sessionClock.GetLowerBoundGain()))
	return receivedFrame{
		Frame: frame, timeError: sessionClock.GetTimeError(), usualInterval: sessionClock.GetFrameInterval(),
		session: session,
	}
}

func (p *pipeline) receiveFrame(ctx context.Context, frame receivedFrame, lossBefore cluster.GapCause) error {
	now := p.env.Clock.Now()
	p.lastArrival.store(now)
	p.frameInterval.Store(int64(frame.usualInterval))
	if p.mainSession.Swap(frame.session) != frame.session {
		p.hasHadThirdSession.Store(false)
	}
	if p.contract.shouldDropFrame(frame.Frame, p.isDiskSpaceShort.Load()) {
		if p.streamingSince.load() != 0 {
			measuredMbps, _ := p.contract.getState()
			p.openGap(p.describeOverRate(measuredMbps), p.segmenter.endRun())
			p.gaps.publishCause()
		}
		return nil
	}
	frame.isAfterLoss = lossBefore != ""
	if frame.isAfterLoss && p.streamingSince.load() != 0 {
		p.recordLoss(describeLoss(lossBefore))
	}
	if runStart := p.segmenter.addFrame(frame, now); runStart != 0 && p.streamingSince.load() == 0 {
		// If a silent connection has released its backlog, runStart is before the gap, which is then empty.
		p.streamingSince.store(runStart)
		p.backlog.isReceiving.Store(true)
		p.gaps.closeGap(runStart)
	}
	if p.backlog.hasCredit() {
		return nil
	}
	return p.applyBackpressure(ctx)
}

// describeLoss explains frames that are missing within a session.
func describeLoss(cause cluster.GapCause) cluster.Gap {
	switch cause {
	case cluster.CauseCorruptStream:
		return cluster.Gap{Cause: cause, Message: "the camera sent a malformed or incomplete frame"}
	case cluster.CauseDiscontinuity:
		return cluster.Gap{Cause: cause, Message: "the cluster clock stepped"}
	default:
		return cluster.Gap{Cause: cause, Message: "the camera skipped frames"}
	}
}

// applyBackpressure stops reading this camera's socket until its backlog has credit again.
func (p *pipeline) applyBackpressure(ctx context.Context) error {
	gap := p.describeBackpressure()
	p.backpressureGap.Store(&gap)
	defer func() { p.lastBackpressure.store(p.env.Clock.Now()) }()
	buffered, cancel := context.WithTimeout(ctx, cameraBufferDuration)
	defer cancel()
	if p.backlog.waitForCredit(buffered) == nil {
		return nil
	}
	p.openGap(gap, p.segmenter.finishOpenSegment())
	p.gaps.publishCause()
	return p.backlog.waitForCredit(ctx)
}

// describeBackpressure finds the cause of a lack of credit in the segments that use the credit.
func (p *pipeline) describeBackpressure() cluster.Gap {
	var size, seconds, runCount float64
	var first, previous *heldSegment
	var waitsForEncoder bool
	p.backlog.findSegment(0, func(held *heldSegment) bool {
		if held.state == statePending && held.body != nil {
			waitsForEncoder = waitsForEncoder || size == 0 && !held.isEncoded
			size, seconds = size+float64(held.Size), seconds+held.End.Sub(held.Start).Seconds()
			if previous == nil || !held.continues(previous) {
				runCount++
			}
			first, previous = cmp.Or(first, held), held
		}
		return false
	})
	if first != nil { // A run that a loss cut short is mostly its keyframe, so it counts as 1 s if that much has passed.
		seconds = max(seconds, min(runCount, previous.End.Sub(first.Start).Seconds()), 1)
	}
	declaredMbps := p.camera.Load().Spec.BitrateMbps
	measuredMbps, isOverRate := p.contract.getState()
	switch waitingMbps := size * 8 / 1e6 / max(seconds, defaultFrameInterval.Seconds()); {
	case isOverRate || waitingMbps > contractRateFactor*declaredMbps:
		if previous != nil {
			p.excessUntil.store(previous.End)
		}
		return p.describeOverRate(max(measuredMbps, waitingMbps))
	case waitsForEncoder && first.Start < p.excessUntil.load(): // The losses hide the rate of what still waits.
		return p.describeOverRate(measuredMbps)
	case waitsForEncoder:
		return p.describeSlowNode()
	}
	return cluster.Gap{
		Cause: cluster.CauseStorageUnavailable, Message: "neither two record nodes nor the spool accept video",
	}
}

func (p *pipeline) describeOverRate(measuredMbps float64) cluster.Gap {
	return cluster.Gap{Cause: cluster.CauseOverRate, Message: fmt.Sprintf(
		"the camera sends %.1f Mbit/s but bitrate_mbps is %g: lower its rate or raise bitrate_mbps",
		measuredMbps, p.camera.Load().Spec.BitrateMbps)}
}

func (s *services) describeSlowNode() cluster.Gap {
	return cluster.Gap{
		Cause: cluster.CauseCaptureStalled, Message: "capture node " + s.env.Config.Name + " was paused or too slow",
	}
}

// recordLoss ends the contiguous video. A loss that began while this node was not reading the
// socket is the cluster's, whatever the session reports.
func (p *pipeline) recordLoss(gap cluster.Gap) {
	videoEnd, now := p.segmenter.finishOpenSegment(), p.env.Clock.Now()
	switch wasStreaming := p.streamingSince.load() != 0; {
	case wasStreaming && p.pauses.explainsLoss(videoEnd, now),
		isConnectivityCause(gap.Cause) && p.hasLostTrial() && videoEnd < p.getSuccessorStart():
		gap = p.describeSlowNode()
	case wasStreaming && p.lastBackpressure.load() > videoEnd:
		gap = *p.backpressureGap.Load()
	}
	p.openGap(gap, videoEnd)
}

func (p *pipeline) openGap(gap cluster.Gap, videoEnd clock.Time) {
	p.streamingSince.store(0)
	p.backlog.isReceiving.Store(false)
	gap.Node = p.env.Config.Name
	p.gaps.setCause(gap, videoEnd, p.env.Clock.Now())
}

// hasLostTrial reports whether another node has taken the camera because it received or stored it sooner. A candidate
// also wins when a stalled camera resumes, so the move counts only if this node has stayed late after it.
func (p *pipeline) hasLostTrial() bool {
	move, hasMoved := p.getLostMove()
	// A dead owner's standby takes over however late it is, so that move compares no sessions.
	isPromotion := move.Reason == cluster.MoveOwnerDead && p.camera.Load().Spec.Priority == cluster.PriorityCritical
	// The winner's first keyframe was the first that it could get after this node had lost the camera.
	_, gopDuration := p.segmenter.getTiming()
	wasCutOff := p.lastArrival.load() < p.lateSince.load() && move.Time.Sub(p.lateUntil.load()) < redialInterval &&
		move.FirstKeyframe.Sub(p.lateSince.load()) <= gopDuration+silenceThreshold
	return hasMoved && !move.Reason.IsPlanned() && !isPromotion && move.FirstKeyframe != 0 && !p.isAssigned() &&
		(p.lateUntil.load().Sub(move.Time) > redialInterval || p.isStorageLate.Load() || wasCutOff) &&
		!p.wasCameraLinkSlow(move) && (move.Reason != cluster.MoveReceiveLate || !p.isRefusedByCamera())
}

// wasCameraLinkSlow reports whether move left a session that was slow but not cut off, on a node that control found no
// later than its peers. A node whose own link or CPU is short loses its cameras with MoveOwnerFailing.
func (p *pipeline) wasCameraLinkSlow(move cluster.Move) bool {
	arrival := p.lateArrival.load()
	return move.Reason == cluster.MoveReceiveLate && p.lateSince.load() < arrival && arrival < move.Time &&
		!p.isStorageLate.Load()
}

// getSuccessorStart returns a time from which the winner of the last trial received the camera too. A standby's
// FirstKeyframe is only the end of its latest gap.
func (p *pipeline) getSuccessorStart() clock.Time {
	start := p.camera.Load().LastMove.FirstKeyframe
	if since := p.successorSince.load(); since != 0 {
		_, gopDuration := p.segmenter.getTiming()
		return min(start, since.Add(stallThreshold+gopDuration))
	}
	return start
}

// observeReceiveDelay runs on each tick.
func (p *pipeline) observeReceiveDelay(now clock.Time) {
	if p.getReceiveDelay(now) > cluster.MaxTimelyDelay {
		if now.Sub(p.lateUntil.load()) > stallThreshold {
			p.lateSince.store(now)
		}
		if since := p.lateSince.load(); p.lateArrival.load() < since && p.lastArrival.load() > since {
			p.lateArrival.store(now)
		}
		p.lateUntil.store(now)
	}
	if p.isOwner() {
		p.isStorageLate.Store(p.getRecordNodeWait(now) > nodeStallThreshold)
	}
	p.reviseLateGaps(now)
}

// reviseLateGaps blames this node, after a lost trial, for the gaps since its session became late. They are the
// camera's if the session had recovered before the move, or only its link was slow.
func (p *pipeline) reviseLateGaps(now clock.Time) {
	move, hasMoved := p.getLostMove()
	// A gap in the log after the successor's first keyframe was in the successor's session too.
	interval := clock.Interval{Start: p.lateSince.load(), End: move.FirstKeyframe}
	switch lateUntil := p.lateUntil.load(); {
	case !hasMoved || now.Sub(lateUntil) > stallThreshold:
	case p.hasLostTrial():
		slow := p.describeSlowNode()
		interval.End = p.getSuccessorStart()
		p.gaps.reviseConnectivityGaps(interval, p.publisher, func(gap *cluster.Gap) {
			gap.Cause, gap.Message = slow.Cause, slow.Message
		})
	case lateUntil < move.Time && p.lastArrival.load() > p.lateSince.load(), p.wasCameraLinkSlow(move):
		p.gaps.reviseConnectivityGaps(interval, p.publisher, func(gap *cluster.Gap) { gap.IsConfirmed = true })
	}
}
