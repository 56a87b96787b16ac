package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// OS is the operating system's file system. The zero value is ready to use.
type OS struct {
	// Buffered sends the I/O of Direct files through the page cache and evicts the pages afterwards.
	// It is off because it costs more CPU per byte, and it is selected automatically on a file system
	// that rejects O_DIRECT. Turn it on where O_DIRECT is accepted but slow, as on some network file
	// systems. See journal/direct-io.md.
	Buffered bool
}

type osFile struct {
	*os.File
	evictsPages bool
}

// Open implements FS.
func (o OS) Open(path string, flags OpenFlags) (File, error) {
	mode := os.O_RDONLY
	if flags&Create != 0 {
		mode = os.O_RDWR | os.O_CREATE | os.O_TRUNC
	} else if flags&Write != 0 {
		mode = os.O_RDWR
	}
	handle, err := os.OpenFile(path, mode, 0o600)
	if err != nil {
		return nil, err
	}
	file := &osFile{File: handle}
	if flags&Direct != 0 {
		file.evictsPages = o.Buffered || file.callSystem("fcntl", enableDirectIO) != nil
	}
	return file, nil
}

// Remove implements FS.
func (OS) Remove(path string) error { return os.Remove(path) }

// Rename implements FS.
func (OS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// MakeDirectory implements FS.
func (o OS) MakeDirectory(path string) error {
	path = filepath.Clean(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(path)
	if err := o.MakeDirectory(parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return o.SyncDirectory(parent)
}

// ListDirectory implements FS.
func (OS) ListDirectory(path string) ([]string, error) {
	entries, err := os.ReadDir(path)
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

// SyncDirectory implements FS.
func (OS) SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// GetSpace implements FS.
func (OS) GetSpace(path string) (Space, error) {
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(path, &fileSystem); err != nil {
		return Space{}, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return Space{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	var device string
	if !isInMemory(&fileSystem) {
		device = fmt.Sprintf("%s/%x", getBootID(), status.Dev)
	}
	blockSize := uint64(fileSystem.Bsize)
	return Space{
		Device:         device,
		TotalBytes:     int64(fileSystem.Blocks * blockSize),
		AvailableBytes: int64(fileSystem.Bavail * blockSize),
	}, nil
}

func (f *osFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	if f.evictsPages {
		f.evictPages(offset, int64(len(buffer)))
	}
	return count, err
}

func (f *osFile) Sync() error {
	err := f.syncData()
	if f.evictsPages {
		f.evictPages(0, 0)
	}
	return err
}

func (f *osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f *osFile) Preallocate(size int64) error {
	currentSize, err := f.Size()
	if err != nil || size <= currentSize {
		return err
	}
	if err := f.allocateRange(currentSize, size-currentSize); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return f.Truncate(size)
}

// callSystem runs a system call on the file's descriptor, and repeats it after EINTR.
func (f *osFile) callSystem(name string, call func(descriptor int) error) error {
	connection, err := f.SyscallConn()
	if err != nil {
		return err
	}
	callErr := error(unix.EINTR)
	err = connection.Control(func(descriptor uintptr) {
		for errors.Is(callErr, unix.EINTR) {
			callErr = call(int(descriptor))
		}
	})
	if err == nil && callErr != nil {
		return &fs.PathError{Op: name, Path: f.Name(), Err: callErr}
	}
	return err
}
