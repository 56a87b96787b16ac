package gateway

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"net/http"
	"net/url"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/media"
	"github.com/faircam/faircam/internal/media/bitstream"
	"github.com/faircam/faircam/internal/media/livefeed"
	"github.com/faircam/faircam/internal/media/mp4mux"
	"github.com/faircam/faircam/internal/role/gateway/window"
)

const maxSocketStreamCount = 64

// socketCommand is a client's text message.
type socketCommand struct {
	Subscribe   *socketSubscription `json:"subscribe"`
	Unsubscribe *uint32             `json:"unsubscribe"`
}

type socketSubscription struct {
	ID     uint32 `json:"id"`
	Camera string `json:"camera"`
	Stream string `json:"stream"`
}

// socketAuthorization is the result of authorizeLiveView for a subscription.
type socketAuthorization struct {
	*socketSubscription
	call *request
	err  error
}

// socketNotice is the gateway's text message: a stream's decoder configuration, its error, or an empty keepalive.
// A binary message is one frame: id:u32 is_keyframe:u8 presentation_unix_microseconds:i64 data, in big-endian.
type socketNotice struct {
	ID          *uint32 `json:"id,omitempty"`
	Codec       string  `json:"codec,omitempty"`
	Description []byte  `json:"description,omitempty"`
	Error       string  `json:"error,omitempty"`
	Status      int     `json:"status,omitempty"`
	// IsOpen is true for an error that leaves the subscription in effect.
	IsOpen bool `json:"is_open,omitempty"`
}

type socketStream struct {
	*liveViewer
	filter     mp4mux.StartFilter
	parameters *media.Parameters // the latest that were sent
	frameAt    time.Time         // when the latest frame was sent, or else the subscription
	// isStallReported is true after a notice that frames have stopped, which said wasSourceSilent.
	isStallReported, wasSourceSilent bool
}

// checkStall returns a problem when frames have stopped, and again when the reason changes.
func (s *socketStream) checkStall() error {
	isSourceSilent := s.IsSourceSilent()
	if time.Since(s.frameAt) <= livefeed.MaxSilence || s.isStallReported && isSourceSilent == s.wasSourceSilent {
		return nil
	}
	s.isStallReported, s.wasSourceSilent = true, isSourceSilent
	return newStallProblem(s.call.camera.ID, isSourceSilent)
}

// liveSocket sends its streams in turn, one frame each, on the handler's goroutine.
type liveSocket struct {
	service *liveService
	call    *request
	conn    *websocket.Conn
	flow    *window.Flow
	wakeup  chan struct{}
	streams map[uint32]*socketStream
	// pending has the subscriptions to cameras that the view lacks, whose authorization waits for the control leader.
	pending        map[uint32]*socketSubscription
	authorizations chan socketAuthorization
	// lookupCount is the number of those authorizations, including the ones whose subscription has ended.
	lookupCount int
}

func (s *liveService) serveLiveSocket(call *request, _ *noInput) error {
	return s.streams.videoSlots.runInSlot(call, func() error {
		options := &websocket.AcceptOptions{}
		if public, err := url.Parse(call.getPublicURL()); err == nil {
			options.OriginPatterns = []string{public.Host}
		}
		conn, err := websocket.Accept(call.writer, call.httpRequest, options)
		if err != nil {
			return nil // Accept has written the refusal.
		}
		defer func() { _ = conn.CloseNow() }()
		socket := liveSocket{
			service: s, call: call, conn: conn, flow: s.streams.openFlow(call), wakeup: make(chan struct{}, 1),
			streams: map[uint32]*socketStream{}, pending: map[uint32]*socketSubscription{},
			authorizations: make(chan socketAuthorization, maxSocketStreamCount),
		}
		defer socket.close()
		_ = socket.run() // The client sees the closed connection.
		return nil
	})
}

func (l *liveSocket) close() {
	l.flow.Close()
	for id := range l.streams {
		l.closeStream(id)
	}
	for range l.lookupCount {
		<-l.authorizations
	}
}

func (l *liveSocket) closeStream(id uint32) {
	delete(l.pending, id)
	if stream, found := l.streams[id]; found {
		stream.closeViewer()
		delete(l.streams, id)
	}
}

func (l *liveSocket) run() (err error) {
	ctx, cancel := context.WithCancel(l.call)
	defer cancel()
	commands, checks := make(chan socketCommand), time.Tick(principalRefreshInterval)
	go func() {
		defer cancel()
		for command := (socketCommand{}); wsjson.Read(ctx, l.conn, &command) == nil; command = (socketCommand{}) {
			select {
			case commands <- command:
			case <-ctx.Done():
			}
		}
	}()
	for err == nil {
		select {
		case command := <-commands:
			err = l.applyCommand(ctx, command)
		case result := <-l.authorizations:
			if l.lookupCount--; l.pending[result.ID] == result.socketSubscription {
				delete(l.pending, result.ID)
				err = l.openStream(ctx, result)
			}
		case <-l.wakeup:
			err = l.sendRound(ctx)
		case <-checks:
			err = l.checkStreams(ctx)
		case <-ctx.Done():
			return ctx.Err()
		case <-l.service.streams.stopping:
			return nil
		}
	}
	return err
}

