package vfs

import (
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"
)

// Faults are the disk faults in force. The zero value is a healthy disk.
type Faults struct {
	// SyncDelay is added to every sync.
	SyncDelay time.Duration `cbor:"SyncDelay"`
	// SyncError and ReadError fail every sync or read with EIO.
	SyncError bool `cbor:"SyncError"`
	ReadError bool `cbor:"ReadError"`
	// Hang blocks every operation until it is cleared.
	Hang bool `cbor:"Hang"`
	// Full leaves no free space except what is released while the fault is in force.
	Full bool `cbor:"Full"`
	// IOPS serves reads, writes and syncs in arrival order at this rate, as a hard disk does.
	IOPS int `cbor:"IOPS"`
	// SeekTime, if set, makes each directory a hard disk with that mean access time, which transfers BytesPerSecond.
	SeekTime       time.Duration `cbor:"SeekTime,omitempty"`
	BytesPerSecond float64       `cbor:"BytesPerSecond,omitempty"`
	// PathPrefix restricts the faults to paths that start with it.
	PathPrefix string `cbor:"PathPrefix"`
}

// Operation is a kind of I/O.
type Operation string

// Operations.
const (
	OperationRead     Operation = "read"
	OperationWrite    Operation = "write"
	OperationSync     Operation = "sync"
	OperationMetadata Operation = "metadata"
)

// Faulty is an FS that injects Faults into another.
type Faulty struct {
	// Hook, if set before first use, runs before every operation. Its error fails the operation.
	Hook func(path string, operation Operation) error

	inner FS
	// powerMutex is held for reading during each write and sync, and forever by CutPower.
	powerMutex sync.RWMutex

	mutex     sync.Mutex
	faults    Faults
	changed   chan struct{} // closed by SetFaults
	busyUntil time.Time
	hardDisks map[string]*hardDisk // by directory
	freeBytes int64
	unsynced  map[*faultyFile][]byteRange
}

type byteRange struct{ offset, length int64 }

type faultyFile struct {
	File
	owner *Faulty
	path  string
}

// NewFaulty returns a wrapper of inner with no fault in force.
func NewFaulty(inner FS) *Faulty {
	return &Faulty{
		inner: inner, changed: make(chan struct{}), unsynced: map[*faultyFile][]byteRange{},
		hardDisks: map[string]*hardDisk{},
	}
}

// SetFaults replaces the faults in force.
func (f *Faulty) SetFaults(faults Faults) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.faults.Full {
		f.freeBytes = 0
	}
	close(f.changed)
	f.faults, f.changed = faults, make(chan struct{})
}

// CutPower zeroes a random suffix of each unsynced write to an open file, and blocks all later
// writes and syncs. The process should then exit. It models files that are only appended to.
func (f *Faulty) CutPower() error {
	f.powerMutex.Lock()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for file, ranges := range f.unsynced {
		for _, written := range ranges {
			kept := RoundDown(rand.Int64N(written.length + 1))
			if err := file.File.WriteBuffers(written.offset+kept, AllocateAligned(int(written.length-kept))); err != nil {
				return err
			}
		}
	}
	return nil
}

// Inject applies the delays and errors of one operation, except Full. It is exported for code that
// reaches the same disk through another interface.
func (f *Faulty) Inject(path string, operation Operation) error {
	faults, changed := f.getFaults(path)
	for ; faults.Hang; faults, changed = f.getFaults(path) {
		<-changed
	}
	if faults.IOPS > 0 && operation != OperationMetadata {
		time.Sleep(f.reserveDiskTime(time.Second / time.Duration(faults.IOPS)))
	}
	if operation == OperationSync {
		time.Sleep(faults.SyncDelay)
	}
	if operation == OperationSync && faults.SyncError || operation == OperationRead && faults.ReadError {
		return &fs.PathError{Op: string(operation), Path: path, Err: syscall.EIO}
	}
	if f.Hook != nil {
		return f.Hook(path, operation)
	}
	return nil
}

func (f *Faulty) getFaults(path string) (Faults, <-chan struct{}) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !strings.HasPrefix(path, f.faults.PathPrefix) {
		return Faults{}, f.changed
	}
	return f.faults, f.changed
}

func (f *Faulty) reserveDiskTime(serviceTime time.Duration) (wait time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	wait = max(f.busyUntil.Sub(now), 0) + serviceTime
	f.busyUntil = now.Add(wait)
	return wait
}

