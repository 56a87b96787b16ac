package bitstream

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/media"
)

// buildEscapedSEI returns an H.264 SEI unit with one user data message, without its trailing bits.
func buildEscapedSEI(payload []byte) []byte {
	unit := append(append([]byte{6, 5}, bytes.Repeat([]byte{0xff}, len(payload)/0xff)...), byte(len(payload)%0xff))
	for _, value := range payload {
		if value <= 3 && bytes.HasSuffix(unit, []byte{0, 0}) {
			unit = append(unit, 3)
		}
		unit = append(unit, value)
	}
	return unit
}

func TestSEIEndCountsNoEmulationPreventionByteAsPayload(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for size := 1; size < 1000; size++ {
		payload := make([]byte, size)
		for index := range payload {
			payload[index] = []byte{0, 0, 0, 1, 3, 9}[random.IntN(6)]
		}
		unit := buildEscapedSEI(payload)
		require.Equal(t, len(unit), findSEIEnd(media.H264, slices.Concat(unit, []byte{trailingBits, 0, 0, 1, 0x65})))
		require.Zero(t, findSEIEnd(media.H264, unit[:len(unit)-1]), "the payload of %d bytes is truncated", size)
	}
}
