package vfs

import (
	"maps"
	"path/filepath"
	"time"
)

// syncSeekCount is the cost of an fsync: the data, the file system's journal and its commit record.
const syncSeekCount = 3

// hardDisk is the state of the disk that Faults.SeekTime models for one directory.
type hardDisk struct {
	headPath   string
	headOffset int64
	busyUntil  time.Time
	busyTimes  map[Operation]time.Duration
}

// GetBusyTimes returns the time that the modelled disk of a directory has spent on each kind of operation.
func (f *Faulty) GetBusyTimes(directory string) map[Operation]time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if disk := f.hardDisks[filepath.Clean(directory)]; disk != nil {
		return maps.Clone(disk.busyTimes)
	}
	return nil
}

// waitForHardDisk delays an operation on a range of a file. The disk serves its operations in arrival order. A read or
// write seeks unless it continues the previous one.
func (f *Faulty) waitForHardDisk(directory, path string, operation Operation, accessed byteRange) {
	faults, _ := f.getFaults(path)
	if faults.SeekTime == 0 {
		return
	}
	f.mutex.Lock()
	directory = filepath.Clean(directory)
	disk := f.hardDisks[directory]
	if disk == nil {
		disk = &hardDisk{busyTimes: map[Operation]time.Duration{}}
		f.hardDisks[directory] = disk
	}
	var serviceTime time.Duration
	if faults.BytesPerSecond > 0 {
		serviceTime = time.Duration(float64(accessed.length) / faults.BytesPerSecond * float64(time.Second))
	}
	if operation == OperationSync {
		serviceTime, path = syncSeekCount*faults.SeekTime, ""
	} else if path != disk.headPath || accessed.offset != disk.headOffset {
		serviceTime += faults.SeekTime
	}
	disk.headPath, disk.headOffset = path, accessed.offset+accessed.length
	disk.busyTimes[operation] += serviceTime
	wait := max(time.Until(disk.busyUntil), 0) + serviceTime
	disk.busyUntil = time.Now().Add(wait)
	f.mutex.Unlock()
	time.Sleep(wait)
}
