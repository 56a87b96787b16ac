package rtsp

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"time"

	"github.com/faircam/faircam/internal/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/mediaclock"
)

const (
	// batchInterval is no multiple of a common frame interval, so some frames are always read just after
	// they arrive, which keeps the least-delay estimate of mediaclock unbiased.
	batchInterval = 97 * time.Millisecond
	// Sessions wake in this many groups: few thread wakeups, and no single burst for the encoder slots.
	batchPhaseCount = 8
	batchReadSize   = 128 << 10
	// After a batch of this many bytes the next one follows sooner, so the socket buffer does not limit the rate.
	largeBatchSize     = 384 << 10
	largeBatchInterval = 5 * time.Millisecond
	maxBatchSize       = 4 << 20

	blockingReadSize  = 16 << 10
	idleCheckInterval = 125 * time.Millisecond
	// After this much silence a frame that has its marker bit no longer waits for the next frame.
	markerFlushSilence = 150 * time.Millisecond
	minClockStep       = 2 * time.Millisecond
)

var batchEpoch = time.Now()

// receiver reads one playing session on the caller's goroutine. It allocates nothing per packet or frame.
type receiver struct {
	sessionControl
	clock        *clock.Clock
	batchReads   bool
	batching     bool
	batchSize    int
	batchPhase   time.Duration
	readDeadline time.Time
	// now and arrival are the same instant, just after the latest read, on the two clocks.
	now     time.Time
	arrival clock.Time

	depacketizer depacketizer
	pipeline     pipeline
	watchdog     watchdog
	packetCount  int
	// payloadTypeSeen is true once a packet had the payload type that the SDP declares.
	payloadTypeSeen bool
}

func newReceiver(negotiated *negotiation, options Options, mapper *mediaclock.Mapper) *receiver {
	r := &receiver{
		sessionControl: sessionControl{negotiation: negotiated},
		clock:          options.Clock, now: time.Now(), arrival: options.Clock.Now(),
		batchReads: options.BatchReads, batchPhase: batchInterval / batchPhaseCount * rand.N[time.Duration](batchPhaseCount),
	}
	r.pipeline = pipeline{parameters: newParameterTracker(r.track), timing: mapper.StartSession(r.arrival)}
	r.depacketizer.assembler = assembler{
		codec: r.track.codec, lowLatency: !options.BatchReads, handleUnit: r.pipeline.handleUnit, markerProbation: initialMarkerProbation,
	}
	return r
}

// awaitVideo returns nil once a video packet is waiting. It calls checkAbort after every read, and stops
// at its error.
func (r *receiver) awaitVideo(ctx context.Context, checkAbort func() error) error {
	found, err := r.processMessages(false)
	for !found && err == nil {
		var waited time.Duration
		if waited, err = r.waitForData(); err == nil {
			found, err = r.processMessages(false)
		}
		if err = cmp.Or(ctx.Err(), checkAbort(), err); err == nil && !found {
			err = r.superviseSession(waited)
		}
	}
	return err
}

// receiveFrames delivers frames until an error.
func (r *receiver) receiveFrames(ctx context.Context, handler FrameHandler) error {
	r.pipeline.handler, r.watchdog = handler, watchdog{}
	_, err := r.processMessages(true)
	for err == nil && r.pipeline.handlerErr == nil {
		if err = ctx.Err(); err == nil {
			err = r.receiveOnce()
		}
	}
	r.depacketizer.flushMarked()
	r.pipeline.deliverHeldFrames()
	return cmp.Or(r.pipeline.handlerErr, err)
}

