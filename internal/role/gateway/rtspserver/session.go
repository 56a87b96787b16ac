// Package rtspserver plays one live stream on an RTSP connection (RFC 2326), as interleaved RTP. It writes
// whole frames through its caller, which gortsplib's server, with a queue of single packets, does not allow.
package rtspserver

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/conn"
	"github.com/bluenviron/gortsplib/v5/pkg/headers"

	"github.com/faircam/faircam/internal/media"
)

const (
	trackControl = "trackID=0"
	// requestTimeout limits each request before PLAY. After it, a failed write ends the session.
	requestTimeout = 10 * time.Second
)

var errDescribed = errors.New("the first frame has been received")

// Stream calls send with each frame, starting with a keyframe, until send or the stream fails or ctx ends.
type Stream func(ctx context.Context, send func(media.Frame) error) error

// Handler connects a session to its gateway.
type Handler struct {
	// OpenStream authorizes a DESCRIBE request.
	OpenStream func(*base.Request) (Stream, error)
	// GetStatus returns the HTTP status for an error of OpenStream or its stream.
	GetStatus func(error) int
	// Write sends data on the connection.
	Write func(data []byte) error
}

type session struct {
	handler    Handler
	id         string
	stream     Stream
	packetizer *packetizer
	isSetUp    bool
	isPlaying  bool
	writeMutex sync.Mutex
}

// Serve runs a session until it, connection or ctx ends, and closes connection.
func Serve(ctx context.Context, connection net.Conn, handler Handler) {
	ctx, cancel := context.WithCancel(ctx)
	var player sync.WaitGroup
	defer player.Wait()
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	s, reader := &session{handler: handler}, conn.NewConn(bufio.NewReader(connection), nil)
	for {
		if !s.isPlaying {
			_ = connection.SetReadDeadline(time.Now().Add(requestTimeout))
		}
		message, err := reader.Read()
		if err != nil {
			return
		}
		request, isRequest := message.(*base.Request)
		if !isRequest { // a receiver report
			continue
		}
		response := s.answerRequest(ctx, request)
		response.Header["CSeq"] = request.Header["CSeq"]
		encoded, err := response.Marshal()
		if err != nil || s.write(encoded) != nil || request.Method == base.Teardown {
			return
		}
		if request.Method == base.Play && response.StatusCode == base.StatusOK && !s.isPlaying {
			s.isPlaying = true
			_ = connection.SetReadDeadline(time.Time{})
			player.Go(func() {
				defer cancel()
				_ = s.stream(ctx, s.sendFrame) // The client sees the closed connection.
			})
		}
	}
}

func (s *session) write(data []byte) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.handler.Write(data)
}

func (s *session) sendFrame(frame media.Frame) error {
	packets, err := s.packetizer.encodeFrame(frame)
	if err != nil {
		return err
	}
	return s.write(packets)
}

func (s *session) answerRequest(ctx context.Context, request *base.Request) base.Response {
	response := base.Response{StatusCode: base.StatusOK, Header: base.Header{}}
	switch method := request.Method; {
	case method == base.Options:
		response.Header["Public"] = base.HeaderValue{"DESCRIBE, SETUP, PLAY, GET_PARAMETER, TEARDOWN"}
	case method == base.Describe && !s.isSetUp && request.URL != nil:
		if err := s.describeStream(ctx, request, &response); err != nil {
			response.StatusCode = base.StatusCode(s.handler.GetStatus(err))
			response.Header["WWW-Authenticate"] = base.HeaderValue{`Basic realm="faircam"`}
		}
	case method == base.Setup && s.packetizer != nil && !s.isPlaying:
		s.setUpTrack(request, &response)
	case method == base.Play && s.isSetUp, method == base.GetParameter, method == base.Teardown:
	default:
		response.StatusCode = base.StatusMethodNotValidInThisState
	}
	if s.isSetUp {
		response.Header["Session"] = base.HeaderValue{s.id}
	}
	return response
}

func (s *session) describeStream(ctx context.Context, request *base.Request, response *base.Response) error {
	stream, err := s.handler.OpenStream(request)
	if err != nil {
		return err
	}
	var parameters *media.Parameters
	err = stream(ctx, func(frame media.Frame) error {
		parameters = frame.Parameters
		return errDescribed
	})
	if parameters == nil {
		return cmp.Or(err, context.Canceled)
	}
	packetizer, err := newPacketizer(parameters)
	if err != nil {
		return err
	}
	s.stream, s.packetizer, response.Body = stream, packetizer, packetizer.description
	address, _, _ := strings.Cut(request.URL.CloneWithoutCredentials().String(), "?")
	response.Header["Content-Type"], response.Header["Content-Base"] = base.HeaderValue{"application/sdp"},
		base.HeaderValue{address + "/"}
	return nil
}

// setUpTrack refuses UDP, on which players fall back to TCP, because UDP would bypass TLS and the send window.
func (s *session) setUpTrack(request *base.Request, response *base.Response) {
	var offered headers.Transports
	_ = offered.Unmarshal(request.Header["Transport"]) // An invalid header offers nothing.
	index := slices.IndexFunc(offered, func(transport headers.Transport) bool {
		return transport.Protocol == headers.TransportProtocolTCP
	})
	if index < 0 {
		response.StatusCode = base.StatusUnsupportedTransport
		return
	}
	if channels := offered[index].InterleavedIDs; channels != nil {
		s.packetizer.channel = byte(channels[0])
	}
	s.id, s.isSetUp = rand.Text(), true
	response.Header["Transport"] = base.HeaderValue{
		fmt.Sprintf("RTP/AVP/TCP;unicast;interleaved=%d-%d", s.packetizer.channel, s.packetizer.channel+1),
	}
}
