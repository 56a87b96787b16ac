package capture

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/livefeed"
	"github.com/faircam/faircam/internal/media/mp4mux"
	"github.com/faircam/faircam/internal/role/capture/device"
	"github.com/faircam/faircam/internal/role/capture/mediaclock"
	"github.com/faircam/faircam/internal/role/capture/rtsp"
)

// cameraBufferDuration is how long a typical camera buffers before it discards frames.
const cameraBufferDuration = 2 * time.Second

// mainStream receives a camera's main stream, for its segmenter and its live view. It runs on one goroutine.
type mainStream struct {
	*services
	assignment *assignment
	reception  *reception
	local      *localWriter
	follower   *follower
	observer   *gapObserver
	dialer     *dialer
	ranks      *sessionRanks
	contract   *rateContract
	feed       livefeed.Feed
	source     mainSource
}

// mainSource is the state of a mainStream for its current URL.
type mainSource struct {
	client       *rtsp.Client
	stream       *device.Stream
	sessionClock *mediaclock.Session
	session      *rtspSession
	refusedSince clock.Time
	repeats      repeatFilter
	liveStart    mp4mux.StartFilter
}

func (m *mainStream) run(ctx context.Context, source streamSource) {
	options := m.buildClientOptions(source)
	// Only the frame that ends a segment affects the recording lag.
	options.BatchReads, options.GetUrgentTime = true, m.reception.segmenter.predictSegmentEnd
	options.CameraClock, options.IsWatched, options.IsRecording = &m.dialer.cameraClock, m.feed.HasViewers, true
	options.GetRefreshMode, options.OnCorruption = m.assignment.getRefreshMode, m.recordCorruption
	options.CanMarkFrames = func() bool { return m.control.HasClusterVersion(cluster.FormatVersion3) }
	stream := m.dialer.openDeviceStream(&options, device.StreamOptions{
		GetRank: m.ranks.getMainStreamRank, GetDeclaredLimit: m.ranks.getMainStreamLimit, GetConflict: m.ranks.getMainStreamConflict,
	})
	defer stream.Close()
	m.source = mainSource{client: rtsp.NewClient(options), stream: stream}
	defer m.source.client.Close()
	m.reception.state.update(func(state *receptionState) { state.client, state.stream = m.source.client, stream })
	if m.reception.segmenter.getReceivedUntil() != 0 {
		m.recordLoss(cluster.Gap{Cause: cluster.CauseStarting, Message: "the camera's URL changed"})
	}
	repeatAttempts(ctx, func() {
		for m.runAttempt(ctx) {
			concurrency.Sleep(ctx, tickInterval)
		}
	})
	m.reception.segmenter.finishOpenSegment()
	m.reception.backlog.isReceiving.Store(false)
}

// runAttempt runs one session. It returns true if the camera should be dialed again at once, because the previous
// owner is just closing the only session that the camera allows.
func (m *mainStream) runAttempt(ctx context.Context) (isReleaseImminent bool) {
	isResuming := m.observer.gaps.getState().Cause != ""
	err := m.runSession(ctx)
	if ctx.Err() != nil {
		return false
	}
	m.source.stream.EndAttempt(err)
	if device.IsYield(err) {
		m.recordLoss(cluster.Gap{Cause: cluster.CauseDiscontinuity, Message: err.Error()})
		return false
	}
	return m.recordFailure(err, isResuming)
}

// recordFailure explains the gap after an attempt that ended with err, and returns the result of runAttempt.
func (m *mainStream) recordFailure(err error, isResuming bool) (isReleaseImminent bool) {
	now, move := m.env.Clock.Now(), m.assignment.getCamera().LastMove
	isRefused := !m.reception.isStreaming() && rtsp.IsRefusal(err)
	wasRefused := m.reception.getState().isRefused
	m.reception.state.update(func(state *receptionState) {
		state.isRefused, state.hasReachedCamera = isRefused, !errors.Is(err, syscall.ECONNREFUSED)
	})
	if isRefused && (!wasRefused || m.mayOtherNodeHaveSession(err)) {
		m.source.refusedSince = now
	}
	// Another node's session takes a moment to close, and until then a refusal is not the camera's fault.
	isAfterMove := m.assignment.isOwner() && now.Sub(move.Time) < stallThreshold
	if isRefused && now.Sub(m.source.refusedSince) < stallThreshold && !m.observer.hasInheritedOutage(move) &&
		(rtsp.IsSessionLimit(err) || isAfterMove && move.ClosesFirst || m.mayOtherNodeHaveSession(err)) {
		// An earlier fault of the camera has ended if another node has stored later video.
		gap := m.observer.gaps.getState()
		if gap.Cause == "" || !gap.isPublished && m.follower.getState().watermark.Sub(gap.since) > stallThreshold {
			m.recordLoss(cluster.Gap{Cause: cluster.CauseDiscontinuity, Message: fmt.Sprint("no second session: ", err)})
		}
		return isAfterMove
	}
	if isRefused && rtsp.MayBeSessionLimit(err) && now.Sub(m.source.refusedSince) >= stallThreshold {
		m.ranks.isMainStreamRefused.Store(true)
	}
	m.recordLoss(cluster.Gap{Cause: rtsp.GetCause(err), Message: fmt.Sprint(err)})
	if m.assignment.isOwner() && !rtsp.IsSessionLimit(err) { // A failed owner's session can outlast it.
		m.observer.gaps.confirmOutage(now)
	}
	// A stalled camera and a vanished one look alike until the next attempt.
	if isResuming || rtsp.GetCause(err) != cluster.CauseCameraStalled {
		m.observer.publishCause()
	}
	return false
}

