package gapindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

// The camera is unreachable for 3 s and moves meanwhile, before another node confirms the outage. Its owner has no
// other camera, or is later than its peers.
func TestShortCameraOutageAtAMoveKeepsItsCause(t *testing.T) {
	gaps := FindGaps(completeFacts(Facts{
		Log:    Log{Runs: []segment.Run{newRun(1, 1, 0, 10), newRun(2, 1, 13, 99)}},
		Events: []Event{newEvent(10, cluster.CauseCameraUnreachable, toTime(13))},
	}))
	require.Len(t, gaps, 1)
	knownbug.ExpectFailure(t, "camera-fault-blamed-on-cluster", func(t knownbug.T) {
		require.Equal(t, cluster.CauseCameraUnreachable, gaps[0].Cause)
	})
}
