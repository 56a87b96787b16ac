package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/role/gateway/gapindex"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

func TestGapOfACameraWhoseOwnerIsDownIsAnnounced(t *testing.T) {
	const downSince = clock.Time(100)
	for name, test := range map[string]struct {
		downSince    clock.Time
		nextEpoch    uint32
		expectedEnds []clock.Time
	}{
		"a running owner announces its own gaps": {0, 1, nil},
		"the next writer announces the end":      {downSince, 2, []clock.Time{0}},
		"a cut-off owner continues its epoch":    {downSince, 1, []clock.Time{0, downSince}},
	} {
		camera := cluster.Camera{Owner: "capture-0", Epochs: []cluster.Epoch{{Number: 1}}}
		var events []cluster.Event
		announcer := ownerlessGapAnnouncer{
			getCamera: func(string) (cluster.Camera, bool) { return camera, true },
			getNode:   func(string) (cluster.Node, bool) { return cluster.Node{DownSince: test.downSince}, true },
			publish:   func(event cluster.Event) { events = append(events, event) }, gaps: map[string]ownerlessGap{},
		}
		announcer.handleChange(api.Health{Cameras: []string{"gate"}})
		camera.Epochs[0].Number = test.nextEpoch
		announcer.handleChange(api.Health{Cameras: []string{"gate"}, Healthy: true})
		var ends []clock.Time
		for _, event := range events {
			require.Equal(t, downSince, event.Time, name)
			ends = append(ends, event.Gap.End)
		}
		require.Equal(t, test.expectedEnds, ends, name)
		require.Empty(t, gapindex.ConvertEvents(events), name)
	}
}

// The owner was only cut off, so it has no gap whose end it could announce. The gateway restarts meanwhile.
func TestAnnouncedGapThatDidNotExistIsWithdrawn(t *testing.T) {
	camera := cluster.Camera{Owner: "capture-0", Epochs: []cluster.Epoch{{Number: 1}}}
	var events []cluster.Event
	newAnnouncer := func() *ownerlessGapAnnouncer {
		return &ownerlessGapAnnouncer{
			getCamera: func(string) (cluster.Camera, bool) { return camera, true },
			getNode:   func(string) (cluster.Node, bool) { return cluster.Node{DownSince: 100}, true },
			publish:   func(event cluster.Event) { events = append(events, event) }, gaps: map[string]ownerlessGap{},
		}
	}
	newAnnouncer().handleChange(api.Health{Cameras: []string{"gate"}})
	require.Len(t, events, 1)
	newAnnouncer().handleChange(api.Health{Cameras: []string{"gate"}, Healthy: true})
	knownbug.ExpectFailure(t, "gap-event-never-ends", func(t knownbug.T) { require.Len(t, events, 2) })
}
