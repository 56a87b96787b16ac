package volume

import (
	"bytes"
	"errors"
	"path/filepath"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/vfs"
)

// The catalog is one file per disk with a summary frame per volume, so that a restart loads all
// extents with one sequential read. It is a cache of the index files and is appended without a sync.
// A volume's last summary is the valid one.
const (
	catalogName = "catalog"
	// The catalog is rewritten once obsolete summaries outnumber the volumes by this many.
	catalogSlack = 64
	// summaryUnverified is added to the length of an extent with isUnverified.
	summaryUnverified = 1 << 16
)

// summary is the decoded catalog frame of a volume.
type summary struct {
	size, indexSize int64
	tier            budgetTier
	extents         []summarizedExtent
}

type summarizedExtent struct {
	*extent
	key       streamKey
	watermark uint64
}

// appendSummary encodes an indexed volume. The caller holds Store.mutex.
func appendSummary(output []byte, v *volume) []byte {
	kind, prefix := kindSummary, []int64{int64(v.id), v.size, v.indexSize}
	if v.tier != tierReserved {
		kind, prefix = kindTierSummary, append(prefix, int64(v.tier))
	}
	return appendFrame(output, kind, func(output []byte) []byte {
		output = appendVarints(output, prefix...)
		for _, e := range v.extents {
			length := int64(e.length)
			if e.isUnverified {
				length |= summaryUnverified
			}
			output = appendString(output, e.stream.camera)
			output = appendVarints(output, int64(e.stream.epoch), int64(e.stream.watermark), int64(e.first), length,
				int64(e.start), int64(e.end-e.start), int64(e.bytes), int64(e.block.offset), int64(e.block.size))
		}
		return output
	})
}

// splitCatalog returns a decoder of the last summary of each volume. It skips damaged bytes.
func splitCatalog(data []byte) (summaries map[uint64]*decoder, frameCount int) {
	summaries = map[uint64]*decoder{}
	for len(data) > 0 {
		input := parseFrame(data, kindSummary, kindTierSummary)
		if volumeID := uint64(input.readVarint()); input.err == nil {
			summaries[volumeID], data = input, data[getFrameSize(data):]
		} else if next := bytes.Index(data[1:], []byte(frameMagic)); next >= 0 {
			data = data[1+next:]
		} else {
			data = nil
		}
		frameCount++
	}
	return summaries, frameCount
}

func parseSummary(input *decoder) (summary, error) {
	result := summary{size: input.readVarint(), indexSize: input.readVarint()}
	if input.kind == kindTierSummary {
		result.tier = input.readTier()
	}
	for input.hasMore() {
		key, watermark := streamKey{input.readString(), uint32(input.readVarint())}, uint64(input.readVarint())
		first, length := uint64(input.readVarint()), input.readVarint()
		e := &extent{
			first: first, length: uint16(length), isUnverified: length&summaryUnverified != 0, start: clock.Time(input.readVarint()),
		}
		e.end, e.bytes = e.start+clock.Time(input.readVarint()), uint32(input.readVarint())
		e.block = blockHandle{uint32(input.readVarint()), uint32(input.readVarint())}
		input.require(0 < e.length && e.length <= maxExtentLength && int64(e.block.size) <= result.indexSize)
		result.extents = append(result.extents, summarizedExtent{e, key, watermark})
	}
	return result, input.err
}

// updateCatalog adds the missing summaries to the catalog. Only the disk's indexer calls it.
func (d *disk) updateCatalog() error {
	d.store.mutex.Lock()
	needsSync := d.needsSyncedCatalog
	d.needsSyncedCatalog = false
	d.store.mutex.Unlock()
	volumes := d.listVolumes()
	rewrite := d.catalogSize == 0 || needsSync || d.catalogFrameCount > 2*len(volumes)+catalogSlack
	var data []byte
	frameCount := 0
	for _, v := range volumes {
		d.store.mutex.Lock()
		if v.state == volumeIndexed || v.state == volumeCataloged && rewrite {
			data, frameCount, v.state = appendSummary(data, v), frameCount+1, volumeCataloged
		}
		d.store.mutex.Unlock()
	}
	if frameCount == 0 {
		return nil
	}
	if rewrite {
		d.catalogSize, d.catalogFrameCount = 0, 0
	}
	if err := d.writeCatalog(data); err != nil {
		d.catalogSize = 0 // The next call rewrites the file.
		return err
	}
	d.catalogSize, d.catalogFrameCount = d.catalogSize+int64(len(data)), d.catalogFrameCount+frameCount
	return nil
}

func (d *disk) writeCatalog(data []byte) error {
	path := filepath.Join(d.directory, catalogName)
	if d.catalogSize == 0 {
		return vfs.ReplaceFile(d.fs, path, data)
	}
	file, err := d.fs.Open(path, vfs.Write)
	if err != nil {
		return err
	}
	return errors.Join(file.WriteBuffers(d.catalogSize, data), file.Close())
}
