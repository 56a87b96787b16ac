package simulator

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/simulation/rtpwriter"
)

// wrapDelay is the time into a session at which WrapTimestamp and WrapSequence take effect.
const wrapDelay = 2 * time.Second

// session is an RTSP session. Its buffer is the range of frames from nextSequence to the present.
type session struct {
	*connection
	id     uint64
	tracks [len(trackFormats)]*rtpwriter.Track // nil unless set up

	isPlaying       bool
	startedAt       clock.Time
	lastKeepalive   clock.Time
	nextReportTime  clock.Time
	nextPacketTimes [len(trackFormats)]clock.Time
	// The RTP timestamp is timestampBase at timestampOrigin.
	timestampOrigin clock.Time
	timestampBase   uint32

	nextSequence uint64
	replayEnd    clock.Time // of a session of cardStream
	// pendingDiscard grows while consecutive frames are discarded for one cause.
	pendingDiscard Entry
	// hasChangedFormat is true once a frame has differed from the format in the SDP.
	hasChangedFormat bool
	lastResendTime   clock.Time
	endlessFault     *scheduledFault // the last FaultEndlessFrame that this session began
	endlessTimestamp uint32
}

// getName returns the identifier in the Session header.
func (s *session) getName() string { return fmt.Sprintf("%08X", s.id) }

func (s *session) newEntry(entryType EntryType) Entry {
	return Entry{Type: entryType, Camera: s.stream.camera.config.ID, Stream: s.stream.name, Session: s.id}
}

func convertToTicks(duration time.Duration, kind trackKind) uint32 {
	clockRate, seconds, remainder := trackFormats[kind].clockRate, int64(duration/time.Second), int64(duration%time.Second)
	if remainder < 0 {
		seconds, remainder = seconds-1, remainder+1e9
	}
	return uint32(seconds*clockRate + (remainder*clockRate+5e8)/1e9)
}

// getTimestamp returns the RTP timestamp of instant on a track.
func (s *session) getTimestamp(state *timeline, instant clock.Time, kind trackKind) uint32 {
	elapsed := s.stream.camera.applyDrift(instant.Sub(s.timestampOrigin))
	return s.timestampBase + convertToTicks(elapsed+state.sumClockSteps(ClockRTP, instant), kind)
}

func (s *session) startPlaying(state *timeline) {
	s.isPlaying, s.startedAt, s.lastKeepalive = true, state.now, state.now
	s.nextSequence = s.chooseFirstSequence(state)
	s.timestampOrigin, s.timestampBase = s.stream.GetCaptureTime(s.nextSequence), rand.Uint32()
	if s.behavior.WrapTimestamp {
		s.timestampBase = -convertToTicks(wrapDelay, videoTrack)
	}
	if s.behavior.WrapSequence {
		packetRate := s.stream.getBytesPerSecond()/float64(s.behavior.PacketSize) + 2*float64(s.stream.FPS)
		s.tracks[videoTrack].SequenceNumber = -uint16(min(packetRate*wrapDelay.Seconds(), 60000))
	}
	if s.behavior.UnsolicitedTracks {
		s.addUnsolicitedTracks()
	}
}

func (s *session) chooseFirstSequence(state *timeline) uint64 {
	for _, fault := range state.faults {
		if fault.Kind == FaultBacklog && fault.Start <= state.now && state.now < fault.end.Add(s.behavior.BufferDuration) &&
			!fault.backlogSent[s.stream.index].Load() {
			return s.stream.getNextKeyframe(state, fault.Start)
		}
	}
	switch s.behavior.SessionStart {
	case StartAtNextKeyframe:
		return s.stream.getNextKeyframe(state, state.now)
	case StartAtLastKeyframe:
		return s.stream.getLastKeyframe(state, state.now)
	}
	return s.stream.GetNextSequence(state.now)
}