// chargeSpace accounts for a file's change to newSize while the disk is Full.
func (f *Faulty) chargeSpace(path string, newSize int64, canShrink bool) error {
	if faults, _ := f.getFaults(path); !faults.Full {
		return nil
	}
	file, err := f.inner.Open(path, 0)
	if err != nil {
		return nil // A missing file occupies no space.
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil || newSize < size && !canShrink {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if newSize-size > f.freeBytes {
		return &fs.PathError{Op: "write", Path: path, Err: syscall.ENOSPC}
	}
	f.freeBytes -= newSize - size
	return nil
}

// resizeFile runs an operation that gives the file at path a new size.
func (f *Faulty) resizeFile(path string, operation Operation, newSize int64, canShrink bool, run func() error) error {
	if err := f.Inject(path, operation); err != nil {
		return err
	}
	if err := f.chargeSpace(path, newSize, canShrink); err != nil {
		return err
	}
	return run()
}

// Open implements FS.
func (f *Faulty) Open(path string, flags OpenFlags) (File, error) {
	if err := f.Inject(path, OperationMetadata); err != nil {
		return nil, err
	}
	file, err := f.inner.Open(path, flags)
	if err != nil {
		return nil, err
	}
	return &faultyFile{file, f, path}, nil
}

// Remove implements FS.
func (f *Faulty) Remove(path string) error {
	return f.resizeFile(path, OperationMetadata, 0, true, func() error { return f.inner.Remove(path) })
}

// Rename implements FS.
func (f *Faulty) Rename(oldPath, newPath string) error {
	return f.resizeFile(newPath, OperationMetadata, 0, true, func() error { return f.inner.Rename(oldPath, newPath) })
}

// MakeDirectory implements FS.
func (f *Faulty) MakeDirectory(path string) error {
	if err := f.Inject(path, OperationMetadata); err != nil {
		return err
	}
	return f.inner.MakeDirectory(path)
}

// ListDirectory implements FS.
func (f *Faulty) ListDirectory(path string) ([]string, error) {
	if err := f.Inject(path, OperationMetadata); err != nil {
		return nil, err
	}
	return f.inner.ListDirectory(path)
}

// SyncDirectory implements FS.
func (f *Faulty) SyncDirectory(path string) error {
	if err := f.Inject(path, OperationSync); err != nil {
		return err
	}
	f.waitForHardDisk(path, path, OperationSync, byteRange{})
	return f.inner.SyncDirectory(path)
}

// GetSpace implements FS.
func (f *Faulty) GetSpace(path string) (Space, error) {
	space, err := f.inner.GetSpace(path)
	if faults, _ := f.getFaults(path); faults.Full {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		space.AvailableBytes = f.freeBytes
	}
	return space, err
}

func (f *faultyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f.owner.Inject(f.path, OperationRead); err != nil {
		return 0, err
	}
	f.owner.waitForHardDisk(filepath.Dir(f.path), f.path, OperationRead, byteRange{offset, int64(len(buffer))})
	return f.File.ReadAt(buffer, offset)
}

func (f *faultyFile) WriteBuffers(offset int64, buffers ...[]byte) error {
	written := byteRange{offset: offset}
	for _, buffer := range buffers {
		written.length += int64(len(buffer))
	}
	return f.owner.resizeFile(f.path, OperationWrite, offset+written.length, false, func() error {
		f.owner.waitForHardDisk(filepath.Dir(f.path), f.path, OperationWrite, written)
		f.owner.powerMutex.RLock()
		defer f.owner.powerMutex.RUnlock()
		f.owner.mutex.Lock()
		f.owner.unsynced[f] = append(f.owner.unsynced[f], written)
		f.owner.mutex.Unlock()
		return f.File.WriteBuffers(offset, buffers...)
	})
}

func (f *faultyFile) Preallocate(size int64) error {
	return f.owner.resizeFile(f.path, OperationMetadata, size, false, func() error { return f.File.Preallocate(size) })
}

func (f *faultyFile) Truncate(size int64) error {
	return f.owner.resizeFile(f.path, OperationMetadata, size, true, func() error { return f.File.Truncate(size) })
}

func (f *faultyFile) Sync() error {
	if err := f.owner.Inject(f.path, OperationSync); err != nil {
		return err
	}
	f.owner.waitForHardDisk(filepath.Dir(f.path), f.path, OperationSync, byteRange{})
	f.owner.powerMutex.RLock()
	defer f.owner.powerMutex.RUnlock()
	f.clearUnsyncedRanges()
	return f.File.Sync()
}

func (f *faultyFile) Close() error {
	f.clearUnsyncedRanges()
	return f.File.Close()
}

func (f *faultyFile) clearUnsyncedRanges() {
	f.owner.mutex.Lock()
	defer f.owner.mutex.Unlock()
	delete(f.owner.unsynced, f)
}
