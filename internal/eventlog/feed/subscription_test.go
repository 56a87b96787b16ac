package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

func TestQueueOfLargeEventsOverflowsBySize(t *testing.T) {
	const eventCount = 16
	event := &cluster.Event{Type: cluster.EventAnalysis, Data: make([]byte, maxQueuedDataSize/eventCount)}
	s := &Subscription{feed: &Feed{}, types: []cluster.EventType{event.Type}, ready: make(chan struct{}, 1)}
	offerAndDrain := func(count int) ([]Delivery, error) {
		for range count {
			s.offerTransient(event)
		}
		return s.Drain(nil)
	}
	for range 3 {
		deliveries, err := offerAndDrain(eventCount)
		require.NoError(t, err)
		require.Len(t, deliveries, eventCount)
	}
	_, err := offerAndDrain(eventCount + 1)
	require.ErrorIs(t, err, eventlog.ErrOverflow)
}
