package device

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/role/capture/rtsp"
	"github.com/faircam/faircam/internal/testutil/clocktest"
)

// conflictingStream is a standby's stream whose camera refuses every probe.
type conflictingStream struct {
	*Stream
	hasConflict bool
}

func openConflictingStream(t *testing.T, registry *Registry, address string, channel *Channel) *conflictingStream {
	s := &conflictingStream{}
	s.Stream = registry.OpenStream(StreamOptions{
		Address: address, Channel: channel, GetRank: func() Rank { return RankStandby },
		GetConflict:  func() Conflict { return Conflict{Exists: s.hasConflict, MayYield: true} },
		ProbeSession: func(context.Context, rtsp.Budget) error { return io.EOF },
	})
	t.Cleanup(s.Close)
	return s
}

func (s *conflictingStream) countYields(hasConflict bool, duration time.Duration) (count int) {
	s.hasConflict = hasConflict
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		if err := s.ObserveFrame(); err != nil {
			s.EndAttempt(err)
			count++
		}
	}
	return count
}

func TestStreamRarelyYieldsToOneThatStaysRefused(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		stream := openConflictingStream(t, &Registry{}, "camera", &Channel{})
		require.Zero(t, stream.countYields(true, 800*time.Millisecond), "both nodes reconnect to a camera without a limit")
		require.Zero(t, stream.countYields(false, time.Minute))
		require.Equal(t, 4, stream.countYields(true, time.Hour))
		require.Zero(t, stream.countYields(false, time.Second))
		require.Equal(t, 1, stream.countYields(true, 2*time.Second))
	})
}

func TestNeitherStreamOfAChannelDialsDuringAYield(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		registry, channel, start := &Registry{}, &Channel{}, time.Now()
		sub, main := openConflictingStream(t, registry, "camera", channel), openConflictingStream(t, registry, "proxy", channel)
		require.Equal(t, 1, sub.countYields(true, 2*time.Second))
		require.NoError(t, main.WaitForSession(t.Context()))
		require.GreaterOrEqual(t, time.Since(start), 2*yieldDuration, "the wait before the yield, and the yield")
	})
}
