package rtsp

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"strconv"
	"time"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/capture/mediaclock"
)

const (
	batchReadSize     = 128 << 10
	maxBatchSize      = 4 << 20
	blockingReadSize  = 16 << 10
	idleCheckInterval = 125 * time.Millisecond
	// After this much silence a frame that has its marker bit no longer waits for the next frame.
	markerFlushSilence = 150 * time.Millisecond
)

// receiver reads one playing session on the caller's goroutine. It allocates nothing per packet or frame.
type receiver struct {
	sessionControl
	schedule     readSchedule
	readDeadline time.Time
	// now and arrival are the same instant, just after the latest read, as a standard time and as a
	// clock.Reading.Monotonic.
	now     time.Time
	arrival clock.Time

	source       sourceFilter
	packet       rtpPacket // the latest, kept here so that it is not allocated
	scaler       timestampScaler
	isWatched    func() bool
	defects      Defects
	depacketizer depacketizer
	pipeline     pipeline
	watchdog     watchdog
	tracker      *progressTracker
	packetCount  int
	// payloadTypeSeen is true once a packet had the payload type that the SDP declares.
	payloadTypeSeen bool
}

func newReceiver(negotiated *negotiation, options Options, mapper *mediaclock.Mapper) *receiver {
	r := &receiver{
		sessionControl: sessionControl{negotiation: negotiated},
		schedule:       newReadSchedule(options),
		tracker:        &progressTracker{},
	}
	r.now, r.arrival = time.Now(), options.Clock.GetReading().Monotonic
	r.pipeline = pipeline{
		parameters: newParameterTracker(r.track), timing: mapper.StartSession(r.arrival), clock: options.Clock,
		isRecording: options.IsRecording, onDiscard: options.OnDiscard, onCorruption: options.OnCorruption,
		getRefreshMode: options.GetRefreshMode, canMarkFrames: options.CanMarkFrames,
	}
	if options.GetRefreshMode == nil {
		r.pipeline.getRefreshMode = func() cluster.RefreshMode { return cluster.RefreshByKeyframes }
	}
	if options.CanMarkFrames == nil {
		r.pipeline.canMarkFrames = func() bool { return true }
	}
	r.depacketizer.assembler = assembler{
		codec: r.track.codec, lowLatency: !options.BatchReads, handleUnit: r.pipeline.handleUnit,
		markerProbation: initialMarkerProbation,
	}
	r.depacketizer.hasDecodingOrder, r.scaler.clockRate, r.isWatched = r.track.hasDecodingOrder, int64(r.track.clockRate),
		options.IsWatched
	declared, err := strconv.ParseUint(findParameter(r.transport, "ssrc"), 16, 32)
	r.source = sourceFilter{handlePacket: r.depacketizePacket, ssrc: uint32(declared), isDeclared: err == nil}
	return r
}

// receiveFrames delivers frames until an error. It calls checkAbort between reads, and after an error
// from it delivers nothing more.
func (r *receiver) receiveFrames(ctx context.Context, handler FrameHandler, checkAbort func() error) error {
	r.pipeline.handler, r.watchdog = handler, watchdog{}
	_, err := r.processMessages(true)
	for err == nil && r.pipeline.handlerErr == nil {
		if err = ctx.Err(); err == nil {
			err = r.receiveOnce()
		}
		r.pipeline.handlerErr = cmp.Or(r.pipeline.handlerErr, checkAbort())
	}
	r.depacketizer.flushMarked()
	r.pipeline.deliverBufferedFrames()
	return cmp.Or(r.pipeline.handlerErr, err)
}

func (r *receiver) receiveOnce() (err error) {
	var waited time.Duration
	// Reads are not batched while the clock is being anchored, so that arrival times are exact.
	isWatched := r.isWatched != nil && r.isWatched()
	if r.pipeline.timing.IsAnchored() && !isWatched {
		waited = r.schedule.getSleepDuration(r.pipeline.clock.Now(), r.pipeline.recentTimes)
	}
	r.publishProgress(waited)
	r.socket.SuppressWakeups(waited > 0)
	if waited > 0 {
		time.Sleep(waited)
		err = r.receiveBatch()
	} else {
		waited, err = r.receiveNext()
	}
	if err != nil {
		return err
	}
	r.source.switchIfSilent(r.arrival, r.pipeline.timing.GetFrameInterval())
	if isWatched && len(r.unread) == 0 {
		r.depacketizer.flushMarked()
	}
	return r.superviseSession(waited)
}

func (r *receiver) superviseSession(waited time.Duration) error {
	discarding := r.depacketizer.unit.corrupt || r.pipeline.brokenBy == cluster.CauseCorruptStream
	if err := r.watchdog.checkProgress(waited, r.packetCount, &r.pipeline, discarding); err != nil {
		return err
	}
	if r.watchdog.packets.elapsed >= markerFlushSilence {
		r.depacketizer.flushMarked()
	}
	return r.sendKeepaliveIfDue(r.now)
}

