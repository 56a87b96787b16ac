// Package vfs is the interface for all disk access. It has three implementations: the operating
// system's (OS), an in-memory one that can lose power (Memory), and a fault injector (Faulty).
package vfs

import (
	"errors"
	"io"
	"path/filepath"
	"unsafe"
)

// BlockSize is the alignment, in bytes, of every address, length and offset used with a Direct file.
const BlockSize = 4096

// TemporarySuffix ends the name of a file that ReplaceFile has not yet renamed.
const TemporarySuffix = ".tmp"

// OpenFlags select how a file is opened. Zero opens an existing file for reading.
type OpenFlags int

const (
	// Write opens the file for reading and writing.
	Write OpenFlags = 1 << iota
	// Create creates the file, or empties an existing one. It implies Write.
	Create
	// Direct keeps the file out of the page cache. All its I/O must be aligned to BlockSize.
	Direct
)

// FS is a file system. A missing file gives an error that wraps fs.ErrNotExist, and a full disk one
// that wraps syscall.ENOSPC. Creation, renaming and removal are durable after SyncDirectory.
type FS interface {
	Open(path string, flags OpenFlags) (File, error)
	// Remove removes a file or an empty directory.
	Remove(path string) error
	Rename(oldPath, newPath string) error
	// MakeDirectory durably creates a directory and its missing parents.
	MakeDirectory(path string) error
	// ListDirectory returns the sorted names in a directory.
	ListDirectory(path string) ([]string, error)
	SyncDirectory(path string) error
	// GetSpace describes the file system that contains path.
	GetSpace(path string) (Space, error)
}

// File is an open file. Its methods are safe for concurrent use.
type File interface {
	io.ReaderAt
	io.Closer
	// WriteBuffers writes the concatenation of buffers at offset.
	WriteBuffers(offset int64, buffers ...[]byte) error
	// Preallocate reserves disk space and extends the file with zeros to at least size bytes.
	Preallocate(size int64) error
	// ReserveSpace asks for contiguous disk space for the first size bytes, and keeps the file's size. It is only advice.
	ReserveSpace(size int64)
	Truncate(size int64) error
	// Sync makes the file's contents and size durable. After an error, the state of the bytes written
	// since the last successful Sync is unknown, even if a later Sync succeeds.
	Sync() error
	Size() (int64, error)
}

// Space is the size of a file system.
type Space struct {
	TotalBytes     int64
	AvailableBytes int64
	// Device is equal for paths on one device of one host. It is empty for a file system in memory.
	Device string
}

// AllocateAligned returns size zero bytes whose address is a multiple of BlockSize.
func AllocateAligned(size int) []byte { return AlignBuffer(make([]byte, size+BlockSize))[:size] }

// AlignBuffer returns the suffix of buffer that starts at its first aligned address. The buffer must
// have at least BlockSize bytes.
func AlignBuffer(buffer []byte) []byte { return buffer[-GetMisalignment(buffer)&(BlockSize-1):] }

// GetMisalignment returns the address of buffer modulo BlockSize.
func GetMisalignment(buffer []byte) int {
	return int(uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % BlockSize)
}

// RoundUp returns the smallest multiple of BlockSize that is at least size.
func RoundUp[T int | int64](size T) T { return (size + BlockSize - 1) &^ (BlockSize - 1) }

// RoundDown returns the largest multiple of BlockSize that is at most size.
func RoundDown[T int | int64](size T) T { return size &^ (BlockSize - 1) }

// ReadFile returns the contents of a file.
func ReadFile(fileSystem FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil || size == 0 {
		return nil, err
	}
	data := make([]byte, size)
	_, err = file.ReadAt(data, 0)
	return data, err
}

// ReplaceFile atomically and durably sets the contents of a file to the concatenation of buffers.
func ReplaceFile(fileSystem FS, path string, buffers ...[]byte) error {
	temporaryPath := path + TemporarySuffix
	file, err := fileSystem.Open(temporaryPath, Create)
	if err != nil {
		return err
	}
	if err = file.WriteBuffers(0, buffers...); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = fileSystem.Rename(temporaryPath, path)
	}
	if err != nil {
		_ = fileSystem.Remove(temporaryPath) // The first error is the one to report.
		return err
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}
