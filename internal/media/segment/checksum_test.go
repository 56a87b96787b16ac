package segment

import (
	"crypto/rand"
	"fmt"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChecksumIsCRC32CAtEveryBlockBoundary(t *testing.T) {
	data := make([]byte, 3*checksumBlockSize+1)
	_, _ = rand.Read(data)
	for _, size := range []int{0, 1, checksumBlockSize - 1, checksumBlockSize, checksumBlockSize + 1, len(data) - 1, len(data)} {
		require.Equal(t, crc32.Checksum(data[:size], crc32.MakeTable(crc32.Castagnoli)), ComputeChecksum(data[:size]), size)
	}
}

// BenchmarkChecksum cycles through bodies that fit the level 2 cache, the level 3 cache, and neither.
func BenchmarkChecksum(b *testing.B) {
	const bodySize = 500 << 10
	for _, bodyCount := range []int{1, 8, 1000} {
		bodies := make([]byte, bodyCount*bodySize)
		_, _ = rand.Read(bodies)
		for name, compute := range map[string]func([]byte) uint32{
			"preloaded": ComputeChecksum, "library": func(body []byte) uint32 { return crc32.Checksum(body, castagnoli) },
		} {
			b.Run(fmt.Sprint(name, "/", bodyCount), func(b *testing.B) {
				for index := 0; b.Loop(); index = (index + 7) % bodyCount {
					compute(bodies[index*bodySize:][:bodySize])
				}
			})
		}
	}
}
