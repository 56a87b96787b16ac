package bitstream

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestScanFindsASequenceAtEveryOffset(t *testing.T) {
	for _, sequence := range [][]byte{startCode, emulationPrevention} {
		for size := len(sequence); size < 3*scanBlockSize+4; size++ {
			for offset := range size - len(sequence) + 1 {
				data := bytes.Repeat([]byte{0x55}, size)
				copy(data[offset:], sequence)
				if index := findEscapeSequence(data, sequence); index != offset {
					require.Equal(t, offset, index, "in %d bytes", size)
				}
			}
		}
	}
}

func TestScanAgreesWithTheStandardLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data := bytes.Repeat([]byte{rapid.Byte().Draw(t, "filler")}, rapid.IntRange(0, 5*scanBlockSize).Draw(t, "size"))
		for range rapid.IntRange(0, 8).Draw(t, "insertionCount") {
			copy(data[rapid.IntRange(0, len(data)).Draw(t, "offset"):],
				rapid.SliceOfN(rapid.SampledFrom([]byte{0, 0, 0, 1, 3, 0x80}), 1, 6).Draw(t, "bytes"))
		}
		for _, sequence := range [][]byte{startCode, emulationPrevention} {
			require.Equal(t, bytes.Index(data, sequence), findEscapeSequence(data, sequence))
			require.Equal(t, bytes.Count(data, sequence), countEscapeSequences(data, sequence))
		}
	})
}

func BenchmarkScan(b *testing.B) {
	data := make([]byte, 8<<20) // The branch predictor would learn the zeros of one segment.
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	data = bytes.ReplaceAll(data, startCode, emulationPrevention)
	for name, find := range map[string]func(data, sequence []byte) int{"lanes": findEscapeSequence, "bytes.Index": bytes.Index} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				require.Negative(b, find(data, startCode))
			}
		})
	}
}
