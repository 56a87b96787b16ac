package rpc

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/faircam/faircam/internal/base/tick"
)

// A call at ticks is one frame in each direction, on a connection whose protocol is the method's name.
const (
	frameValue byte = 1 // a request or a response in CBOR
	frameError byte = 2 // the text of the handler's error

	callReadPeriod   = 4 * tick.Interval
	answerReadPeriod = tick.Interval
	// A client closes a connection after idleCallTimeout without a call, and a server after twice that.
	idleCallTimeout = 2 * time.Minute
)

// HandleAtTicks is Handle that also serves CallAtTicks. handler must not block, and its ctx has no GetPeer.
func (m Method[Request, Response]) HandleAtTicks(server *Server, callers Callers,
	handler func(context.Context, Request) (Response, error)) {
	m.Handle(server, callers, handler)
	Protocol(m).Handle(server, callers, func(ctx context.Context, conn *FrameConn) {
		conn.DeferReads(callReadPeriod)
		for err := error(nil); err == nil; {
			var request Request
			_ = conn.SetReadDeadline(time.Now().Add(2 * idleCallTimeout)) // The read reports a closed connection.
			if readValue(conn, &request) != nil {
				return
			}
			if response, handlerErr := handler(ctx, request); handlerErr != nil {
				err = conn.WriteFrame(frameError, []byte(handlerErr.Error()))
			} else {
				err = writeValue(conn, &response)
			}
		}
	})
}

// CallAtTicks is Call for a frequent call that can take five ticks longer. It wakes neither process, stays in memory within
// one, and needs a fraction of gRPC's CPU time (journal/shared-tick.md). The handler can run twice, and its error has no code.
func (m Method[Request, Response]) CallAtTicks(ctx context.Context, client *Client, address string,
	request Request) (response Response, err error) {
	target := callTarget{address, Protocol(m)}
	conn, err := client.takeIdleConn(target)
	if conn != nil {
		err = client.exchangeValues(ctx, target, conn, &request, &response)
		if _, isRemote := errors.AsType[handlerError](err); err == nil || isRemote || ctx.Err() != nil {
			return response, err
		}
	} else if err != nil {
		return response, err
	}
	// An idle connection may be from before the peer's restart.
	if conn, err = target.protocol.Dial(ctx, client, address); err != nil {
		return response, err
	}
	var fresh Response
	err = client.exchangeValues(ctx, target, conn, &request, &fresh)
	return fresh, err
}

type handlerError string

func (e handlerError) Error() string { return string(e) }

type callTarget struct {
	address  string
	protocol Protocol
}

type idleConn struct {
	conn   *FrameConn
	expiry *time.Timer
}

// exchangeValues makes one call on conn, and then keeps or closes it.
func (c *Client) exchangeValues(ctx context.Context, target callTarget, conn *FrameConn, request, response any) error {
	stopClosing := context.AfterFunc(ctx, func() { _ = conn.Close() })
	conn.DeferReads(answerReadPeriod)
	err := writeValue(conn, request)
	if err == nil {
		err = readValue(conn, response)
	}
	if !stopClosing() && err != nil {
		return ctx.Err()
	}
	if err != nil || ctx.Err() != nil || !c.keepIdleConn(target, conn) {
		_ = conn.Close()
	}
	return err
}

// takeIdleConn returns nil without an error if there is none.
func (c *Client) takeIdleConn(target callTarget) (*FrameConn, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.channels == nil {
		return nil, net.ErrClosed
	}
	return c.removeIdleConn(target), nil
}

// removeIdleConn requires the mutex.
func (c *Client) removeIdleConn(target callTarget) *FrameConn {
	idle, found := c.idleConns[target]
	if found {
		idle.expiry.Stop()
		delete(c.idleConns, target)
	}
	return idle.conn
}

func (c *Client) keepIdleConn(target callTarget, conn *FrameConn) (isKept bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, found := c.idleConns[target]; found || c.channels == nil {
		return false
	}
	conn.DeferReads(idleCallTimeout)
	c.idleConns[target] = idleConn{conn, time.AfterFunc(idleCallTimeout, func() {
		if expired, _ := c.takeIdleConn(target); expired != nil {
			_ = expired.Close()
		}
	})}
	return true
}

func writeValue(conn *FrameConn, value any) error {
	encoded, err := cborCodec{}.Marshal(value)
	if err != nil {
		return err
	}
	return conn.WriteFrame(frameValue, encoded)
}

func readValue(conn *FrameConn, value any) error {
	kind, payload, err := conn.ReadFrame()
	if err != nil {
		return err
	}
	defer payload.Release()
	switch kind {
	case frameValue:
		return decoder.Unmarshal(payload.Bytes, value)
	case frameError:
		return handlerError(payload.Bytes)
	default:
		return fmt.Errorf("frame kind %d from node %q is neither a value nor an error", kind, conn.Peer().Name)
	}
}
