package captureapi

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/livefeed"
)

// liveProtocol carries one live stream from a capture node to a gateway, which first sends a LiveStream.
const liveProtocol rpc.Protocol = "live/1"

// Kinds of liveProtocol's frames. A video frame is time:i64 presentation_offset:i64 data, in big-endian.
// A keepalive has a byte of payload if the camera has sent frames that the stream omits until the next keyframe.
const (
	kindRequest byte = iota
	kindKeepalive
	kindParameters
	kindKeyframe
	kindFrame
)

const (
	liveFrameHeaderSize   = 16
	liveKeepaliveInterval = 250 * time.Millisecond
	liveTimeout           = 8 * liveKeepaliveInterval
)

// LiveStream names one stream of a camera.
type LiveStream struct {
	Camera string `cbor:"1,keyasint"`
	IsSub  bool   `cbor:"2,keyasint"`
}

type liveParameters struct {
	Codec media.Codec `cbor:"1,keyasint"`
	VPS   []byte      `cbor:"2,keyasint"`
	SPS   []byte      `cbor:"3,keyasint"`
	PPS   []byte      `cbor:"4,keyasint"`
}

// ServeLive serves the feeds that findFeed returns. A stream ends when findFeed no longer returns its feed.
func ServeLive(server *rpc.Server, findFeed func(LiveStream) *livefeed.Feed) {
	liveProtocol.Handle(server, rpc.FromGateway, func(_ context.Context, conn *rpc.FrameConn) {
		_ = conn.SetReadDeadline(time.Now().Add(liveTimeout))
		_, payload, err := conn.ReadFrame()
		defer payload.Release()
		var stream LiveStream
		if err != nil || cbor.Unmarshal(payload.Bytes, &stream) != nil {
			return
		}
		if feed := findFeed(stream); feed != nil {
			_ = sendFeed(conn, feed, func() bool { return findFeed(stream) == feed }) // The gateway reconnects.
		}
	})
}

func sendFeed(conn *rpc.FrameConn, feed *livefeed.Feed, isCurrent func() bool) (err error) {
	wakeup, keepalives := make(chan struct{}, 1), time.Tick(liveKeepaliveInterval)
	viewer := feed.OpenViewer(wakeup)
	defer viewer.Close()
	var sent *media.Parameters
	for err == nil {
		_ = conn.SetWriteDeadline(time.Now().Add(2 * liveTimeout))
		if frame, found := viewer.PopFrame(); found {
			err, sent = sendFrame(conn, frame.Frame, sent), frame.Parameters
			frame.Release()
			continue
		}
		select {
		case <-wakeup:
		case <-keepalives:
			if !isCurrent() {
				return nil
			}
			var payload []byte
			if viewer.TakeOmission() {
				payload = []byte{1}
			}
			err = conn.WriteFrame(kindKeepalive, payload)
		}
	}
	return err
}

func sendFrame(conn *rpc.FrameConn, frame media.Frame, sent *media.Parameters) error {
	if !frame.Parameters.Equal(sent) {
		encoded, _ := cbor.Marshal(liveParameters(*frame.Parameters)) // It holds only bytes.
		if err := conn.WriteFrame(kindParameters, encoded); err != nil {
			return err
		}
	}
	kind, header := kindFrame, binary.BigEndian.AppendUint64(make([]byte, 0, liveFrameHeaderSize), uint64(frame.Time))
	if frame.Keyframe {
		kind = kindKeyframe
	}
	return conn.WriteFrame(kind, binary.BigEndian.AppendUint64(header, uint64(frame.PresentationOffset)), frame.Data)
}

// ReceiveLive calls handle with each frame of a stream, whose data is valid during the call, until ctx ends
// or the connection fails. It calls observeOmission while the camera sends frames that the stream omits.
func ReceiveLive(ctx context.Context, client *rpc.Client, address string, stream LiveStream,
	handle func(media.Frame), observeOmission func()) error {
	dialContext, cancel := context.WithTimeout(ctx, liveTimeout)
	defer cancel()
	conn, err := liveProtocol.Dial(dialContext, client, address)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	request, _ := cbor.Marshal(stream) // It holds a string and a flag.
	var parameters *media.Parameters
	for err = conn.WriteFrame(kindRequest, request); err == nil; {
		_ = conn.SetReadDeadline(time.Now().Add(liveTimeout))
		kind, payload, readErr := conn.ReadFrame()
		switch {
		case readErr != nil:
			return readErr
		case kind == kindKeepalive:
			if len(payload.Bytes) > 0 {
				observeOmission()
			}
		case kind == kindParameters:
			var decoded liveParameters
			err = cbor.Unmarshal(payload.Bytes, &decoded)
			parameters = new(media.Parameters(decoded))
		case parameters == nil || len(payload.Bytes) < liveFrameHeaderSize:
			err = errors.New("a live frame is truncated or precedes its parameter sets")
		default:
			handle(media.Frame{
				Time:               clock.Time(binary.BigEndian.Uint64(payload.Bytes)),
				PresentationOffset: time.Duration(binary.BigEndian.Uint64(payload.Bytes[8:])),
				Keyframe:           kind == kindKeyframe, Data: payload.Bytes[liveFrameHeaderSize:], Parameters: parameters,
			})
		}
		payload.Release()
	}
	return err
}