// mayOtherNodeHaveSession reports whether a refusal is better explained by another node's session than by a fault
// of the camera.
func (m *mainStream) mayOtherNodeHaveSession(refusal error) bool {
	if _, isActiveElsewhere := m.local.findActiveNode(); isActiveElsewhere || !m.assignment.isOwner() {
		return true
	}
	return m.assignment.getCamera().Candidate != "" && rtsp.IsSessionLimit(refusal)
}

func (m *mainStream) runSession(ctx context.Context) error {
	session, err := m.dialer.dialCamera(ctx, m.source.client, m.source.stream)
	if err != nil {
		return err
	}
	defer session.Close()
	if m.observer.gaps.getState().Cause != cluster.CauseDiscontinuity {
		m.observer.publishCause()
	}
	if !session.IsResumed() {
		if err := m.encoder.scheduleSetup(ctx, m.assignment.id); err != nil {
			return err
		}
		if m.assignment.getCamera().Spec.Priority == cluster.PriorityCritical {
			m.encoder.setupQueue.Expedite(m.assignment.id) // A long wait would make the standby take over.
		}
		m.counters.sessions.Add(1)
	}
	return session.Run(ctx, func(frame media.Frame, lossBefore cluster.GapCause) error {
		m.gate.waitIfOverdue()
		if err := m.source.stream.ObserveFrame(); err != nil {
			return err
		}
		if sessionClock := m.source.client.GetSessionClock(); sessionClock != m.source.sessionClock {
			m.reception.state.update(func(state *receptionState) { state.isRefused = false })
			m.ranks.isMainStreamRefused.Store(false)
			m.source.sessionClock, m.source.session = sessionClock, &rtspSession{}
		}
		if lossBefore != "" {
			m.source.liveStart = mp4mux.StartFilter{}
		}
		if !m.source.liveStart.RejectFrame(frame) && m.source.repeats.acceptFrame(frame, m.env.Clock.Now()) {
			if lossBefore != "" {
				m.feed.MarkGap()
			}
			m.feed.Offer(frame)
		}
		received := newReceivedFrame(frame, m.source.sessionClock, m.source.session)
		received.clockStepCount = m.source.client.GetClockStepCount()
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

func (m *mainStream) receiveFrame(ctx context.Context, frame receivedFrame, lossBefore cluster.GapCause) error {
	now := m.env.Clock.Now()
	m.reception.state.update(func(state *receptionState) { state.lastArrival, state.frameInterval = now, frame.usualInterval })
	if m.contract.shouldDropFrame(frame.Frame, m.isDiskSpaceShort.Load()) {
		// Backpressure may have opened the gap already, and left the run for the next frame to continue.
		if videoEnd := m.reception.segmenter.endRun(); m.reception.isStreaming() {
			measuredMbps, _ := m.contract.getState()
			m.openGap(m.observer.describeOverRate(measuredMbps), videoEnd)
			m.observer.publishCause()
		}
		return nil
	}
	frame.isAfterLoss = lossBefore != ""
	if frame.isAfterLoss && m.reception.isStreaming() {
		m.recordLoss(describeLoss(lossBefore))
	}
	if runStart := m.reception.segmenter.addFrame(frame, now); runStart != 0 && !m.reception.isStreaming() {
		// If a silent connection has released its backlog, runStart is before the gap, which is then empty.
		m.reception.setStreamingSince(runStart)
		m.observer.gaps.closeGap(runStart)
	}
	if m.reception.backlog.hasCredit() {
		return nil
	}
	return m.applyBackpressure(ctx)
}

// describeLoss explains frames that are missing within a session.
func describeLoss(cause cluster.GapCause) cluster.Gap {
	switch cause {
	case cluster.CauseCorruptStream:
		return cluster.Gap{Cause: cause, Message: "the camera sent a frame that is malformed, incomplete or above 8 MiB"}
	case cluster.CauseDiscontinuity:
		return cluster.Gap{Cause: cause, Message: "the cluster clock stepped"}
	default:
		return cluster.Gap{Cause: cause, Message: "the camera skipped frames"}
	}
}

// applyBackpressure stops reading this camera's socket until its backlog has credit again.
func (m *mainStream) applyBackpressure(ctx context.Context) error {
	gap, start := m.observer.observeBackpressure(), m.env.Clock.Now()
	defer func() { m.reception.recordBackpressure(clock.Interval{Start: start, End: m.env.Clock.Now()}) }()
	buffered, cancel := context.WithTimeout(ctx, cameraBufferDuration)
	defer cancel()
	if m.reception.backlog.waitForCredit(buffered) == nil {
		return nil
	}
	m.openGap(gap, m.reception.segmenter.finishOpenSegment())
	m.observer.publishCause()
	return m.reception.backlog.waitForCredit(ctx)
}

// recordCorruption opens the gap at once, because the keyframe that ends it may be far away, or never be intact.
func (m *mainStream) recordCorruption() {
	if m.reception.isStreaming() || m.observer.gaps.getState().Cause == "" || m.reception.getState().lastArrival == 0 {
		m.recordLoss(describeLoss(cluster.CauseCorruptStream))
		m.observer.publishCause()
	}
}

// recordLoss ends the contiguous video. gap is the cause that the session reports.
func (m *mainStream) recordLoss(gap cluster.Gap) {
	videoEnd := m.reception.segmenter.finishOpenSegment()
	m.openGap(m.observer.explainLoss(gap, videoEnd), videoEnd)
}

func (m *mainStream) openGap(gap cluster.Gap, videoEnd clock.Time) {
	m.reception.setStreamingSince(0)
	m.observer.openGap(gap, videoEnd)
}
