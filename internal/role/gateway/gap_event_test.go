package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

func TestGapEventHasAnIDInItsData(t *testing.T) {
	data, err := new(feedService).encodeEventData(&cluster.Event{Camera: "a", ID: "1", Gap: &cluster.Gap{}})
	require.NoError(t, err)
	require.Contains(t, string(data), `"id":"a-1"`)
}
