package monitor

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
)

func TestUnrecordedCamerasAreAnnouncedOnceAfterAFailoverHadTime(t *testing.T) {
	var tracker unrecordedTracker
	var events []string
	for index, cameras := range [][]string{{"a", "failover"}, {"a", "failover"}, {"a"}, {"a"}, nil, nil} {
		for _, event := range tracker.update(api.Coverage{
			Time:   time.Unix(0, 0).Add(time.Duration(index) * coveragePollInterval),
			Groups: []api.CoverageGroup{{Site: "east", Kind: api.NotRecording, Cameras: cameras}},
		}) {
			events = append(events, fmt.Sprintf("%d %s %s %s %t", index, event.Kind, event.Site, event.Cameras, event.Healthy))
		}
	}
	require.Equal(t, []string{"2 cameras_not_recording east [a] false", "4 cameras_not_recording east [a] true"}, events)
}
