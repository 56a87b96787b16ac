package cluster

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/faircam/faircam/internal/base/clock"
)

func TestPackedCameraExpandsToTheSameEpochs(t *testing.T) {
	var packer EpochPacker
	names := rapid.SampledFrom([]string{"", "a", "b", "\xff"})
	usual := rapid.Custom(func(t *rapid.T) Epoch {
		times := rapid.SliceOfN(rapid.Make[clock.Time](), 4, 4).Draw(t, "times")
		return Epoch{
			Number: rapid.Uint32().Draw(t, "number"), Import: rapid.Bool().Draw(t, "import"), IsPlanned: rapid.Bool().Draw(t, "planned"),
			Format: rapid.Make[EpochFormat]().Draw(t, "format"), MoveReason: MoveReason(names.Draw(t, "reason")), Owner: names.Draw(t, "owner"),
			Nodeset: rapid.SliceOfN(names, 0, 9).Draw(t, "nodeset"), Domains: rapid.SliceOfN(rapid.Byte(), 0, 4).Draw(t, "domains"),
			OpenedAt: times[0], Seal: &Seal{LastSequence: rapid.Uint64().Draw(t, "last"), Start: times[1], End: times[2], SealedAt: times[3]},
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		camera := &Camera{Epochs: rapid.SliceOfN(usual, 10, 14).Draw(t, "epochs")}
		unusual := &camera.Epochs[rapid.IntRange(0, 9).Draw(t, "index")]
		switch rapid.IntRange(0, 4).Draw(t, "kind") {
		case 4:
			unusual.Parity = &ParityGroup{"a", "b", 10, 4 * time.Second}
		case 1:
			unusual.Seal.IsTailLost = true
		case 2:
			unusual.RequestID = 1
		case 3:
			unusual.Seal = nil
		}
		head := packer.PackCamera(camera)
		for range 2 { // The second result is shared.
			whole := head.Expand()
			require.Len(t, whole.Epochs, len(camera.Epochs))
			require.Equal(t, len(camera.Epochs), CountEqualEpochs(camera.Epochs, whole.Epochs))
		}
		expected, _ := camera.GetLatestEpoch()
		actual, _ := head.GetLatestEpoch()
		require.True(t, expected.isEqual(&actual))
		expected, _ = camera.GetEpoch(camera.Epochs[0].Number)
		actual, _ = head.GetEpoch(camera.Epochs[0].Number)
		require.True(t, expected.isEqual(&actual))
	})
}

func newHistory(epochCount int) *Camera {
	camera, start := &Camera{}, clock.FromStd(time.Now())
	for index := range epochCount {
		end := start.Add(7 * time.Hour)
		camera.Epochs, start = append(camera.Epochs, Epoch{
			Number: uint32(1_800_000_000 + index), Owner: fmt.Sprint("capture-", index), OpenedAt: start, Format: FormatEncrypted,
			Nodeset: []string{fmt.Sprint("record-", index), "b", "c", "d"}, Domains: []byte{0, 1, 2, 3},
			Seal: &Seal{LastSequence: 25_000, Start: start.Add(time.Second), End: end, SealedAt: end.Add(time.Second)},
		}), end
	}
	return camera
}

func TestPackedEpochTakesUnder48Bytes(t *testing.T) {
	head := new(EpochPacker).PackCamera(newHistory(102))
	require.Len(t, head.Epochs, 2)
	require.Less(t, len(head.packed.data), 100*48)
	head.Expand()
	runtime.GC()
	require.Nil(t, head.packed.expanded.Load().Value())
}

func BenchmarkExpandFiftyEpochs(b *testing.B) {
	head := new(EpochPacker).PackCamera(newHistory(50))
	for b.Loop() {
		head.packed.expanded.Store(nil)
		head.Expand()
	}
}
