package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

func TestMergeWatermarksNeverGuessesTheEnd(t *testing.T) {
	merged := protocol.MergeWatermarks(protocol.Watermark{}, []protocol.Response{
		{Watermark: protocol.Watermark{Sequence: 5}, Headers: []segment.Header{{Sequence: 9, Start: 90, End: 100}}},
		{Watermark: protocol.Watermark{Sequence: 2}, Headers: []segment.Header{{Sequence: 3, Start: 30, End: 40}}},
	})
	require.Equal(t, protocol.Watermark{Sequence: 3, End: 40}, merged)
}
