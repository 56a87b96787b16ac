package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/videolog/protocol"
)

func TestReplicaEvictsEpochsByCountAndNotByNumber(t *testing.T) {
	const epochCount, retainedCount = 20, 16
	replica := protocol.NewReplica(protocol.ReplicaConfig{Incarnation: 1})
	replica.LearnFences(nil)
	for index := range uint32(epochCount) {
		replica.Handle(t.Context(), protocol.Request{
			Kind: protocol.KindAnnounce, Camera: "a", Epoch: 1 + index*electionEpochJump, Incarnation: 1,
			Watermark: protocol.Watermark{Sequence: 7, End: 70},
		}, func(response protocol.Response) { require.Equal(t, protocol.StatusOK, response.Status) })
	}
	for index := range uint32(epochCount) {
		isRetained := replica.GetAnnouncedWatermark("a", 1+index*electionEpochJump).Sequence == 7
		require.Equal(t, index >= epochCount-retainedCount, isRetained, "epoch index %d", index)
	}
}
