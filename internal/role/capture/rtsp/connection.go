package rtsp

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"strconv"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/base"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/capture/httpauth"
)

const (
	minReadSize  = 4 << 10
	writeTimeout = time.Second
	// maxChannel bounds the channel of a packet that follows unknown bytes.
	maxChannel = 15
)

// connection sends requests to a camera and splits what it receives into messages.
type connection struct {
	socket        Socket
	conn          net.Conn // socket, or TLS over it
	authenticator httpauth.Authenticator
	sessionID     string
	requestCount  int
	hasResponse   bool
	// observeResponse and beginLogin belong to the handshake. beginLogin is nil once credentials have been sent.
	observeResponse func()
	beginLogin      func() (finish func(error), err error)
	// unknownByteCount counts the bytes that have been skipped since the last message.
	unknownByteCount int

	buffer *bufferpool.Buffer
	unread []byte // the received part of buffer that is not parsed yet
}

func (c *connection) sendRequest(method base.Method, url *base.URL, extra base.Header) error {
	c.requestCount++
	header := base.Header{"CSeq": {strconv.Itoa(c.requestCount)}, "User-Agent": {"faircam"}}
	maps.Copy(header, extra)
	if c.sessionID != "" {
		header["Session"] = base.HeaderValue{c.sessionID}
	}
	if authorization := c.authenticator.BuildAuthorization(string(method), url.String()); authorization != "" {
		header["Authorization"] = base.HeaderValue{authorization}
	}
	encoded, err := base.Request{Method: method, URL: url, Header: header}.Marshal()
	if err != nil {
		return err
	}
	return c.sendBytes(encoded)
}

func (c *connection) sendBytes(data []byte) error {
	_ = c.conn.SetWriteDeadline(time.Now().Add(writeTimeout))
	_, err := c.conn.Write(data)
	return err
}

// answerRequest accepts the requests that only check the client.
func (c *connection) answerRequest(request *cameraRequest) error {
	reply := base.Response{
		StatusCode: base.StatusNotImplemented, Header: base.Header{
			"CSeq": {strconv.Itoa(parseLeadingInteger(request.sequence, 0))},
		},
	}
	if request.method == base.Options || request.method == base.GetParameter || request.method == base.SetParameter {
		reply.StatusCode = base.StatusOK
	}
	if c.sessionID != "" {
		reply.Header["Session"] = base.HeaderValue{c.sessionID}
	}
	encoded, err := reply.Marshal()
	if err != nil {
		return err
	}
	return c.sendBytes(encoded)
}

// parseNextMessage is parseMessage on the unread bytes. After unknown bytes it accepts only a packet that looks like
// RTP or RTCP, since their first byte occurs in video too.
func (c *connection) parseNextMessage() (parsed message, size int, err error) {
	data := c.unread
	if !moveEmbeddedPacketFirst(data) {
		return message{}, 0, nil
	}
	if c.unknownByteCount > 0 && len(data) > interleavedHeaderSize && data[0] == interleavedMagic &&
		(data[1] > maxChannel || data[interleavedHeaderSize]>>6 != rtpVersion) {
		parsed, size = message{isUnknown: true}, 1
	} else if parsed, size, err = parseMessage(data); size == 0 {
		return parsed, 0, err
	}
	switch {
	case parsed.isUnknown && !c.hasResponse:
		return parsed, 0, newError(cluster.CauseCorruptStream,
			"camera sent byte %#02x where an RTSP response must start: check the port", data[0])
	case parsed.isUnknown:
		c.unknownByteCount++
	case parsed.response != nil || parsed.packet != nil:
		c.hasResponse, c.unknownByteCount = true, 0
	}
	return parsed, size, nil
}

// isFinalResponse rejects an informational response, and a repeated one to an earlier request. Some cameras always
// answer with CSeq 0 or 1.
func (c *connection) isFinalResponse(reply *response) bool {
	sequence := parseLeadingInteger(reply.header.Get("CSeq"), 0)
	return reply.status/100 != 1 && (sequence <= 1 || sequence >= c.requestCount)
}

// roundTrip sends a request and waits for its response, answering authentication challenges.
func (c *connection) roundTrip(method base.Method, url *base.URL, header base.Header) (reply *response, err error) {
	for challengeCount := 0; ; challengeCount++ {
		if beginLogin := c.beginLogin; beginLogin != nil && c.authenticator.IsChallenged() {
			c.beginLogin = nil
			finish, loginErr := beginLogin()
			if loginErr != nil {
				return nil, loginErr
			}
			defer func() { finish(getLoginError(method, reply, err)) }()
		}
		if err := c.sendRequest(method, url, header); err != nil {
			return nil, fmt.Errorf("send %s: %w", method, err)
		}
		reply, err := c.readResponse()
		if err != nil {
			return nil, fmt.Errorf("wait for the response to %s: %w", method, err)
		}
		c.observeResponse()
		if !c.acceptChallenge(reply, challengeCount) {
			return reply, nil
		}
	}
}

// getLoginError returns nil if the result of a roundTrip with credentials shows that the camera accepts them.
func getLoginError(method base.Method, reply *response, err error) error {
	switch {
	case err != nil:
		return err
	case reply.status == base.StatusUnauthorized:
		return &loginError{error: checkStatus(method, reply)}
	default:
		return checkStatus(method, reply)
	}
}

// acceptChallenge reports whether a request that was challenged challengeCount times before should be repeated.
func (c *connection) acceptChallenge(reply *response, challengeCount int) bool {
	return reply.status == base.StatusUnauthorized &&
		c.authenticator.AcceptRejection(reply.header.Values("WWW-Authenticate"), challengeCount)
}

func (c *connection) readResponse() (*response, error) {
	for {
		parsed, size, err := c.parseNextMessage()
		if err == nil && size == 0 {
			_, err = c.fillBuffer(minReadSize)
		}
		c.unread = c.unread[size:]
		if parsed.request != nil {
			err = c.answerRequest(parsed.request)
		}
		if err != nil || parsed.response != nil && c.isFinalResponse(parsed.response) {
			return parsed.response, err
		}
	}
}

// fillBuffer reads once, into at least readSize free bytes. drained is true if no more data is waiting.
func (c *connection) fillBuffer(readSize int) (drained bool, err error) {
	if c.buffer == nil || cap(c.buffer.Bytes) < len(c.unread)+readSize {
		c.replaceBuffer(len(c.unread) + readSize)
	} else if cap(c.unread)-len(c.unread) < readSize {
		c.unread = append(c.buffer.Bytes[:0], c.unread...)
	}
	free := c.unread[len(c.unread):cap(c.unread)]
	count, err := c.conn.Read(free)
	c.unread = c.unread[:len(c.unread)+count]
	switch {
	case count > 0: // TLS returns one record at a time, and repeats an error on the next read.
		return count < len(free) && c.conn == net.Conn(c.socket), nil
	case errors.Is(err, io.EOF):
		return true, errClosedByCamera
	default:
		return true, err
	}
}

// replaceBuffer moves the unread bytes to a pooled buffer of at least the given capacity.
func (c *connection) replaceBuffer(capacity int) {
	previous, unread := c.buffer, c.unread
	c.buffer, c.unread = nil, nil
	if capacity > 0 {
		c.buffer = bufferpool.Get(capacity)
		c.unread = append(c.buffer.Bytes[:0], unread...)
	}
	previous.Release()
}

func (c *connection) close() {
	_ = c.socket.Close()
	c.replaceBuffer(0)
}
