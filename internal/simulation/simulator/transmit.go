package simulator

import (
	"time"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/simulation/content"
	"github.com/faircam/faircam/internal/simulation/rtpwriter"
)

const (
	trickleInterval  = 50 * time.Millisecond
	poolTrimInterval = time.Minute
)

// getFrameTimestamp returns the RTP timestamp of a frame, which is its presentation time. An encoder
// with B-frames sends a P-frame when it is captured, so the other frames are older.
func (s *session) getFrameTimestamp(state *timeline, frame *content.Frame) uint32 {
	return s.getTimestamp(state, frame.CaptureTime, videoTrack) + convertToTicks(s.getPresentationOffset(frame), videoTrack)
}

func (s *session) getPresentationOffset(frame *content.Frame) time.Duration {
	if !frame.Format.BFrames {
		return 0
	}
	return time.Duration(frame.GetReorderOffset()-(content.BFrameGroupSize-1)) * time.Second / time.Duration(s.stream.FPS)
}

// getFrameBuffer returns an empty buffer that fits the packets of a frame of frameSize bytes, unless they
// are unusually small. Buffers of the right size keep a burst of keyframes from growing the heap.
func getFrameBuffer(frameSize int) *bufferpool.Buffer {
	buffer := bufferpool.Get(frameSize + frameSize/32 + 256)
	buffer.Bytes = buffer.Bytes[:0]
	return buffer
}

// reserveKeyframeBuffers fills the pool for the aligned keyframes of returning cameras. Faulting that
// memory in at their return would make the simulator late.
func reserveKeyframeBuffers(cameras []*camera, factor float64) {
	const maxReservedBytes = 1 << 30
	reservedBytes := 0
	for _, returning := range cameras {
		for _, stream := range returning.streams {
			size := int(min(stream.deltaFrameSize*stream.config.KeyframeRatio*(1+stream.config.BitrateVariation)*factor,
				maxFrameSize))
			reservedBytes += size
			if reservedBytes > maxReservedBytes {
				return
			}
			buffer := getFrameBuffer(size)
			defer buffer.Release()
			clear(buffer.Bytes[:size])
		}
	}
}

// packetizeFrame returns the packets of the frame sequence. The caller releases them.
func (s *session) packetizeFrame(state *timeline, sequence uint64) *bufferpool.Buffer {
	frame := s.stream.describeFrame(state, sequence)
	s.hasChangedFormat = s.hasChangedFormat || frame.Format != s.stream.config.getFormat(s.describedChangedFormat)
	includeParameterSets := s.hasChangedFormat || s.behavior.ParameterSets != ParameterSetsSDPOnly
	frameData, packets := getFrameBuffer(frame.Size), getFrameBuffer(frame.Size)
	defer frameData.Release()
	frameData.Bytes = s.stream.camera.generator.AppendFrame(frameData.Bytes, &frame, includeParameterSets)
	packets.Bytes = s.tracks[videoTrack].AppendFrame(packets.Bytes, frameData.Bytes, s.getFrameTimestamp(state, &frame))
	return packets
}

// sendNextFrame sends the frame nextSequence, as the faults at its capture time alter it.
func (s *session) sendNextFrame(state *timeline) error {
	sequence := s.nextSequence
	captureTime := s.stream.GetCaptureTime(sequence)
	if fault := state.findFault(captureTime, FaultResend); fault != nil &&
		fault.getPeriodStart(captureTime) > s.lastResendTime {
		s.lastResendTime = fault.getPeriodStart(captureTime)
		return s.resendFrames(state, s.stream.getLastKeyframe(state, captureTime.Add(-fault.Offset)))
	}
	if fault := state.findFault(captureTime, FaultEndlessFrame); fault != nil {
		return s.extendEndlessFrame(state, fault)
	}
	packets := s.packetizeFrame(state, sequence)
	defer packets.Release()
	if fault := state.findFault(captureTime, FaultMalformed, FaultPacketLoss); fault != nil {
		if draw := s.stream.camera.getRandom(randomDefect, sequence) / fault.Factor; draw < 1 {
			s.discardFrames(sequence+1, fault.Kind)
			if fault.Kind == FaultPacketLoss {
				return s.writePackets(state, rtpwriter.DropPacket(packets.Bytes))
			}
			return s.writePackets(state, rtpwriter.CorruptPacket(packets.Bytes, int(draw*float64(rtpwriter.DefectCount))))
		}
	}
	s.flushDiscard()
	if err := s.writePackets(state, packets.Bytes); err != nil {
		return err
	}
	s.nextSequence++
	s.simulator.counters.framesSent.Add(1)
	return nil
}

func (s *session) resendFrames(state *timeline, firstSequence uint64) error {
	for sequence := firstSequence; sequence < s.nextSequence; sequence++ {
		packets := s.packetizeFrame(state, sequence)
		err := s.writePackets(state, packets.Bytes)
		packets.Release()
		if err != nil {
			return err
		}
	}
	return nil
}

// extendEndlessFrame sends more of the unfinished frame instead of the frame nextSequence.
func (s *session) extendEndlessFrame(state *timeline, fault *scheduledFault) error {
	isFirst := s.endlessFault != fault
	if isFirst {
		frame := s.stream.describeFrame(state, s.nextSequence)
		s.endlessFault, s.endlessTimestamp = fault, s.getFrameTimestamp(state, &frame)
	}
	size := min(fault.Factor*s.stream.getBytesPerSecond()/float64(s.stream.FPS), maxFrameSize)
	packets := getFrameBuffer(int(size))
	defer packets.Release()
	packets.Bytes = s.tracks[videoTrack].AppendUnfinishedFragments(packets.Bytes, int(size), s.endlessTimestamp, isFirst)
	s.discardFrames(s.nextSequence+1, fault.Kind)
	return s.writePackets(state, packets.Bytes)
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
		packets = packets[size:]
		if size < partSize {
			pause = pause * time.Duration(size) / time.Duration(partSize)
		}
		if _, err := s.waitUntil(min(state.now.Add(pause), fault.end), nil); err != nil {
			return err
		}
	}
	return nil
}
