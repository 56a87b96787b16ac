package monitor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
)

func TestProblemBeginsWithItsFaultAndNotWithTheSession(t *testing.T) {
	const sessionStart = clock.Time(1e18)
	now, faultStart := sessionStart.Add(time.Hour), sessionStart.Add(time.Hour-30*time.Second)
	for expected, statuses := range map[cluster.GapCause][]cluster.CameraStatus{
		cluster.CauseStorageUnavailable: {{State: cluster.CameraSpooling, Since: sessionStart, RecordingLag: 30 * time.Second}},
		cluster.CauseCorruptStream: {
			{State: cluster.CameraConnecting, Since: now, RecurringCause: cluster.CauseCorruptStream, RecurringSince: faultStart},
			{State: cluster.CameraRecording, Since: now, RecurringCause: cluster.CauseCorruptStream, RecurringSince: faultStart},
		},
	} {
		for _, status := range statuses {
			key, _, since := classifyProblem(Camera{Camera: &cluster.Camera{}, Status: &status}, now)
			require.EqualValues(t, expected, key.cause)
			require.Equal(t, faultStart, since)
		}
	}
}
