package gapindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

// The failed owner was cut off from the camera, and reported it as unreachable.
func TestGapKeepsItsCauseUntilItHasExpired(t *testing.T) {
	facts := Facts{
		Camera: cluster.Camera{Epochs: []cluster.Epoch{
			{Number: 1, Owner: "capture-0", Seal: &cluster.Seal{LastSequence: 10, Start: toTime(0), End: toTime(10)}},
			{Number: 2, Owner: "capture-1"},
		}},
		Log: Log{
			Runs:       []segment.Run{newRun(2, 1, 13, 99)},
			Unreadable: []Gap{{Interval: newInterval(0, 10), Cause: cluster.CauseExpired}},
		},
		Events:     []Event{newNodeEvent("capture-0", 10, cluster.CauseCameraUnreachable)},
		ExpiryTime: toTime(11),
	}
	require.Equal(t, []string{"0-10 expired", "10-13 capture_failover"}, formatGaps(FindGaps(completeFacts(facts))))
	facts.Camera.Epochs, facts.Camera.ExpiredBefore, facts.ExpiryTime = facts.Camera.Epochs[1:], toTime(10), toTime(13)
	require.Equal(t, []string{"0-13 expired"}, formatGaps(FindGaps(completeFacts(facts))))
}
