package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media/segment"
)

// A writer that has not yet seen a restart acknowledges both the lost sequence 6 and the later 7.
func TestProvisionalLimitCoversSegmentsAfterALostCopy(t *testing.T) {
	decision := decideSeal(cluster.Epoch{Nodeset: []string{"restarted", "intact", "unreachable"}}, []tail{
		{node: "restarted", startedAt: 65},
		{node: "intact", Response: Response{
			Reconciled: true, Watermark: Watermark{Sequence: 5, End: 50},
			Headers: []segment.Header{{Sequence: 7, Start: 60, End: 70}},
		}},
	}, false, 100)
	require.Equal(t, cluster.Seal{LastSequence: 5, End: 50, ExtendableUntil: 70}, decision.seal)
}
