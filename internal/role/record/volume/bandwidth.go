package volume

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"time"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/base/vfs"
)

const (
	// The burst rate is that of the fastest of bandwidthProbeCount synced writes of bandwidthProbeSize.
	bandwidthProbeSize  = 8 << 20
	bandwidthProbeCount = 3
	// maxUnprovenBandwidth is a hard disk's sequential rate. A higher burst rate may come from a write
	// cache or a burst allowance (journal/disk-saturation.md).
	maxUnprovenBandwidth = 250e6
	// probeBackoff is how long a sustained measurement pauses for a live writer that falls behind.
	probeBackoff = 5 * time.Millisecond

	bandwidthFileName    = "bandwidth.json"
	bandwidthFileVersion = 1
)

// bandwidthFile is the stored result of a disk's last sustained measurement.
type bandwidthFile struct {
	Version        int     `json:"version"`
	BytesPerSecond float64 `json:"bytes_per_second"`
}

// MeasureBandwidth returns the sum of the disks' synced sequential write rates, in bytes per second. It
// writes only a burst, so each disk counts for at most its stored sustained rate, or without one for a
// share of a hard disk's rate. A disk that fails, or has not finished when ctx ends, counts as zero.
func (s *Store) MeasureBandwidth(ctx context.Context) float64 {
	return s.sumDiskRates(ctx, func(d *disk) (float64, error) {
		burstRate, err := d.writeProbe("bandwidth.probe", bandwidthProbeSize, bandwidthProbeCount)
		return min(burstRate, d.readBandwidthLimit()), err
	})
}

// MeasureSustainedBandwidth fills the bandwidth that recording leaves on each disk for duration. It stores
// each disk's write rate in the last quarter of that time, and returns their sum like MeasureBandwidth.
func (s *Store) MeasureSustainedBandwidth(ctx context.Context, duration time.Duration) float64 {
	ctx, cancel := context.WithTimeout(ctx, duration+hungCommitTime)
	defer cancel()
	return s.sumDiskRates(ctx, func(d *disk) (float64, error) {
		bytesPerSecond, err := d.measureSustainedRate(ctx, duration)
		if err != nil {
			return 0, err
		}
		return bytesPerSecond, d.writeBandwidthLimit(bytesPerSecond)
	})
}

// sumDiskRates measures the working disks concurrently, because they may share a device or a controller.
func (s *Store) sumDiskRates(ctx context.Context, measureRate func(*disk) (float64, error)) (total float64) {
	results := make(chan float64, len(s.disks))
	for index, status := range s.GetStatus() {
		if status.Failure != nil {
			results <- 0
			continue
		}
		s.goroutines.Go(func() {
			bytesPerSecond, err := measureRate(s.disks[index])
			if err != nil && ctx.Err() == nil {
				s.disks[index].logError("measuring the write rate failed", "error", err)
			}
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

func (d *disk) measureSustainedRate(ctx context.Context, duration time.Duration) (float64, error) {
	space, err := d.fs.GetSpace(d.directory)
	if err != nil {
		return 0, err
	}
	// A large file keeps a cache from absorbing the overwrites. It takes no space that the quota needs.
	d.store.mutex.Lock()
	fileSize := min(d.getFullVolumeSize(), (space.AvailableBytes+d.usedBytes-d.quota)/2)
	d.store.mutex.Unlock()
	probe, err := d.openProbe("sustained.probe", bandwidthProbeSize, max(fileSize/bandwidthProbeSize, 1))
	if err != nil {
		return 0, err
	}
	defer probe.Close()
	if _, err := d.saturateBandwidth(ctx, probe, duration*3/4); err != nil {
		return 0, err
	}
	return d.saturateBandwidth(ctx, probe, duration/4)
}

// saturateBandwidth writes to probe for duration and returns the disk's write rate, video included.
func (d *disk) saturateBandwidth(ctx context.Context, probe *probeFile, duration time.Duration) (float64, error) {
	start, initialVideoBytes, probeBytes := time.Now(), d.getWrittenBytes(), int64(0)
	for time.Since(start) < duration && ctx.Err() == nil {
		if !d.liveWriter.hasSpareBandwidth() {
			concurrency.Sleep(ctx, probeBackoff)
			continue
		}
		if err := probe.writeNext(); err != nil {
			return 0, err
		}
		probeBytes += probe.writeSize
	}
	return float64(probeBytes+d.getWrittenBytes()-initialVideoBytes) / time.Since(start).Seconds(), ctx.Err()
}

func (d *disk) getWrittenBytes() int64 {
	d.store.mutex.Lock()
	defer d.store.mutex.Unlock()
	return d.counters.WrittenBytes
}

// readBandwidthLimit returns the stored sustained rate, or else the disk's share of maxUnprovenBandwidth.
func (d *disk) readBandwidthLimit() float64 {
	device, sharingCount := d.getDevice(), 0.0
	for _, other := range d.store.disks {
		if other == d || device != "" && other.getDevice() == device {
			sharingCount++
		}
	}
	return cmp.Or(d.readSustainedRate(), maxUnprovenBandwidth/sharingCount)
}

// FindUnprovenDevice returns the vfs.Space.Device of the first working disk without a sustained rate, or "".
func (s *Store) FindUnprovenDevice() string {
	for index, status := range s.GetStatus() {
		if d := s.disks[index]; status.Failure == nil && d.readSustainedRate() == 0 {
			return d.getDevice()
		}
	}
	return ""
}

func (d *disk) getDevice() string {
	space, _ := d.fs.GetSpace(d.directory) // A disk that fails shares no bandwidth.
	return space.Device
}

// readSustainedRate returns zero if no rate is readable.
func (d *disk) readSustainedRate() float64 {
	var stored bandwidthFile
	data, err := vfs.ReadFile(d.fs, filepath.Join(d.directory, bandwidthFileName))
	if err != nil || json.Unmarshal(data, &stored) != nil || stored.Version != bandwidthFileVersion {
		return 0
	}
	return max(stored.BytesPerSecond, 0)
}

func (d *disk) writeBandwidthLimit(bytesPerSecond float64) error {
	data, err := json.Marshal(bandwidthFile{Version: bandwidthFileVersion, BytesPerSecond: bytesPerSecond})
	if err != nil {
		return fmt.Errorf("encode %s: %w", bandwidthFileName, err)
	}
	return vfs.ReplaceFile(d.fs, filepath.Join(d.directory, bandwidthFileName), data)
}
