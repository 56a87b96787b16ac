package store

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// pacedFileSystem separates the attempts of a flush or compaction that fails, which Pebble repeats without a delay. It
// waits in the accesses to tables, during which Pebble holds no mutex.
type pacedFileSystem struct {
	vfs.FS
	// failedAt is the time of the latest failed flush or compaction.
	failedAt atomic.Pointer[time.Time]
}

func (f *pacedFileSystem) waitForRetry(name string) {
	if failedAt := f.failedAt.Load(); failedAt != nil && strings.HasSuffix(name, ".sst") {
		time.Sleep(diskRetryInterval - time.Since(*failedAt))
	}
}

func (f *pacedFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.waitForRetry(name)
	return f.FS.Create(name, category)
}

func (f *pacedFileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil {
		f.waitForRetry(name)
		return nil, err
	}
	return pacedFile{File: file, fileSystem: f, name: name}, nil
}

// pacedFile delays only the reads that fail, because a compaction reads before it creates a table.
type pacedFile struct {
	vfs.File
	fileSystem *pacedFileSystem
	name       string
}

func (f pacedFile) ReadAt(data []byte, offset int64) (int, error) {
	size, err := f.File.ReadAt(data, offset)
	if err != nil {
		f.fileSystem.waitForRetry(f.name)
	}
	return size, err
}
