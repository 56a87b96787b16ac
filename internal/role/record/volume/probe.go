package volume

import (
	"crypto/rand"
	"errors"
	"path/filepath"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/vfs"
)

const probeBufferSize = 256 << 10

// probeFile is a temporary file that is overwritten cyclically with synced writes of equal size.
type probeFile struct {
	vfs.File
	buffers                     [][]byte
	writeSize, fileSize, offset int64
}

// openProbe creates a probeFile with room for writeCount writes.
func (d *disk) openProbe(name string, writeSize, writeCount int64) (*probeFile, error) {
	path := filepath.Join(d.directory, name)
	file, err := d.fs.Open(path, vfs.Create|vfs.Direct)
	if err != nil {
		return nil, err
	}
	// The file is unlinked first, so that a crash leaves nothing.
	if err := errors.Join(d.fs.Remove(path), file.Preallocate(writeSize*writeCount)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	buffer := vfs.AllocateAligned(int(min(writeSize, probeBufferSize)))
	_, _ = rand.Read(buffer) // It never fails. Random bytes defeat compression by the file system.
	buffers := slices.Repeat([][]byte{buffer}, int(writeSize)/len(buffer))
	return &probeFile{File: file, buffers: buffers, writeSize: writeSize, fileSize: writeSize * writeCount}, nil
}

func (p *probeFile) writeNext() error {
	offset := p.offset
	p.offset = (offset + p.writeSize) % p.fileSize
	return errors.Join(p.WriteBuffers(offset, p.buffers...), p.Sync())
}

// writeProbe makes writeCount synced writes to a temporary file and returns the best rate.
func (d *disk) writeProbe(name string, writeSize, writeCount int64) (bytesPerSecond float64, err error) {
	probe, err := d.openProbe(name, writeSize, writeCount)
	if err != nil {
		return 0, err
	}
	defer probe.Close()
	for range writeCount {
		start := time.Now()
		if err := probe.writeNext(); err != nil {
			return 0, err
		}
		bytesPerSecond = max(bytesPerSecond, float64(writeSize)/max(time.Since(start), time.Microsecond).Seconds())
	}
	return bytesPerSecond, nil
}

// probeFailedDisk clears the failure of a disk that works again but receives no writes.
func (d *disk) probeFailedDisk() {
	s := d.store
	s.mutex.Lock()
	isIdleAndFailed, errorCount := d.lastError != nil && d.getCommitAge(time.Now()) == 0, d.counters.WriteErrors
	isDue := time.Since(d.failingSince) >= d.probeDelay
	s.mutex.Unlock()
	if !isIdleAndFailed || !isDue {
		return
	}
	_, err := d.writeProbe("health.probe", vfs.BlockSize, 1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil && d.counters.WriteErrors == errorCount {
		d.lastError = nil
	}
}
