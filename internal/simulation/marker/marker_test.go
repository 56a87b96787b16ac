package marker

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media"
)

func TestRoundTripWithoutStartCodes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := Marker{
			CameraHash:  rapid.Uint64().Draw(t, "camera"),
			Substream:   rapid.Bool().Draw(t, "substream"),
			Sequence:    rapid.Uint64().Draw(t, "sequence"),
			CaptureTime: clock.Time(rapid.Int64().Draw(t, "time")),
			Keyframe:    rapid.Bool().Draw(t, "keyframe"),
			Intrusion:   rapid.Bool().Draw(t, "intrusion"),
			Box:         [4]float64{0, 0.2, 1, float64(rapid.Byte().Draw(t, "height")) / 255},
			Recipe:      [RecipeSize]byte(rapid.SliceOfN(rapid.ByteMax(4), RecipeSize, RecipeSize).Draw(t, "recipe")),
		}
		nalUnit := expected.AppendNALUnit(nil)
		for thirdByte := range byte(3) {
			require.False(t, bytes.Contains(nalUnit, []byte{0, 0, thirdByte}))
		}
		actual, ok := Find(media.AppendNALUnit(media.AppendNALUnit(nil, []byte{0x67, 1}), nalUnit))
		require.True(t, ok)
		require.Equal(t, expected, actual)
	})
}

func FuzzFind(f *testing.F) {
	f.Add(media.AppendNALUnit(nil, (&Marker{Sequence: 1, Intrusion: true}).AppendNALUnit(nil)))
	f.Fuzz(func(t *testing.T, frameData []byte) {
		if found, ok := Find(frameData); ok {
			parsed, ok := Parse(found.AppendNALUnit(nil))
			require.True(t, ok)
			require.Equal(t, found, parsed)
		}
	})
}