func (l *liveSocket) applyCommand(ctx context.Context, command socketCommand) error {
	if command.Unsubscribe != nil {
		l.closeStream(*command.Unsubscribe)
	}
	subscription := command.Subscribe
	if subscription == nil {
		return nil
	}
	l.closeStream(subscription.ID)
	if len(l.streams)+len(l.pending) == maxSocketStreamCount {
		return l.sendError(ctx, subscription.ID, newProblem(http.StatusTooManyRequests,
			"a socket carries at most %d streams: unsubscribe from one", maxSocketStreamCount))
	}
	if _, isKnown := l.service.control.GetCamera(subscription.Camera); isKnown {
		return l.openStream(ctx, l.authorizeSubscription(subscription))
	}
	if l.lookupCount == maxSocketStreamCount {
		return l.sendError(ctx, subscription.ID, newProblem(http.StatusServiceUnavailable,
			"this socket waits for the control leader to find %d cameras: retry", maxSocketStreamCount))
	}
	l.pending[subscription.ID] = subscription
	l.lookupCount++
	go func() { l.authorizations <- l.authorizeSubscription(subscription) }()
	return nil
}

func (l *liveSocket) authorizeSubscription(subscription *socketSubscription) socketAuthorization {
	call, err := l.service.authorizeLiveView(l.call.httpRequest, subscription.Camera)
	return socketAuthorization{subscription, call, err}
}

func (l *liveSocket) openStream(ctx context.Context, result socketAuthorization) error {
	stream, err := &socketStream{frameAt: time.Now()}, result.err
	if err == nil {
		stream.liveViewer, err = l.service.openLiveViewer(result.call, result.Stream, l.wakeup)
	}
	if err != nil {
		return l.sendError(ctx, result.ID, err)
	}
	l.streams[result.ID] = stream
	return nil
}

func (l *liveSocket) checkStreams(ctx context.Context) error {
	for id, stream := range l.streams {
		problem := stream.checkAccess()
		if problem != nil {
			l.closeStream(id)
		} else {
			problem = stream.checkStall()
		}
		if problem != nil {
			if err := l.sendError(ctx, id, problem); err != nil {
				return err
			}
		}
	}
	if err := l.service.authorizer.refreshPrincipal(l.call); err != nil {
		return err
	}
	return l.sendNotice(ctx, socketNotice{})
}

func (l *liveSocket) sendRound(ctx context.Context) error {
	for id, stream := range l.streams {
		if frame, found := stream.PopFrame(); found {
			err := l.sendFrame(ctx, id, stream, frame.Frame)
			frame.Release()
			if err != nil {
				return err
			}
			select {
			case l.wakeup <- struct{}{}: // The stream may have more.
			default:
			}
		}
	}
	return nil
}

func (l *liveSocket) sendFrame(ctx context.Context, id uint32, stream *socketStream, frame media.Frame) error {
	if stream.filter.RejectFrame(frame) {
		return nil
	}
	if !frame.Parameters.Equal(stream.parameters) {
		stream.parameters = frame.Parameters
		notice := socketNotice{
			ID: &id, Codec: mp4mux.FormatCodec(frame.Parameters), Description: mp4mux.EncodeConfiguration(frame.Parameters),
		}
		if err := l.sendNotice(ctx, notice); err != nil {
			return err
		}
	}
	stream.frameAt, stream.isStallReported = time.Now(), false
	var flags byte
	if frame.Keyframe {
		flags = 1
	}
	buffer := bufferpool.Get(len(frame.Data) + 1<<10)
	defer buffer.Release()
	message := append(binary.BigEndian.AppendUint32(buffer.Bytes[:0], id), flags)
	message = binary.BigEndian.AppendUint64(message, uint64(frame.GetPresentationTime().Std().UnixMicro()))
	return l.sendMessage(ctx, websocket.MessageBinary, bitstream.AppendSelfContained(message, frame))
}

func (l *liveSocket) sendError(ctx context.Context, id uint32, err error) error {
	problem := convertError(err)
	_, isOpen := l.streams[id]
	return l.sendNotice(ctx, socketNotice{ID: &id, Error: problem.Detail, Status: problem.Status, IsOpen: isOpen})
}

func (l *liveSocket) sendNotice(ctx context.Context, notice socketNotice) error {
	encoded, _ := json.Marshal(notice) // It holds only strings, bytes and integers.
	return l.sendMessage(ctx, websocket.MessageText, encoded)
}

func (l *liveSocket) sendMessage(ctx context.Context, kind websocket.MessageType, message []byte) error {
	ctx, cancel := context.WithTimeout(ctx, l.service.config.APIWriteTimeout)
	defer cancel()
	writer, err := l.conn.Writer(ctx, kind)
	if err != nil {
		return err
	}
	return writeThroughFlow(ctx, l.flow, message, func(chunk []byte, isLast bool) error {
		if _, err := writer.Write(chunk); err != nil || !isLast {
			return err
		}
		return writer.Close()
	})
}

// writeThroughFlow calls write with each chunk of data when the send window has room for it.
func writeThroughFlow(ctx context.Context, flow *window.Flow, data []byte,
	write func(chunk []byte, isLast bool) error) (err error) {
	for len(data) > 0 && err == nil {
		size := min(len(data), window.ChunkSize)
		permission := flow.Request(size)
		select {
		case <-permission.Granted:
		case <-ctx.Done():
			return ctx.Err()
		}
		err, data = write(data[:size], size == len(data)), data[size:]
		permission.Finish()
	}
	return err
}
