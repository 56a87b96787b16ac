package rpc

import (
	"errors"

	"github.com/faircam/faircam/internal/base/bufferpool"
)

// Payload is a frame's payload, as the parts to concatenate.
type Payload [][]byte

func (p Payload) getSize() (size int) {
	for _, part := range p {
		size += len(part)
	}
	return size
}

func (c *networkFrames) WriteFrames(kind byte, payloads []Payload) error {
	totalSize := 0
	for _, payload := range payloads {
		if err := checkFrameSize(payload.getSize()); err != nil {
			return err
		}
		totalSize += frameHeaderSize + payload.getSize()
	}
	frames := bufferpool.Get(totalSize)
	defer frames.Release()
	frames.Bytes = frames.Bytes[:0]
	for _, payload := range payloads {
		frames.Bytes, _ = appendFrame(frames.Bytes, kind, payload, totalSize)
	}

	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.socket.beginBatch()
	_, err := c.Write(frames.Bytes)
	return errors.Join(err, c.socket.endBatch(nil))
}
