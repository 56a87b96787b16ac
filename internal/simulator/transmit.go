package simulator

import (
	"sync"
	"time"

	"github.com/faircam/faircam/internal/simulator/content"
	"github.com/faircam/faircam/internal/simulator/rtpwriter"
)

const trickleInterval = 50 * time.Millisecond

// frameBuffers are shared by all sessions, so that memory follows the number of writes in progress.
type frameBuffers struct{ frameData, packets []byte }

var frameBufferPool = sync.Pool{New: func() any { return new(frameBuffers) }}

// getFrameTimestamp returns the RTP timestamp of a frame, which is its presentation time. An encoder
// with B-frames sends a P-frame when it is captured, so the other frames are older.
func (s *session) getFrameTimestamp(state *timeline, frame *content.Frame) uint32 {
	timestamp := s.getTimestamp(state, frame.CaptureTime, videoTrack)
	if frame.Format.BFrames {
		frameCount := frame.GetReorderOffset() - (content.BFrameGroupSize - 1)
		timestamp += convertToTicks(time.Duration(frameCount)*time.Second/time.Duration(s.stream.FPS), videoTrack)
	}
	return timestamp
}

// packetizeFrame fills buffers.packets with the packets of the frame sequence.
func (s *session) packetizeFrame(state *timeline, sequence uint64, buffers *frameBuffers) {
	frame := s.stream.describeFrame(state, sequence)
	s.hasChangedFormat = s.hasChangedFormat || frame.Format != s.stream.config.getFormat(s.describedChangedFormat)
	includeParameterSets := s.hasChangedFormat || s.behavior.ParameterSets != ParameterSetsSDPOnly
	buffers.frameData = s.stream.camera.generator.AppendFrame(buffers.frameData[:0], &frame, includeParameterSets)
	buffers.packets = s.tracks[videoTrack].AppendFrame(buffers.packets[:0], buffers.frameData, s.getFrameTimestamp(state, &frame))
}

// sendNextFrame sends the frame nextSequence, as the faults at its capture time alter it.
func (s *session) sendNextFrame(state *timeline) error {
	buffers := frameBufferPool.Get().(*frameBuffers)
	defer frameBufferPool.Put(buffers)
	sequence := s.nextSequence
	captureTime := s.stream.GetCaptureTime(sequence)
	if fault := state.findFault(captureTime, FaultResend); fault != nil && fault.getPeriodStart(captureTime) > s.lastResendTime {
		s.lastResendTime = fault.getPeriodStart(captureTime)
		return s.resendFrames(state, s.stream.getLastKeyframe(state, captureTime.Add(-fault.Offset)), buffers)
	}
	if fault := state.findFault(captureTime, FaultEndlessFrame); fault != nil {
		return s.extendEndlessFrame(state, fault, buffers)
	}
	s.packetizeFrame(state, sequence, buffers)
	if fault := state.findFault(captureTime, FaultMalformed, FaultPacketLoss); fault != nil {
		if draw := s.stream.camera.getRandom(randomDefect, sequence) / fault.Factor; draw < 1 {
			s.discardFrames(sequence+1, fault.Kind)
			if fault.Kind == FaultPacketLoss {
				return s.writePackets(state, rtpwriter.DropPacket(buffers.packets))
			}
			return s.writePackets(state, rtpwriter.CorruptPacket(buffers.packets, int(draw*float64(rtpwriter.DefectCount))))
		}
	}
	s.flushDiscard()
	if err := s.writePackets(state, buffers.packets); err != nil {
		return err
	}
	s.nextSequence++
	s.simulator.counters.framesSent.Add(1)
	return nil
}

func (s *session) resendFrames(state *timeline, firstSequence uint64, buffers *frameBuffers) error {
	for sequence := firstSequence; sequence < s.nextSequence; sequence++ {
		s.packetizeFrame(state, sequence, buffers)
		if err := s.writePackets(state, buffers.packets); err != nil {
			return err
		}
	}
	return nil
}

// extendEndlessFrame sends more of the unfinished frame instead of the frame nextSequence.
func (s *session) extendEndlessFrame(state *timeline, fault *scheduledFault, buffers *frameBuffers) error {
	isFirst := s.endlessFault != fault
	if isFirst {
		frame := s.stream.describeFrame(state, s.nextSequence)
		s.endlessFault, s.endlessTimestamp = fault, s.getFrameTimestamp(state, &frame)
	}
	size := min(fault.Factor*s.stream.getBytesPerSecond()/float64(s.stream.FPS), maxFrameSize)
	buffers.packets = s.tracks[videoTrack].AppendUnfinishedFragments(buffers.packets[:0], int(size), s.endlessTimestamp, isFirst)
	s.discardFrames(s.nextSequence+1, fault.Kind)
	return s.writePackets(state, buffers.packets)
}

// writePackets writes the packets of a frame in the pattern that the behavior and faults select.
func (s *session) writePackets(state *timeline, packets []byte) error {
	s.simulator.counters.bytesSent.Add(uint64(len(packets)))
	if fault := state.findFault(state.now, FaultFreeze, FaultTrickle); fault != nil {
		return s.writeSlowly(fault, packets)
	}
	if !s.behavior.PacketAtATime {
		return s.writeBytes(packets)
	}
	for len(packets) > 0 {
		packet, rest := rtpwriter.CutPacket(packets)
		if err := s.writeBytes(packet); err != nil {
			return err
		}
		packets = rest
	}
	return nil
}

// writeSlowly writes packets in parts with pauses while fault, a freeze or a trickle, lasts.
func (s *session) writeSlowly(fault *scheduledFault, packets []byte) error {
	// A freeze stops one byte before the end of a packet. A trickle sends a part in each interval.
	_, middleEnd := rtpwriter.FindMiddlePacket(packets)
	partSize, nextPartSize := middleEnd-1, 0
	if fault.Kind == FaultTrickle {
		partSize = max(1, int(fault.Factor*s.stream.getBytesPerSecond()*trickleInterval.Seconds()))
		nextPartSize = partSize
	}
	for ; len(packets) > 0; partSize = nextPartSize {
		state := s.stream.getTimeline()
		if err := s.checkOutage(&state); err != nil {
			return err
		}
		if !fault.isActive(state.now) {
			return s.writeBytes(packets)
		}
		size, pause := min(partSize, len(packets)), trickleInterval
		if err := s.writeBytes(packets[:size]); err != nil {
			return err
		}
		if packets = packets[size:]; size < partSize {
			pause = pause * time.Duration(size) / time.Duration(partSize)
		}
		if _, err := s.waitUntil(min(state.now.Add(pause), fault.end), nil); err != nil {
			return err
		}
	}
	return nil
}
