package videolog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/videolog/protocol"
	"github.com/faircam/faircam/internal/videolog/segment"
)

func TestCiphertextBufferIsAllocatedWithoutTheMutex(t *testing.T) {
	const size = 32 << 20
	bufferpool.DropIdleBuffers()
	bufferpool.DropIdleBuffers()
	initialBytes := bufferpool.GetNetGrowthBytes()
	writer := &Writer{sender: &Sender{}, core: &protocol.Writer{}}
	writer.sender.mutex.Lock()
	result := make(chan error)
	go func() {
		_, err := writer.tryAppend(segment.Segment{Header: segment.Header{Size: size}})
		result <- err
	}()
	assert.Eventually(t, func() bool {
		return bufferpool.GetNetGrowthBytes() >= initialBytes+size
	}, 20*time.Second, time.Millisecond)
	writer.sender.mutex.Unlock()
	assert.ErrorContains(t, <-result, "must be non-empty")
}
