package segment

import (
	"hash/crc32"
	"runtime"
)

const (
	cacheLineSize = 64
	// checksumBlockSize fits the level 1 cache, and is a multiple of the 4,032 bytes that hash/crc32 takes in one step.
	checksumBlockSize = 7 * 4032
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC32C of data.
func ComputeChecksum(data []byte) uint32 { return updateChecksum(0, data) }

// updateChecksum first loads each block in order. hash/crc32 reads three interleaved streams, which the CPU does not
// prefetch, so it would take twice as long on bytes that are not in a cache (journal/recording-cpu.md).
func updateChecksum(checksum uint32, data []byte) uint32 {
	for ; len(data) > checksumBlockSize; data = data[checksumBlockSize:] {
		block, sum := data[:checksumBlockSize], byte(0)
		for offset := 0; offset < len(block); offset += cacheLineSize {
			sum += block[offset]
		}
		runtime.KeepAlive(sum)
		checksum = crc32.Update(checksum, castagnoli, block)
	}
	return crc32.Update(checksum, castagnoli, data)
}
