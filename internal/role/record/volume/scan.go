package volume

import (
	"errors"
	"io"
	"syscall"

	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/media/segment"
)

// searchChunkSize is the size of each read while searching for a batch header.
const searchChunkSize = 1 << 20

type scanResult struct {
	entries  []entry
	size     int64 // end of the last batch
	fileSize int64
}

// scanVolume reads the batch headers from an offset to the end of a volume that nothing writes to.
//
// A batch is written only after the previous one is synced. So only the last batch can be torn, and
// only its bodies are verified; an invalid header that a valid one follows is corruption.
func (d *disk) scanVolume(v *volume, offset int64) (scanResult, error) {
	file, err := d.fs.Open(v.getPath(volumeSuffix), vfs.Direct)
	if err != nil {
		return scanResult{}, err
	}
	defer file.Close()
	// A killed process can leave a complete batch that is not yet durable. A read-only file system has none.
	if err := file.Sync(); err != nil && !errors.Is(err, syscall.EROFS) {
		return scanResult{}, err
	}
	result := scanResult{size: offset}
	if result.fileSize, err = file.Size(); err != nil {
		return scanResult{}, err
	}
	var last batch
	for {
		next, err := findBatch(file, v.id, result.size, vfs.RoundDown(result.fileSize))
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return scanResult{}, err
		}
		if next.offset != result.size {
			d.reportCorruption("batch header is corrupt", "path", v.getPath(volumeSuffix), "offset", result.size)
		}
		result.entries = append(result.entries, last.entries...)
		last, result.size = next, next.offset+next.size
	}
	for _, stored := range last.entries {
		body, err := readBody(file, stored)
		body.Release()
		if !errors.Is(err, segment.ErrCorrupt) { // A later read or the scrubber discounts an unreadable body.
			result.entries = append(result.entries, stored)
		}
	}
	return result, nil
}

// findBatch returns the first batch with a valid header in [offset, end), or io.EOF.
func findBatch(file vfs.File, volumeID uint64, offset, end int64) (batch, error) {
	for chunkSize := int64(vfs.BlockSize); offset < end; offset, chunkSize = offset+chunkSize, searchChunkSize {
		found, err := findBatchInChunk(file, volumeID, offset, min(chunkSize, end-offset))
		if !errors.Is(err, io.EOF) {
			return found, err
		}
	}
	return batch{}, io.EOF
}

func findBatchInChunk(file vfs.File, volumeID uint64, offset, size int64) (batch, error) {
	chunk, err := readRange(file, offset, size)
	if err != nil {
		return batch{}, err
	}
	defer chunk.Release()
	for position := int64(0); position < size; position += vfs.BlockSize {
		found, err := readBatchHeader(file, volumeID, offset+position, chunk.Bytes[position:])
		if !errors.Is(err, errInvalidMetadata) && !errors.Is(err, io.EOF) {
			return found, err
		}
	}
	return batch{}, io.EOF
}

// readBatchHeader parses the header at offset, of which prefix has already been read.
func readBatchHeader(file vfs.File, volumeID uint64, offset int64, prefix []byte) (batch, error) {
	if size := getFrameSize(prefix); int64(len(prefix)) < size && size <= maxBatchHeaderSize {
		header, err := readRange(file, offset, size)
		if err != nil {
			return batch{}, err
		}
		defer header.Release()
		prefix = header.Bytes
	}
	return parseBatchHeader(prefix, volumeID, offset)
}
