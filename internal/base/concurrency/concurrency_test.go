package concurrency

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/testutil/clocktest"
)

func TestSleepEndsWithDurationOrContext(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		start := time.Now()
		require.True(t, Sleep(ctx, time.Second))
		require.Equal(t, time.Second, time.Since(start))
		require.False(t, Sleep(ctx, time.Hour))
		require.Equal(t, 3*time.Second, time.Since(start))
		require.False(t, Sleep(ctx, 0))
	})
}

func TestSendSignalCoalesces(t *testing.T) {
	channel := make(chan struct{}, 1)
	SendSignal(channel)
	SendSignal(channel)
	require.Len(t, channel, 1)
}