// run streams until the session ends, and returns the reason.
func (s *session) run() (err error) {
	s.stream.camera.sessionCount.Add(1)
	defer s.stream.camera.sessionCount.Add(-1)
	s.simulator.counters.sessions.Add(1)
	defer s.simulator.counters.sessions.Add(-1)
	entry := s.newEntry(EntrySessionStart)
	entry.Start, entry.FirstSequence = s.startedAt, s.nextSequence
	s.simulator.log.appendEntry(entry)

	for err == nil {
		err = s.runStep()
	}

	s.flushDiscard()
	entry.Type, entry.End, entry.EndSequence, entry.Reason = EntrySessionEnd, s.simulator.Now(), s.nextSequence,
		err.Error()
	if outage, ok := errors.AsType[faultError](err); ok {
		entry.Fault = outage.fault.Kind
	}
	s.simulator.log.appendEntry(entry)
	return err
}

// runStep answers one request, sends one frame, or waits.
func (s *session) runStep() error {
	if len(s.requests) > 0 {
		return s.handleRequest(<-s.requests)
	}
	state := s.stream.getTimeline()
	if err := s.checkOutage(&state); err != nil {
		return err
	}
	s.congestion.fault = state.findFault(state.now, FaultCongest, FaultSharedUplink)
	if s.behavior.Keepalive == KeepaliveAny {
		s.lastKeepalive = max(s.lastKeepalive, clock.Time(s.lastPacketTime.Load()))
	}
	if state.now.Sub(s.lastKeepalive) > s.behavior.SessionTimeout {
		return errSessionTimeout
	}
	if err := s.sendAuxiliaryPackets(&state); err != nil {
		return err
	}
	if dueTime := s.advanceBuffer(&state); dueTime > state.now {
		request, err := s.waitUntil(min(dueTime, state.now.Add(pollInterval)), s.requests)
		if request != nil {
			return s.handleRequest(request)
		}
		return err
	}
	return s.sendNextFrame(&state)
}

func (s *session) checkOutage(state *timeline) error {
	if fault := state.findOutage(s.startedAt); fault != nil {
		return faultError{fault}
	}
	return nil
}

// advanceBuffer discards the frames that no longer fit the buffer, up to a keyframe, and returns the
// time at which the next frame is due.
func (s *session) advanceBuffer(state *timeline) clock.Time {
	if fault := state.findFault(state.now, FaultFreezeVideo, FaultBacklog); fault != nil {
		return fault.end
	}
	captureTime, bufferDuration := s.stream.GetCaptureTime(s.nextSequence), s.behavior.BufferDuration
	for _, fault := range state.faults {
		// The client has as long to read a backlog as it took to build up.
		if heldDuration := fault.end.Sub(fault.Start); fault.Kind == FaultBacklog && fault.end <= state.now &&
			state.now.Sub(fault.end) < heldDuration+s.behavior.BufferDuration {
			bufferDuration += heldDuration
			fault.backlogSent[s.stream.index].Store(true)
		}
	}
	if oldest := state.now.Add(-bufferDuration); captureTime < oldest {
		keyframe := s.stream.getNextKeyframe(state, oldest)
		if !s.behavior.DropsBeforePacketizing {
			// Each discarded frame takes one sequence number, within the RTP limit for a valid jump.
			s.tracks[videoTrack].SequenceNumber += uint16(min(keyframe-s.nextSequence, 1000))
		}
		s.discardFrames(keyframe, state.findDelayCause(captureTime))
		s.flushDiscard()
	}
	return s.stream.GetCaptureTime(s.nextSequence)
}

// discardFrames advances nextSequence to endSequence and accounts for the frames in between.
func (s *session) discardFrames(endSequence uint64, cause FaultKind) {
	if s.pendingDiscard.EndSequence != s.nextSequence || s.pendingDiscard.Fault != cause {
		s.flushDiscard()
		s.pendingDiscard = s.newEntry(EntryDiscard)
		s.pendingDiscard.Fault = cause
		s.pendingDiscard.FirstSequence, s.pendingDiscard.Start = s.nextSequence, s.stream.GetCaptureTime(s.nextSequence)
	}
	s.pendingDiscard.EndSequence, s.pendingDiscard.End = endSequence, s.stream.GetCaptureTime(endSequence)
	s.simulator.counters.framesDiscarded.Add(endSequence - s.nextSequence)
	s.nextSequence = endSequence
}

func (s *session) flushDiscard() {
	if s.pendingDiscard.Type != "" {
		s.simulator.log.appendEntry(s.pendingDiscard)
		s.pendingDiscard = Entry{}
	}
}
