package gateway

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

func TestStreamsCoalesceOnlyBeyondTheBudgetOfPromptWrites(t *testing.T) {
	alerts := []eventlog.Delivery{{Event: &cluster.Event{Type: cluster.EventAlert}}}
	segments := []eventlog.Delivery{{Event: &cluster.Event{Type: cluster.EventSegment}}}
	budget := rate.NewLimiter(0, 1)
	require.False(t, shouldCoalesce(segments, budget))
	require.False(t, shouldCoalesce(alerts, budget), "segment events do not use the budget")
	require.True(t, shouldCoalesce(alerts, budget))
	require.False(t, shouldCoalesce(segments, budget))
	require.False(t, shouldCoalesce(slices.Repeat(alerts, minBacklogCount), budget), "a backlog")
}
