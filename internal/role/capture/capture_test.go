package capture

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSegmentDurationAboveTheLimitIsLowered(t *testing.T) {
	logger := slog.New(slog.DiscardHandler)
	for configured, expected := range map[time.Duration]time.Duration{
		time.Second: time.Second, 2 * time.Second: 1500 * time.Millisecond,
	} {
		config := Config{SegmentDuration: configured}
		require.NoError(t, config.limitSegmentDuration(logger))
		require.Equal(t, expected, config.SegmentDuration)
	}
	config := Config{SegmentDuration: 3 * time.Second}
	require.EqualError(t, config.limitSegmentDuration(logger), "--segment-duration is 3s: use 100ms to 1.5s")
}
