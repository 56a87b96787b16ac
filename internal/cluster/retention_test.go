package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

func TestRetentionTakesDaysAndRoundTrips(t *testing.T) {
	for text, expected := range map[string]time.Duration{
		"14d": 336 * time.Hour, "14D": 336 * time.Hour, "1.5d": 36 * time.Hour, "1d12h": 36 * time.Hour,
		"336h0m0s": 336 * time.Hour, "30s": 30 * time.Second, "0": 0, "0s": 0,
	} {
		var parsed, reparsed cluster.Retention
		require.NoError(t, parsed.UnmarshalText([]byte(text)))
		require.EqualValues(t, expected, parsed, text)
		require.NoError(t, reparsed.UnmarshalText([]byte(parsed.String())))
		require.Equal(t, parsed, reparsed)
	}
	for _, text := range []string{"", "14", "-1h", "14 days", "d", "1d-1h", "1ms", "99999d", "2w"} {
		require.ErrorContains(t, new(cluster.Retention).UnmarshalText([]byte(text)), "such as 14d", text)
	}
}
