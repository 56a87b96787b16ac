// Package mediaclock bounds the capture times of RTP frames. A Session works on clock.Reading.Monotonic, so that no
// correction of the cluster clock looks like a change of the camera's delay. A Converter gives the cluster times.
//
// It works in two stages. The first turns timestamps into media time: it unwraps them, removes clock steps, orders
// B-frames, and recognizes missing and resent frames. The second bounds the origin, which is the time of
// media time zero:
//
//   - No packet arrives before its timestamp, so the least-delayed frame or sender report gives the upper bound.
//   - A sender report is sent after the PLAY request, and a session starts at most one GOP before that request.
//     These give the lower bound.
//
// A frame's time is its upper bound, and its time error is the distance to its lower bound.
package mediaclock

import (
	"cmp"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

const minFrameSpacing = 100 * time.Microsecond

// Sample describes one received frame.
type Sample struct {
	Timestamp     uint32     // RTP timestamp, 90 kHz
	Arrival       clock.Time // when its first packet was read
	Fingerprint   uint32     // hash of its contents
	Keyframe      bool
	IsIDR         bool
	ReorderDepth  int  // see bitstream.Format
	FramesMissing bool // packets before it are known to be lost or malformed
}

// Position locates a frame in its session's media time.
type Position struct {
	// LossBefore is true when the timestamps show that frames are missing before this one.
	LossBefore bool
	// MayLowerRate is true if the only evidence of that loss is a long interval after a complete GOP.
	// ConfirmsLowerRate is true for the next frame if its interval is as long, so that there was no loss.
	MayLowerRate, ConfirmsLowerRate bool
	// RequiredLeadingCount is positive if the only evidence of that loss is the interval before an IDR picture. There was no
	// loss if that many frames with IsLeading follow, which are shown before that picture.
	RequiredLeadingCount int
	IsLeading            bool
	// SkippedCount is the number of frames that would fit into an unusually long interval before this one, or zero.
	SkippedCount int

	sample               Sample
	decode, presentation time.Duration
	latestOrigin         clock.Time // the upper bound of the origin when the frame arrived
	isAfterStep          bool
	steppedBack          bool
	checkpoint           *checkpoint
}

// IsAfterStep reports whether the camera's clock has stepped since the previous frame.
func (p Position) IsAfterStep() bool { return p.isAfterStep }

// checkpoint is a session's state before a backward step. The step may be the start of resent video that
// this session never received, which shows only when the burst reaches a frame that it did.
type checkpoint struct {
	state
	restored bool
}

type state struct {
	unwrapper unwrapper
	origin    originBounds
	startup   startupEstimator
	stepCount int
}

// Mapper holds what the sessions of one camera stream learn for later ones. The zero value is ready. A Mapper and
// its sessions are not safe for concurrent use.
type Mapper struct {
	// CameraClock is shared by the streams of one camera. If it is nil, StartSession creates one.
	CameraClock *CameraClock
	gopDuration time.Duration // the longest of the last session that measured one, or zero
}

// Session maps the timestamps of one RTP session.
type Session struct {
	state
	mapper     *Mapper
	playTime   clock.Time
	checkpoint *checkpoint

	// lastKeyframe is the media time of the latest keyframe, if keyframeCount is not zero.
	lastKeyframe  time.Duration
	keyframeCount int

	// earlyReport is the first sender report that arrived before the first frame.
	earlyReport         SenderReport
	hasReport           bool
	cameraOrigin        clock.Time // the origin on the camera's clock, by the last report
	previousReportBound clock.Time
	privateClock        CameraClock
	// offsetConfirmedSince is the arrival of the first of the consecutive reports that agree with CameraClock.
	offsetConfirmedSince clock.Time

	// These describe the last frame of AssignTime.
	lastTime           clock.Time
	lastDecode         time.Duration
	timeError          time.Duration
	presentationOffset time.Duration
	order              presentationOrder
}

// StartSession begins a session whose PLAY request is sent at now.
func (m *Mapper) StartSession(now clock.Time) *Session {
	m.CameraClock = cmp.Or(m.CameraClock, &CameraClock{})
	return &Session{mapper: m, playTime: now, state: state{unwrapper: unwrapper{history: new([historySize]uint64)}}}
}

// ObserveFrame locates the next received frame. It returns false for a frame received before.
func (s *Session) ObserveFrame(sample Sample) (Position, bool) {
	if s.startup.isAnchored {
		s.checkpoint = nil
	}
	if s.unwrapper.isResent(sample, s.checkpoint != nil) {
		if saved := s.checkpoint; saved != nil {
			s.state, saved.restored = saved.state, true
		}
		return Position{}, false
	}
	previous, mediaTimeLimit := s.unwrapper, sample.Arrival.Sub(s.origin.getLatest())
	if !s.startup.isAnchored {
		mediaTimeLimit += maxBacklog / 2
	}
	// All frames so far may be cached ones that a silence followed. Their arrival has then not shown their age.
	if mediaTime, _ := s.unwrapper.locateTimestamp(sample.Timestamp); s.origin.isInFirstWindow() &&
		s.origin.earliest.Add(mediaTime) <= sample.Arrival {
		mediaTimeLimit = max(mediaTimeLimit, mediaTime)
	}
	position := s.unwrapper.locateFrame(sample, mediaTimeLimit)
	if position.steppedBack && s.startup.isAnchored {
		s.checkpoint = &checkpoint{state: s.state}
		s.checkpoint.unwrapper = previous
		s.startup.restart(s.origin.getLatest(), sample.Arrival)
	}
	if position.isAfterStep {
		s.stepCount++
	}
	s.boundStart(position, previous.frameCount == 0)
	position.LossBefore = position.LossBefore || s.mayHaveLostInterFrames(position, previous)
	s.origin.observeFrame(position)
	if report := s.earlyReport; report.Arrival != 0 {
		s.earlyReport = SenderReport{}
		s.ObserveSenderReport(report)
	}
	position.checkpoint, position.latestOrigin = s.checkpoint, s.origin.getLatest()
	s.startup.observeFrame(position, position.latestOrigin)
	return position, true
}

// mayHaveLostInterFrames handles a session that has had only keyframes, and so has no usual interval. The camera has
// a low frame rate, or it discards the rest of each GOP, which it does only while it is behind.
func (s *Session) mayHaveLostInterFrames(position Position, previous unwrapper) bool {
	advance := position.presentation - convertToDuration(previous.newestTicks)
	if !position.sample.Keyframe || previous.frameCount == 0 || previous.interAdvances.count > 0 ||
		advance <= maxTimestampJitter {
		return false
	}
	origin := s.origin.getLatest()
	if position.presentation < maxQueueDelay { // The upper bound may still include a queue.
		origin = s.origin.earliest
	}
	lateness := position.sample.Arrival.Sub(origin.Add(position.presentation))
	if !s.hasReport && origin == s.origin.earliest { // That bound is up to two intervals before the capture.
		lateness -= 2 * advance
	}
	return lateness >= minLateness
}

// boundStart derives the lower bound from the PLAY request. Only a session that starts with a keyframe can start
// with cached video, and the keyframe after that one was captured after the request.
func (s *Session) boundStart(position Position, isFirst bool) {
	isKeyframe := position.sample.Keyframe
	switch {
	case isFirst && isKeyframe:
		s.origin.earliest = s.playTime.Add(-cmp.Or(s.mapper.gopDuration, maxQueueDelay))
	case isFirst:
		s.origin.earliest = s.playTime.Add(-maxEncoderDelay)
	case isKeyframe && s.keyframeCount < 2:
		s.origin.raiseEarliest(s.playTime.Add(-position.presentation))
	}
	if !isKeyframe {
		return
	}
	if s.keyframeCount == 1 {
		s.mapper.gopDuration = 0
	}
	if s.keyframeCount > 0 {
		s.mapper.gopDuration = min(max(s.mapper.gopDuration, position.presentation-s.lastKeyframe), maxBacklog)
	}
	s.lastKeyframe = position.presentation
	s.keyframeCount++
}

// IsAnchored reports whether AssignTime may be called. A session can start with a backlog, whose age is known only
// once it has drained, so the caller holds frames until then. The same applies for a moment after a backward step.
func (s *Session) IsAnchored() bool { return s.startup.isAnchored }

// ObserveIdle records that the caller has read everything that had arrived by now.
func (s *Session) ObserveIdle(now clock.Time) { s.startup.observeIdle(now) }

// ObservePause records that the caller could not read for duration, until now.
func (s *Session) ObservePause(duration time.Duration, now clock.Time) {
	s.startup.observePause(duration, now)
}

// ForceAnchor anchors the session on the frames observed so far, of which there must be at least one.
func (s *Session) ForceAnchor() { s.startup.isAnchored = true }

// GetFrameInterval returns the usual time between frames, or zero while it is unknown.
func (s *Session) GetFrameInterval() time.Duration {
	usual, _ := s.unwrapper.advances.getUsual()
	return usual
}

// AssignTime returns the upper bound of the capture time of a frame that is about to be delivered. The times of one
// session increase strictly. It returns false for a frame that has turned out to be resent.
func (s *Session) AssignTime(position Position) (clock.Time, bool) {
	if position.checkpoint != nil && position.checkpoint.restored {
		return 0, false
	}
	origin := s.origin.getLatest()
	if s.startup.isUnsettled {
		origin = max(origin, position.latestOrigin)
	}
	if s.origin.mayBeSlow && !s.hasReport { // Only the latest arrivals then give an upper bound.
		origin = max(origin, s.origin.window.bound)
	}
	captureTime := origin.Add(position.decode)
	if s.lastTime != 0 { // A correction toward the past is spread over the next frames, at half their spacing.
		captureTime = max(captureTime, min(s.lastTime.Add((position.decode-s.lastDecode)/2), position.sample.Arrival))
	}
	presentationTime := captureTime
	if position.sample.ReorderDepth > 0 {
		captureTime, presentationTime = s.order.assignTimes(position, captureTime)
	}
	// A decode time is an estimate, which can lie after the presentation time that bounds the origin.
	captureTime = max(min(captureTime, position.sample.Arrival), s.lastTime.Add(minFrameSpacing))
	s.presentationOffset = max(presentationTime.Sub(captureTime), 0)
	s.timeError = max(captureTime.Sub(s.origin.earliest.Add(min(position.decode, position.presentation))), 0) +
		minTimeError + s.origin.getSlowClockAllowance()
	s.lastTime, s.lastDecode = captureTime, position.decode
	return captureTime, true
}

// GetPresentationOffset returns the presentation time minus the decode time of AssignTime's last frame.
func (s *Session) GetPresentationOffset() time.Duration { return s.presentationOffset }

// GetTimeError returns how much earlier than its time AssignTime's last frame may have been captured.
func (s *Session) GetTimeError() time.Duration { return s.timeError }

// GetLowerBoundGain returns how much the session's evidence has raised its lower bound so far. The time error of a
// frame changes by the opposite of each later change of it.
func (s *Session) GetLowerBoundGain() time.Duration {
	return s.origin.gain - s.origin.getSlowClockAllowance()
}

// GetNextArrival returns when the next frame would arrive with the session's least delay, or zero before the first.
func (s *Session) GetNextArrival() clock.Time {
	if s.origin.latest == 0 {
		return 0
	}
	origin := s.origin.latest
	if s.origin.mayBeSlow && !s.hasReport { // Any other session would become as late, so a move gains nothing.
		origin = s.origin.lastBound
	}
	return origin.Add(s.origin.mediaTime + s.GetFrameInterval())
}

// Health describes the faults of a session's RTP clock.
type Health struct {
	// ClockRate is the clock's rate as a multiple of the declared one. It is zero unless the two differ.
	ClockRate float64
	StepCount int
}

// GetHealth returns the faults that the session has observed.
func (s *Session) GetHealth() Health {
	return Health{ClockRate: s.origin.getClockRate(), StepCount: s.stepCount}
}
