package volume

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"sync"
	"time"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/media/segment"
)

// A volume's files are named by its ID in 16 hexadecimal digits and one of these suffixes.
const (
	volumeSuffix     = ".volume"
	indexSuffix      = ".index"
	checkpointSuffix = ".checkpoint"
)

type volumeState uint8

const (
	volumeOpen      volumeState = iota // an appender writes to it
	volumeClosed                       // it needs an index file
	volumeIndexed                      // it needs a summary in the catalog
	volumeCataloged                    // it needs nothing
	volumeDeleted
)

// volume is one file of batches.
type volume struct {
	disk *disk
	id   uint64 // a counter in the high 32 bits, random in the low 32
	// ownRetention is the one for which the volume was opened. It is not stored.
	ownRetention time.Duration
	// windowEnd is that of the deletionClass. It is not stored either.
	windowEnd clock.Time
	// fileMutex serializes indexing, reindexing and deletion. It guards the result of the last failed reindexing.
	fileMutex sync.Mutex
	scanError error
	scannedAt time.Time

	// Store.mutex guards the remaining fields.
	tier          budgetTier
	state         volumeState
	size          int64 // end of the last committed batch
	allocatedSize int64 // size of the file
	indexSize     int64
	interval      clock.Interval
	extents       []*extent
	lastExtents   map[segmentKey]*extent // the extents that an append can extend, by the segment that would
	segmentCount  int
	parts         []volumePart // caches listParts
	// uncheckpointedBatches counts the batches after checkpointOffset, which recovery has to scan.
	uncheckpointedBatches int
	checkpointOffset      int64
	// wasClosedAtPolicy means that the volume was closed when a policy arrived. It is not stored, so after a restart
	// disk.expiryCounterLimit stands in for it.
	wasClosedAtPolicy bool
	// pinnedBy is the set of holds under which every segment of the volume is held.
	pinnedBy *holdSet
	// trimmedBy is the policy of the last dropOverdueExtents. isKeyframeObsolete means that it found no segment that is
	// unexpired, or on which an unexpired one depends.
	trimmedBy          policyVersion
	isKeyframeObsolete bool
	// needsClosing makes an open volume deletable early, because newer video was evicted or a camera's retention changed.
	needsClosing bool
	// hasNewReadError makes the scrubber verify the volume next, because a bad sector is rarely the only one.
	hasNewReadError bool
}

func (v *volume) getCounter() uint32 { return uint32(v.id >> 32) }

// isDeletable reports whether deleting the volume may free space. The caller holds Store.mutex.
func (v *volume) isDeletable() bool {
	holds := v.disk.store.holds
	return holds != nil && v.state != volumeOpen && v.pinnedBy != holds
}

func (v *volume) getPath(suffix string) string {
	return filepath.Join(v.disk.directory, fmt.Sprintf("%016x%s", v.id, suffix))
}

// setFileSizes updates the volume's share of the quota. The caller holds Store.mutex.
func (v *volume) setFileSizes(allocatedSize, indexSize int64) {
	v.disk.usedBytes += allocatedSize + indexSize - v.allocatedSize - v.indexSize
	v.allocatedSize, v.indexSize = allocatedSize, indexSize
}

// readRange reads any byte range of a Direct file. A range past the end gives io.EOF.
func readRange(file vfs.File, offset, size int64) (*bufferpool.Buffer, error) {
	start := vfs.RoundDown(offset)
	alignedSize := int(vfs.RoundUp(offset+size) - start)
	buffer := bufferpool.Get(alignedSize + vfs.BlockSize)
	aligned := vfs.AlignBuffer(buffer.Bytes)[:alignedSize]
	if _, err := file.ReadAt(aligned, start); err != nil {
		buffer.Release()
		return nil, err
	}
	buffer.Bytes = aligned[offset-start:][:size]
	return buffer, nil
}

// readBody reads a segment's stored bytes and verifies their checksum.
func readBody(file vfs.File, stored entry) (*bufferpool.Buffer, error) {
	body, err := readRange(file, stored.offset, int64(stored.size))
	if errors.Is(err, io.EOF) || err == nil && segment.ComputeChecksum(body.Bytes) != stored.checksum {
		body.Release()
		return nil, fmt.Errorf("%w: stored bytes of segment %s of camera %q do not match their checksum",
			segment.ErrCorrupt, segment.FormatID(stored.header.Epoch, stored.header.Sequence), stored.header.Camera)
	}
	return body, err
}
