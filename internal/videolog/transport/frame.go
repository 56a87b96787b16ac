// Package transport carries the requests of the replication protocol over rpc.FrameConn. Calls are
// multiplexed by ID, answered in any order, and batched into one frame when several are queued.
// Segment bodies are sent and received without a copy. An encrypted body bypasses TLS, so whoever
// receives one must pass it through segment.Cipher's Verify or Decrypt, or check its segment.Digest.
package transport

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/media/segment"
)

const replicationProtocol rpc.Protocol = "replication/2"

// A frame's payload is size:u32 (big-endian) and then size bytes of consecutive CBOR messages. In a
// frameWithSegment, the header of the last message's segment follows, and then its body unless that
// is encrypted. An encrypted body follows the frame.
const (
	frameWithoutSegment byte = 1
	frameWithSegment    byte = 2

	sizeFieldLength = 4
	// maxRetainedMessages bounds the storage that a connection keeps for its next frame.
	maxRetainedMessages = 64
)

// message is a request or a response with the ID of its call.
type message[T any] struct {
	_     struct{} `cbor:",toarray"`
	ID    uint64
	Value T
}

// parseFrame appends a frame's messages to the empty slice messages. If it returns a segment, that has taken over the
// reference to payload.
func parseFrame[T any](kind byte, payload *bufferpool.Buffer, messages []message[T]) ([]message[T], segment.Segment, error) {
	data := payload.Bytes
	if len(data) < sizeFieldLength || int(binary.BigEndian.Uint32(data)) > len(data)-sizeFieldLength {
		return nil, segment.Segment{}, fmt.Errorf("frame of %d bytes is truncated", len(data))
	}
	end := sizeFieldLength + int(binary.BigEndian.Uint32(data))
	for rest := data[sizeFieldLength:end]; len(rest) > 0; {
		index := len(messages)
		messages = append(messages, message[T]{})
		var err error
		if rest, err = decodeMessage(rest, &messages[index]); err != nil {
			return nil, segment.Segment{}, fmt.Errorf("message at index %d: %w", index, err)
		}
	}
	switch {
	case len(messages) == 0:
		return nil, segment.Segment{}, errors.New("frame has no message")
	case kind == frameWithoutSegment && end == len(data):
		return messages, segment.Segment{}, nil
	case kind != frameWithSegment:
		return nil, segment.Segment{}, fmt.Errorf("frame kind %d with %d trailing bytes is invalid", kind, len(data)-end)
	}
	header, body, err := segment.ParseHeader(data[end:])
	if err != nil {
		return nil, segment.Segment{}, err
	}
	if header.Encrypted && len(body) > 0 {
		return nil, segment.Segment{}, fmt.Errorf("frame has %d bytes after the header of an encrypted segment", len(body))
	}
	payload.Bytes = body
	return messages, segment.Segment{Header: header, Body: payload}, nil
}

// receiveMessages calls deliver for each message until the connection fails. deliver owns the segment.
func receiveMessages[T any](conn *rpc.FrameConn, deliver func(message[T], segment.Segment)) error {
	var storage []message[T]
	for {
		if err := receiveFrame(conn, &storage, deliver); err != nil {
			return err
		}
	}
}

// receiveFrame calls deliver for each message of the next frame. It reuses *storage for them.
func receiveFrame[T any](conn *rpc.FrameConn, storage *[]message[T], deliver func(message[T], segment.Segment)) error {
	kind, payload, err := conn.ReadFrame()
	if err != nil {
		return err
	}
	messages, attached, err := parseFrame(kind, payload, *storage)
	if attached.Body == nil || attached.Encrypted {
		payload.Release()
	}
	if attached.Encrypted {
		attached.Body, err = conn.ReadCiphertext(int(attached.Size) + segment.CipherOverhead)
	}
	if err != nil {
		return err
	}
	for _, received := range messages[:len(messages)-1] {
		deliver(received, segment.Segment{})
	}
	deliver(messages[len(messages)-1], attached)
	if clear(messages); cap(messages) <= maxRetainedMessages {
		*storage = messages[:0]
	}
	return nil
}