func (r *receiver) receiveOnce() (err error) {
	var waited time.Duration
	// Reads are not batched while the clock is being anchored, so that arrival times are exact.
	if r.batchReads && r.pipeline.timing.IsAnchored() {
		waited, err = r.receiveBatch()
	} else {
		waited, err = r.receiveNext()
	}
	if err != nil {
		return err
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
	if waited, err = r.waitForData(); err == nil {
		_, err = r.processMessages(true)
		r.pipeline.observeIdle(r.arrival)
	}
	return waited, err
}

func (r *receiver) waitForData() (waited time.Duration, err error) {
	start := time.Now()
	if r.readDeadline.Sub(start) < idleCheckInterval {
		r.readDeadline = start.Add(2 * idleCheckInterval)
		_ = r.socket.SetReadDeadline(r.readDeadline)
	}
	r.socket.nonBlocking = false
	_, err = r.readSocket(blockingReadSize)
	return r.now.Sub(start), err
}

// receiveBatch sleeps, then drains the socket through a pooled buffer that it does not keep.
func (r *receiver) receiveBatch() (waited time.Duration, err error) {
	if !r.batching {
		r.socket.suppressWakeups()
		r.batching = true
	}
	waited = batchInterval - (time.Since(batchEpoch)+r.batchPhase)%batchInterval
	if r.batchSize >= largeBatchSize {
		waited = largeBatchInterval
	}
	time.Sleep(waited)
	r.socket.nonBlocking, r.batchSize = true, 0
	for drained := false; !drained && err == nil && r.pipeline.handlerErr == nil && r.batchSize < maxBatchSize; {
		if drained, err = r.readSocket(batchReadSize); err == nil {
			r.batchSize += len(r.unread)
			_, err = r.processMessages(true)
		}
	}
	r.replaceBuffer(len(r.unread))
	return waited, err
}

// pollVideo reports without blocking whether a video packet is waiting. It keeps the session alive.
func (r *receiver) pollVideo() (found bool, err error) {
	const maxReadCount = 16
	r.socket.nonBlocking = true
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
	r.readClocks()
	return drained, err
}

// readClocks updates now and arrival, and passes a correction of the cluster clock on to the mapping.
func (r *receiver) readClocks() {
	now, arrival := time.Now(), r.clock.Now()
	if step := arrival.Sub(r.arrival) - now.Sub(r.now); step.Abs() >= minClockStep {
		if time.Since(now) >= minClockStep/4 { // The goroutine was preempted between the two readings.
			r.readClocks()
			return
		}
		r.pipeline.timing.AdjustClock(step)
	}
	r.now, r.arrival = now, arrival
}

// processMessages handles the complete messages in the buffer. Without consumeVideo it stops before the
// first video packet and returns true.
func (r *receiver) processMessages(consumeVideo bool) (foundVideo bool, err error) {
	for {
		parsed, size, err := parseMessage(r.unread)
		switch {
		case size == 0:
			return false, err
		case parsed.response != nil:
			err = r.handleResponse(parsed.response)
		case len(parsed.packet) == 0:
		case parsed.channel == r.videoChannel && !consumeVideo:
			return true, nil
		case parsed.channel == r.videoChannel:
			r.handleVideoPacket(parsed.packet)
		case parsed.channel == r.videoChannel+1:
			if report, valid := parseSenderReport(parsed.packet, r.arrival); valid {
				r.pipeline.timing.ObserveSenderReport(report)
			}
		}
		if r.unread = r.unread[size:]; err != nil {
			return false, err
		}
	}
}

func (r *receiver) handleVideoPacket(data []byte) {
	var packet rtpPacket
	switch valid := packet.parse(data); {
	case !valid:
		r.depacketizer.flushMarked()
		r.depacketizer.markCorrupt()
	case int(packet.payloadType) == r.track.payloadType:
		r.payloadTypeSeen = true
		r.depacketizer.addPacket(&packet, r.arrival)
	case r.payloadTypeSeen: // audio, metadata or RTCP on the video channel
		if packet.sequence == r.depacketizer.sequence.next {
			r.depacketizer.sequence.next++
		}
		return
	default:
		r.depacketizer.addPacket(&packet, r.arrival)
	}
	r.packetCount++
}

func (r *receiver) release() {
	r.depacketizer.releaseBuffer()
	r.tearDown()
}
