package rtsp

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// processPause stops the receiving goroutine, but not the camera, before or after one read.
type processPause struct {
	readIndex     int
	before, after time.Duration
}

type pausingSocket struct {
	Socket
	pause     processPause
	readCount int
}

func (s *pausingSocket) Read(destination []byte) (int, error) {
	s.readCount++
	if s.readCount-1 == s.pause.readIndex {
		time.Sleep(s.pause.before)
		defer time.Sleep(s.pause.after)
	}
	// As in TCP slow start, a read finds only a part of the backlog.
	return s.Socket.Read(destination[:min(len(destination), blockingReadSize/2)])
}

func TestProcessPauseDoesNotShiftOpeningBacklog(t *testing.T) {
	const handshakeReadCount = 3
	pauses := map[string]processPause{}
	for index := handshakeReadCount; index < 100; index += 1 + index/2 {
		for _, duration := range []time.Duration{1200 * time.Millisecond, 5 * time.Second} {
			pauses[fmt.Sprint(duration, "_before_read_", index)] = processPause{readIndex: index, before: duration}
			pauses[fmt.Sprint(duration, "_after_read_", index)] = processPause{readIndex: index, after: duration}
		}
	}
	runInVirtualTime(t, pauses, func(t *testing.T, pause processPause) {
		camera := clockCases["opening_backlog"]
		_, options := startCamera(t, camera.stream, camera.behavior)
		options.DialSocket = func(ctx context.Context, address string) (Socket, error) {
			dialed, err := dialMemory(ctx, address)
			return &pausingSocket{Socket: dialed, pause: pause}, err
		}
		result := recordCamera(t, options, time.Second, func() {})
		require.Empty(t, result.failures)
		require.Empty(t, result.losses)
	})
}
