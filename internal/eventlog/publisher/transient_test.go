package publisher

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

func TestSelectionFiltersOneStreamAndIgnoresOlderVersions(t *testing.T) {
	selected, other := newFollower[cluster.Event](), newFollower[cluster.Event]()
	publisher := &Publisher{transientFollowers: map[*follower[cluster.Event]]*transientFilter{
		selected: {cluster.EventSegment, eventlog.SelectRequest{StreamID: "selected"}},
		other:    {cluster.EventSegment, eventlog.SelectRequest{}},
	}}
	publisher.env.Clock = clock.New()
	for _, request := range []eventlog.SelectRequest{
		{StreamID: "selected", Version: 2, Cameras: map[string]bool{"a": true}},
		{StreamID: "selected", Version: 1, Cameras: map[string]bool{"b": true}},
	} {
		_, err := publisher.handleSelect(t.Context(), request)
		require.NoError(t, err)
	}
	_, err := publisher.handleSelect(t.Context(), eventlog.SelectRequest{StreamID: "unknown", Version: 1})
	require.ErrorContains(t, err, "unknown")

	events := []cluster.Event{{Type: cluster.EventSegment, Camera: "a"}, {Type: cluster.EventSegment, Camera: "b"}}
	for index, event := range events {
		publisher.Publish(event)
		events[index].StreamPosition = publisher.GetPosition()
	}
	require.Equal(t, events[:1], selected.items)
	require.Equal(t, events, other.items)
}
