package gapindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

// The owner dies during an outage. The camera returns before the successor does, which receives it at once
// and publishes the time without an owner.
func TestCameraIsNotBlamedForTheTimeWithoutAnOwner(t *testing.T) {
	gaps := FindGaps(completeFacts(Facts{
		Camera: cluster.Camera{Epochs: []cluster.Epoch{
			{Number: 1, Owner: "capture-0"}, {Number: 2, Owner: "capture-1", OpenedAt: toTime(79)},
		}},
		Log:    Log{Runs: []segment.Run{newRun(1, 1, 0, 10), newRun(2, 1, 80, 99)}},
		Events: []Event{newEvent(10, cluster.CauseCameraUnreachable, 0), newEvent(30, cluster.CauseCaptureFailover, toTime(79))},
	}))
	require.Equal(t, []string{"10-30 camera_unreachable", "30-80 capture_failover"}, formatGaps(gaps))
}
