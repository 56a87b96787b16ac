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
)

const (
	minReadSize  = 4 << 10
	writeTimeout = time.Second
)

// connection sends requests to a camera and splits what it receives into messages.
type connection struct {
	socket        socket
	conn          net.Conn // socket, or TLS over it
	authenticator authenticator
	sessionID     string
	requestCount  int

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
	if authorization := c.authenticator.buildAuthorization(string(method), url.String()); authorization != "" {
		header["Authorization"] = base.HeaderValue{authorization}
	}
	encoded, err := base.Request{Method: method, URL: url, Header: header}.Marshal()
	if err != nil {
		return err
	}
	_ = c.conn.SetWriteDeadline(time.Now().Add(writeTimeout))
	_, err = c.conn.Write(encoded)
	return err
}

// roundTrip sends a request and waits for its response, answering authentication challenges.
func (c *connection) roundTrip(method base.Method, url *base.URL, header base.Header) (*response, error) {
	for challengeCount := 0; ; challengeCount++ {
		if err := c.sendRequest(method, url, header); err != nil {
			return nil, fmt.Errorf("send %s: %w", method, err)
		}
		reply, err := c.readResponse()
		if err != nil {
			return nil, fmt.Errorf("wait for the response to %s: %w", method, err)
		}
		if !c.acceptChallenge(reply, challengeCount) {
			return reply, nil
		}
	}
}

// acceptChallenge reports whether a request that was challenged challengeCount times before should be
// repeated. Cameras lock an account after a few failures, so only an expired nonce earns a third try.
func (c *connection) acceptChallenge(reply *response, challengeCount int) bool {
	return reply.status == base.StatusUnauthorized &&
		c.authenticator.acceptChallenges(reply.header.Values("WWW-Authenticate")) &&
		(challengeCount == 0 || challengeCount == 1 && c.authenticator.isNonceStale())
}

func (c *connection) readResponse() (*response, error) {
	for {
		parsed, size, err := parseMessage(c.unread)
		if err == nil && size == 0 {
			_, err = c.fillBuffer(minReadSize)
		}
		c.unread = c.unread[size:]
		if err != nil || parsed.response != nil {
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