// receiveNext processes data as soon as it arrives.
func (r *receiver) receiveNext() (waited time.Duration, err error) {
	start := time.Now()
	if r.readDeadline.Sub(start) < idleCheckInterval {
		r.readDeadline = start.Add(2 * idleCheckInterval)
		_ = r.socket.SetReadDeadline(r.readDeadline)
	}
	r.socket.SetNonBlocking(false)
	drained, err := r.readSocket(blockingReadSize)
	if err == nil {
		_, err = r.processMessages(true)
	}
	if drained || r.now.Sub(start) > time.Millisecond && r.conn != net.Conn(r.socket) { // TLS never reports drained.
		r.pipeline.observeIdle(r.arrival)
	}
	return r.now.Sub(start), err
}

// receiveBatch drains the socket through a pooled buffer that it does not keep.
func (r *receiver) receiveBatch() (err error) {
	r.socket.SetNonBlocking(true)
	r.schedule.batchSize = 0
	for drained := false; !drained && err == nil && r.pipeline.handlerErr == nil && r.schedule.batchSize < maxBatchSize; {
		if drained, err = r.readSocket(batchReadSize); err == nil {
			r.schedule.batchSize += len(r.unread)
			_, err = r.processMessages(true)
		}
	}
	r.replaceBuffer(len(r.unread))
	return err
}

// pollVideo reports without blocking whether a video packet is waiting. It keeps the session alive.
func (r *receiver) pollVideo() (found bool, err error) {
	const maxReadCount = 16
	r.socket.SetNonBlocking(true)
	found, err = r.processMessages(false)
	for readCount, drained := 0, false; !found && !drained && err == nil && readCount < maxReadCount; readCount++ {
		if drained, err = r.readSocket(blockingReadSize); err == nil {
			found, err = r.processMessages(false)
		}
	}
	if err != nil || found {
		return found, err
	}
	return false, r.sendKeepaliveIfDue(r.now)
}

func (r *receiver) readSocket(readSize int) (drained bool, err error) {
	if drained, err = r.fillBuffer(readSize); err != nil && errors.Is(err, os.ErrDeadlineExceeded) {
		err = nil
	}
	previousRead := r.now
	r.now, r.arrival = time.Now(), r.pipeline.clock.GetReading().Monotonic
	if pause := r.now.Sub(previousRead) - maxCountedWait; pause > idleCheckInterval {
		r.pipeline.timing.ObservePause(pause, r.arrival)
	}
	return drained, err
}

// processMessages handles the complete messages in the buffer. Without consumeVideo it stops before the
// first video packet and returns true.
func (r *receiver) processMessages(consumeVideo bool) (foundVideo bool, err error) {
	for {
		parsed, size, err := r.parseNextMessage()
		if r.packetCount == 0 && !r.hasOtherTracks && len(parsed.packet) > rtpHeaderSize &&
			int(parsed.packet[1]&^rtpMarkerFlag) == r.track.payloadType {
			r.videoChannel = parsed.channel // Some cameras use another channel than they declare.
		}
		switch {
		case size == 0:
			return false, err
		case parsed.response != nil:
			err = r.handleResponse(parsed.response)
		case parsed.request != nil:
			err = r.answerRequest(parsed.request)
		case parsed.isUnknown:
			r.depacketizer.followsUnknownBytes = true
			r.defects.UnknownByteCount++
		case len(parsed.packet) == 0:
		case parsed.channel == r.videoChannel && !consumeVideo:
			return true, nil
		case parsed.channel == r.videoChannel:
			r.handleVideoPacket(parsed.packet)
		case parsed.channel == r.videoChannel+1:
			r.handleControlPacket(parsed.packet)
		}
		r.unread = r.unread[size:]
		if err != nil {
			return false, err
		}
	}
}

func (r *receiver) handleControlPacket(data []byte) {
	data = findSenderReport(data)
	if report, valid := parseSenderReport(data, r.arrival); valid &&
		!r.source.isForeign(binary.BigEndian.Uint32(data[4:])) {
		report.Timestamp = r.scaler.convertTimestamp(report.Timestamp)
		r.pipeline.timing.ObserveSenderReport(report)
	}
}

func (r *receiver) handleVideoPacket(data []byte) {
	packet := &r.packet
	if !packet.parse(data) { // The next sequence number shows whether it took the place of video.
		r.defects.InvalidPacketCount++
		r.depacketizer.flushMarked()
		r.depacketizer.followsUnknownBytes = true
		return
	}
	isDeclared := int(packet.payloadType) == r.track.payloadType
	r.payloadTypeSeen = r.payloadTypeSeen || isDeclared
	if !isDeclared && (r.payloadTypeSeen || packet.payloadType < firstDynamicPayloadType) { // audio, metadata or RTCP
		if packet.sequence == r.depacketizer.sequence.next {
			r.depacketizer.sequence.next++
		}
	} else if !r.source.addPacket(packet, r.arrival) {
		r.defects.ForeignPacketCount++
	}
}

func (r *receiver) depacketizePacket(packet *rtpPacket, arrival clock.Time) {
	packet.timestamp = r.scaler.convertTimestamp(packet.timestamp)
	r.depacketizer.addPacket(packet, arrival)
	r.packetCount++
}

func (r *receiver) release() {
	r.depacketizer.releaseBuffer()
	r.tearDown()
}
