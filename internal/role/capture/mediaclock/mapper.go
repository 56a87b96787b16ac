// Package mediaclock maps RTP timestamps to capture times on the cluster clock.
//
// It works in two stages. The timeline turns timestamps into media time: it unwraps them, removes
// clock steps, orders B-frames, and recognizes missing and resent frames. The anchor estimates the
// offset from media time to cluster time from the least-delayed frame or sender report. A delay can
// only make an arrival later, so a backlog or a batched read does not move that estimate.
package mediaclock

import (
	"cmp"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

const (
	minFrameSpacing = 100 * time.Microsecond
	// maxAnchorError bounds the difference between the times that two sessions give to one frame.
	maxAnchorError = 400 * time.Millisecond
)

// Sample describes one received frame.
type Sample struct {
	Timestamp     uint32     // RTP timestamp, 90 kHz
	Arrival       clock.Time // when its first packet was read
	Fingerprint   uint32     // hash of its contents
	Keyframe      bool
	ReorderDepth  int  // see bitstream.Format
	FramesMissing bool // packets before it are known to be lost or malformed
}

// Position locates a frame in its session's media time.
type Position struct {
	// LossBefore is true when the timestamps show that frames are missing before this one.
	LossBefore           bool
	sample               Sample
	decode, presentation time.Duration
	steppedBack          bool
	checkpoint           *checkpoint
}

// checkpoint is a session's state before a backward step. The step may be the start of resent video that
// this session never received, which shows only when the burst reaches a frame that it did.
type checkpoint struct {
	timeline timeline
	anchor   anchor
	restored bool
}

// Mapper keeps one camera stream's capture times strictly increasing across its sessions. The zero
// value is ready. A Mapper and its sessions are not safe for concurrent use.
type Mapper struct {
	lastTime             clock.Time
	lastKeyframeTime     clock.Time
	keyframeFingerprints [3]uint32 // of the last delivered keyframes, newest first
	lastSession          *Session
	cameraClock          cameraClock
	startHistory         startHistory
}

// Session maps the timestamps of one RTP session.
type Session struct {
	mapper             *Mapper
	timeline           timeline
	anchor             anchor
	lastDecode         time.Duration
	order              presentationOrder
	presentationOffset time.Duration
	// earlyReport is the first sender report that arrived before the first frame.
	earlyReport SenderReport
	checkpoint  *checkpoint
}

// SenderReport is the camera's statement that an RTP timestamp corresponds to a time on its clock.
type SenderReport struct {
	Timestamp  uint32
	CameraTime clock.Time
	Arrival    clock.Time
}

// StartSession begins a session whose PLAY request is sent at now.
func (m *Mapper) StartSession(now clock.Time) *Session {
	return &Session{
		mapper: m, timeline: timeline{history: new([historySize]uint64)},
		anchor: anchor{startedAt: now, cameraClock: &m.cameraClock, opening: opening{
			history: &m.startHistory, playTime: max(now, m.lastTime), previousEnd: m.lastTime,
		}},
	}
}

// IsTimeConfirmed reports whether the latest frame's capture time is known to include no queueing delay.
func (m *Mapper) IsTimeConfirmed() bool {
	return m.lastSession != nil && m.lastSession.anchor.opening.isConfirmed
}

// ObservePlayResponse records the arrival of the response to PLAY. transitDelay estimates how long it was in transit.
func (s *Session) ObservePlayResponse(arrival clock.Time, transitDelay time.Duration) {
	s.anchor.opening.responseTime, s.anchor.opening.responseArrival = arrival.Add(-transitDelay), arrival
}

// MarkStartMissing records that the camera discarded the session's first frames, so that the time of the
// PLAY request does not date the first one received.
func (s *Session) MarkStartMissing() { s.anchor.opening.isStartMissing = true }

// ObserveFrame locates the next received frame. It returns false for a frame received before.
func (s *Session) ObserveFrame(sample Sample) (Position, bool) {
	if s.anchor.anchored {
		s.checkpoint = nil
	}
	if s.timeline.isResent(sample, s.checkpoint != nil) {
		if saved := s.checkpoint; saved != nil {
			s.timeline, s.anchor, saved.restored = saved.timeline, saved.anchor, true
		}
		return Position{}, false
	}
	previous := s.timeline
	position := s.timeline.locateFrame(sample, s.anchor.getMediaTimeLimit(sample.Arrival))
	if position.steppedBack && s.anchor.anchored {
		s.checkpoint = &checkpoint{timeline: previous, anchor: s.anchor}
		s.anchor.reopen(sample.Arrival)
	}
	position.checkpoint = s.checkpoint
	s.anchor.observeFrame(position)
	if report := s.earlyReport; report.Arrival != 0 {
		s.earlyReport = SenderReport{}
		s.ObserveSenderReport(report)
	}
	return position, true
}

// ObserveSenderReport refines the mapping with an RTCP sender report.
func (s *Session) ObserveSenderReport(report SenderReport) {
	if s.timeline.frameCount == 0 {
		s.earlyReport = cmp.Or(s.earlyReport, report)
		return
	}
	mediaTime, lead := s.timeline.locateTimestamp(report.Timestamp)
	s.anchor.observeReport(report, mediaTime, lead)
}

// IsAnchored reports whether AssignTime may be called. A session can open with a backlog, whose age
// is known only once it has drained, so the caller holds frames until then. The same applies for a
// moment after a backward step.
func (s *Session) IsAnchored() bool { return s.anchor.anchored }

// ObserveIdle records that the caller has read everything that had arrived by now.
func (s *Session) ObserveIdle(now clock.Time) { s.anchor.observeIdle(now) }

// ObservePause records that the caller could not read for duration, until now.
func (s *Session) ObservePause(duration time.Duration, now clock.Time) {
	s.anchor.observePause(duration, now)
}

// ForceAnchor anchors the session on the frames observed so far, of which there must be at least one.
func (s *Session) ForceAnchor() { s.anchor.anchored = true }

// AdjustClock accounts for a step of the clock that arrival times are read from.
func (s *Session) AdjustClock(step time.Duration) {
	s.anchor.adjustClock(step)
	s.timeline.lastArrival = s.timeline.lastArrival.Add(step)
}

// GetFrameInterval returns the usual time between frames, or zero while it is unknown.
func (s *Session) GetFrameInterval() time.Duration {
	usual, _ := s.timeline.advances.getUsual()
	return usual
}

// AssignTime returns the capture time of a frame that is about to be delivered. It returns false if the
// video up to that frame was delivered already.
func (s *Session) AssignTime(position Position) (clock.Time, bool) {
	if position.checkpoint != nil && position.checkpoint.restored {
		return 0, false
	}
	mapper, sample := s.mapper, position.sample
	captureTime := s.anchor.opening.limitOrigin(s.anchor.origin).Add(position.decode)
	if mapper.lastSession == s {
		// A correction toward the past is spread over the next frames, at half their spacing.
		captureTime = max(captureTime, min(mapper.lastTime.Add((position.decode-s.lastDecode)/2), sample.Arrival))
	} else if mapper.wasDelivered(captureTime, sample, s.anchor.opening.isConfirmed) {
		return 0, false
	}
	presentationTime := captureTime
	if sample.ReorderDepth > 0 {
		captureTime, presentationTime = s.order.assignTimes(position, captureTime)
	}
	captureTime = max(captureTime, mapper.lastTime.Add(minFrameSpacing))
	s.presentationOffset = max(presentationTime.Sub(captureTime), 0)
	mapper.lastTime, mapper.lastSession, s.lastDecode = captureTime, s, position.decode
	if sample.Keyframe {
		copy(mapper.keyframeFingerprints[1:], mapper.keyframeFingerprints[:])
		mapper.lastKeyframeTime, mapper.keyframeFingerprints[0] = captureTime, sample.Fingerprint
	}
	return captureTime, true
}

// GetPresentationOffset returns the presentation time minus the decode time of AssignTime's last frame.
func (s *Session) GetPresentationOffset() time.Duration { return s.presentationOffset }

// wasDelivered reports whether an earlier session has delivered a new session's first keyframe.
func (m *Mapper) wasDelivered(captureTime clock.Time, sample Sample, isTimeConfirmed bool) bool {
	if sample.Arrival <= m.lastTime { // The cluster clock stepped back.
		return false
	}
	if captureTime <= m.lastTime {
		return true
	}
	// A constant picture repeats its keyframe, or alternates between two values of idr_pic_id.
	isUnique := m.keyframeFingerprints[1] != 0 && !slices.Contains(m.keyframeFingerprints[1:], sample.Fingerprint)
	return sample.Fingerprint == m.keyframeFingerprints[0] &&
		(captureTime.Sub(m.lastKeyframeTime) < maxAnchorError || isUnique && !isTimeConfirmed)
}
