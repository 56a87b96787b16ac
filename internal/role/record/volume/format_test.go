package volume

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/media/segment"
)

func makeEntries() (entries []entry) {
	for sequence := uint64(1); sequence <= 4; sequence++ {
		entries = append(entries, entry{
			makeSegment("a", sequence, 10).Header, location{int64(1000 - 100*sequence), 38, uint32(sequence)},
		})
	}
	entries[1].header.Encrypted = true
	return entries
}

// wrapPayload makes a valid frame, so that the fuzzer gets past the checksum.
func wrapPayload(kind frameKind, payload []byte) []byte {
	return appendFrame(nil, kind, func(output []byte) []byte { return append(output, payload...) })
}

func FuzzEntryBlock(f *testing.F) {
	f.Add(appendEntryBlock(nil, makeEntries())[frameHeaderSize:])
	f.Fuzz(func(t *testing.T, payload []byte) {
		if entries, err := parseEntryBlock(wrapPayload(kindEntryBlock, payload)); err == nil {
			again, err := parseEntryBlock(appendEntryBlock(nil, entries))
			require.NoError(t, err)
			require.Equal(t, entries, again)
		}
	})
}

func FuzzBatchHeader(f *testing.F) {
	f.Add(batch{5, 0, vfs.BlockSize, makeEntries()}.appendHeader(nil)[frameHeaderSize:])
	f.Fuzz(func(t *testing.T, payload []byte) {
		frame := wrapPayload(kindBatch, payload)
		if parsed, err := parseBatchHeader(frame, 5, 0); err == nil {
			require.Equal(t, frame, parsed.appendHeader(nil))
		}
	})
}

func FuzzMetadataFiles(f *testing.F) {
	index, _ := indexFile{5, vfs.BlockSize, tierReserved, [][]entry{makeEntries()}}.encode()
	f.Add(index)
	f.Add(appendVarints(appendString(appendVarints(nil, 5, 4096, 100), "a"), 1, 0, 1, 4, 10, 4, 40, 20, 80))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, input := range [][]byte{data, wrapPayload(kindIndexHeader, data)} {
			contents, handles, _ := parseIndexFile(input, 5)
			require.Len(t, handles, len(contents.blocks))
		}
		watermarks, _ := parseWatermarks(wrapPayload(kindWatermarks, data))
		require.LessOrEqual(t, len(watermarks), len(data))
		summaries, _ := splitCatalog(append(wrapPayload(kindSummary, data), data...))
		for _, input := range summaries {
			if parsed, err := parseSummary(input); err == nil {
				for _, summarized := range parsed.extents {
					require.Less(t, summarized.length-1, uint16(maxExtentLength))
				}
			}
		}
	})
}

func TestIndexFileRoundTripsAndDetectsEveryFlippedByte(t *testing.T) {
	expected := indexFile{5, vfs.BlockSize, tierReserved, [][]entry{makeEntries(), makeEntries()[2:]}}
	data, expectedHandles := expected.encode()
	actual, handles, err := parseIndexFile(data, 5)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.Equal(t, expectedHandles, handles)
	for offset := range data {
		data[offset] ^= 1
		_, _, err := parseIndexFile(data, 5)
		require.ErrorIs(t, err, errInvalidMetadata, "offset %d", offset)
		data[offset] ^= 1
	}
}

func TestVolumeOfANewerVersionIsRefusedAndKept(t *testing.T) {
	memory, path := vfs.NewMemory(), testDirectory+"/0000000000000005"+volumeSuffix
	block := make([]byte, vfs.BlockSize)
	frame := batch{volumeID: 5, size: vfs.BlockSize}.appendHeader(block[:0])
	frame[12]++
	binary.BigEndian.PutUint32(frame[4:], segment.ComputeChecksum(frame[8:]))
	require.NoError(t, memory.MakeDirectory(testDirectory))
	require.NoError(t, vfs.ReplaceFile(memory, path, block))
	_, err := Open(Options{Directories: []string{testDirectory}, FS: memory})
	require.ErrorContains(t, err, "found version 2, expected 1")
	kept, err := vfs.ReadFile(memory, path)
	require.NoError(t, err)
	require.Equal(t, block, kept)
}
