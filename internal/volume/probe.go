package volume

import (
	"context"
	"crypto/rand"
	"errors"
	"path/filepath"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/vfs"
)

const (
	probeBufferSize = 256 << 10
	// The bandwidth is that of the fastest of bandwidthProbeCount synced writes of bandwidthProbeSize.
	bandwidthProbeSize  = 8 << 20
	bandwidthProbeCount = 3
)

// MeasureBandwidth returns the sum of the disks' synced sequential write rates, in bytes per second.
// A disk that fails, or has not finished when ctx ends, counts as zero.
func (s *Store) MeasureBandwidth(ctx context.Context) (total float64) {
	results := make(chan float64, len(s.disks))
	for index, status := range s.GetStatus() {
		if status.Failure != nil {
			results <- 0
			continue
		}
		s.goroutines.Go(func() {
			bytesPerSecond, _ := s.disks[index].writeProbe("bandwidth.probe", bandwidthProbeSize, bandwidthProbeCount)
			results <- bytesPerSecond
		})
	}
	for range s.disks {
		select {
		case bytesPerSecond := <-results:
			total += bytesPerSecond
		case <-ctx.Done():
		}
	}
	return total
}

// writeProbe makes writeCount synced writes to a temporary file and returns the best rate.
func (d *disk) writeProbe(name string, size, writeCount int) (bytesPerSecond float64, err error) {
	path := filepath.Join(d.directory, name)
	file, err := d.fs.Open(path, vfs.Create|vfs.Direct)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	// The file is unlinked first, so that a crash leaves nothing.
	if err := errors.Join(d.fs.Remove(path), file.Preallocate(int64(size*writeCount))); err != nil {
		return 0, err
	}
	buffer := vfs.AllocateAligned(min(size, probeBufferSize))
	_, _ = rand.Read(buffer) // It never fails. Random bytes defeat compression by the file system.
	for index := range writeCount {
		start := time.Now()
		if err := errors.Join(file.WriteBuffers(int64(index*size), slices.Repeat([][]byte{buffer}, size/len(buffer))...), file.Sync()); err != nil {
			return 0, err
		}
		bytesPerSecond = max(bytesPerSecond, float64(size)/max(time.Since(start), time.Microsecond).Seconds())
	}
	return bytesPerSecond, nil
}

// probeFailedDisk clears the failure of a disk that works again but receives no writes.
func (d *disk) probeFailedDisk() {
	s := d.store
	s.mutex.Lock()
	isIdleAndFailed, errorCount := d.lastError != nil && d.getCommitAge(time.Now()) == 0, d.counters.WriteErrors
	s.mutex.Unlock()
	if !isIdleAndFailed {
		return
	}
	_, err := d.writeProbe("health.probe", vfs.BlockSize, 1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil && d.counters.WriteErrors == errorCount {
		d.lastError = nil
	}
}
