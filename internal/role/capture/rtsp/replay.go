package rtsp

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/base"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
)

// ONVIF Streaming Specification, section 6.
const (
	replayExtensionID       = 0xABAC
	replayExtensionSize     = 16 // with its header
	replayEndFlag           = 0x40
	replayDiscontinuityFlag = 0x20
	replayTerminalFlag      = 0x10
	replayTimeLayout        = "20060102T150405.000Z"
)

// replayIdleTimeout ends a replay whose device does not mark its last frame.
const replayIdleTimeout = 5 * time.Second

// ReplayHandler receives recorded frames in decode order. frame.Time is the presentation time on the camera's own clock, and
// frame.Data is valid only during the call. followsHole is true if frames may be missing before it. While the handler blocks,
// the socket is not read, which slows the device.
type ReplayHandler func(frame media.Frame, followsHole bool) error

// replay receives one session of an ONVIF replay service.
type replay struct {
	sessionControl
	depacketizer depacketizer
	parameters   parameterTracker
	refreshMode  cluster.RefreshMode
	handler      ReplayHandler
	handlerErr   error

	// frameTime and frameFlags are from the latest extension, and holeTime is that of the latest frame after a hole.
	frameTime, holeTime clock.Time
	frameFlags          byte
	isBroken, hasEnded  bool
	lastFrameAt         time.Time
}

// Replay plays the recording at options.URL in interval, which is on the camera's clock, from the keyframe before its start.
// It returns nil at the end of the recording or of the interval.
func Replay(ctx context.Context, options Options, interval clock.Interval, handler ReplayHandler) error {
	client := NewClient(options)
	defer client.Close()
	dialContext, cancel := context.WithTimeout(ctx, ProbeTimeout)
	defer cancel()
	session, err := client.dialOnce(dialContext)
	if err != nil {
		return err
	}
	defer session.Close()
	r := &replay{
		sessionControl: sessionControl{negotiation: session.negotiated}, parameters: newParameterTracker(session.negotiated.track),
		refreshMode: options.GetRefreshMode(), handler: handler, lastFrameAt: time.Now(),
	}
	if _, isUDP := r.conn.(*udpSocket); isUDP {
		return errors.New("the device replays only over UDP, which has no flow control")
	}
	r.depacketizer.assembler = assembler{codec: r.track.codec, handleUnit: r.handleUnit, markerProbation: initialMarkerProbation}
	r.depacketizer.hasDecodingOrder = r.track.hasDecodingOrder
	defer r.depacketizer.releaseBuffer()
	r.playHeader = base.Header{
		"Require": {"onvif-replay"}, "Rate-Control": {"no"},
		"Range": {fmt.Sprintf("clock=%s-%s", formatReplayTime(interval.Start), formatReplayTime(interval.End))},
	}
	for err = r.startRequest(base.Play, time.Now()); err == nil && r.handlerErr == nil && !r.hasEnded; {
		if err = ctx.Err(); err == nil {
			err = r.receiveMessage()
		}
	}
	return cmp.Or(r.handlerErr, err)
}

// formatReplayTime allows for a camera whose clock has just started at 1970.
func formatReplayTime(instant clock.Time) string {
	return time.Unix(0, int64(max(instant, 0))).UTC().Format(replayTimeLayout)
}

func (r *replay) receiveMessage() error {
	parsed, size, err := r.parseNextMessage()
	switch {
	case size == 0 && err == nil:
		return r.readSocket()
	case parsed.response != nil:
		err = r.handleResponse(parsed.response)
	case parsed.request != nil:
		err = r.answerRequest(parsed.request)
	case parsed.isUnknown:
		r.depacketizer.followsUnknownBytes = true
	case len(parsed.packet) > 0 && parsed.channel == r.videoChannel:
		err = r.handlePacket(parsed.packet)
	}
	r.unread = r.unread[size:]
	return err
}

func (r *replay) readSocket() error {
	_ = r.socket.SetReadDeadline(time.Now().Add(idleCheckInterval))
	_, err := r.fillBuffer(batchReadSize)
	if errors.Is(err, errClosedByCamera) && r.frameTime != 0 || time.Since(r.lastFrameAt) > replayIdleTimeout {
		r.finishMarkedUnit()
		r.hasEnded = true
		return nil
	} else if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	return r.sendKeepaliveIfDue(time.Now())
}

func (r *replay) handlePacket(data []byte) error {
	var packet rtpPacket
	if !packet.parse(data) {
		r.depacketizer.followsUnknownBytes = true
		return nil
	}
	extension := data[rtpHeaderSize+4*int(data[0]&0x0f):]
	if data[0]&rtpExtensionFlag != 0 && len(extension) >= replayExtensionSize &&
		binary.BigEndian.Uint16(extension) == replayExtensionID && binary.BigEndian.Uint16(extension[2:]) >= replayExtensionSize/4-1 {
		frameTime, flags := parseNTPTime(extension[4:]), extension[12]
		if frameTime != r.frameTime {
			if r.frameFlags&replayEndFlag != 0 || flags&replayDiscontinuityFlag != 0 {
				r.holeTime = frameTime
			}
			r.frameFlags = 0
		}
		r.frameTime, r.frameFlags = frameTime, r.frameFlags|flags
	} else if r.frameTime == 0 {
		return errors.New("the device's replay has no capture times")
	}
	r.depacketizer.addPacket(&packet, r.frameTime) // The unit keeps it as its arrival.
	if r.frameFlags&replayTerminalFlag != 0 && r.depacketizer.marked {
		r.finishMarkedUnit()
		r.hasEnded = true
	}
	return nil
}

// finishMarkedUnit delivers the last frame, which no further one ends, if it is whole.
func (r *replay) finishMarkedUnit() {
	if r.depacketizer.marked {
		r.depacketizer.finishUnit()
	}
}

func (r *replay) handleUnit(unit *accessUnit) {
	r.isBroken = r.isBroken || unit.corrupt || unit.packetsSkipped || unit.arrival == r.holeTime
	if unit.corrupt || r.handlerErr != nil {
		return
	}
	data, _, isKeyframe := r.parameters.inspectFrame(unit, r.refreshMode)
	frame := media.Frame{Time: unit.arrival, Keyframe: isKeyframe, Data: data, Parameters: r.parameters.current}
	r.handlerErr = r.handler(frame, r.isBroken)
	r.isBroken, r.lastFrameAt = false, time.Now()
}
