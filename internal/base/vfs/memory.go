package vfs

import (
	"io"
	"io/fs"
	"iter"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
)

const memoryCapacity = 1 << 40

var zeroBlock [BlockSize]byte

// Memory is an in-memory FS that tracks what has been synced. It rejects unaligned Direct I/O.
type Memory struct {
	mutex        sync.Mutex
	directories  map[string]bool
	files        map[string]*inode
	durableFiles map[string]*inode
}

// contents is a sparse file. A block is never modified, so copies of the map can share it.
type contents struct {
	blocks map[int64]*[BlockSize]byte
	size   int64
}

type inode struct {
	current, durable contents
	dirtyBlocks      []int64
}

type memoryFile struct {
	mutex *sync.Mutex
	inode *inode
	flags OpenFlags
}

// NewMemory returns an empty file system.
func NewMemory() *Memory {
	return &Memory{directories: map[string]bool{}, files: map[string]*inode{}, durableFiles: map[string]*inode{}}
}

// Crash returns a copy of the file system as it could be after a power loss now. With a nil random,
// nothing unsynced survives. Otherwise each unsynced block, size and name survives independently.
func (m *Memory) Crash(random *rand.Rand) *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	survives := func() bool { return random != nil && random.IntN(4) > 0 }
	result := NewMemory()
	result.directories = maps.Clone(m.directories)
	paths := maps.Clone(m.files)
	maps.Copy(paths, m.durableFiles)
	for _, path := range slices.Sorted(maps.Keys(paths)) {
		source := m.durableFiles[path]
		if survives() {
			source = m.files[path]
		}
		if source != nil {
			result.files[path] = source.crash(survives)
		}
	}
	result.durableFiles = maps.Clone(result.files)
	return result
}

func (n *inode) crash(survives func() bool) *inode {
	result := contents{maps.Clone(n.durable.blocks), n.durable.size}
	if survives() {
		result.size = n.current.size
	}
	for _, index := range n.dirtyBlocks {
		if survives() {
			result.blocks[index] = n.current.blocks[index]
		}
	}
	return &inode{current: result, durable: contents{maps.Clone(result.blocks), result.size}}
}

func reportMissing(operation, path string) error {
	return &fs.PathError{Op: operation, Path: path, Err: fs.ErrNotExist}
}

// Open implements FS.
func (m *Memory) Open(path string, flags OpenFlags) (File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if flags&Create != 0 && m.directories[filepath.Dir(path)] {
		if m.files[path] == nil {
			m.files[path] = &inode{
				current: contents{blocks: map[int64]*[BlockSize]byte{}},
				durable: contents{blocks: map[int64]*[BlockSize]byte{}},
			}
		}
		m.files[path].truncate(0)
	}
	if m.files[path] == nil {
		return nil, reportMissing("open", path)
	}
	return &memoryFile{&m.mutex, m.files[path], flags}, nil
}

// Remove implements FS.
func (m *Memory) Remove(path string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.directories[path] {
		return m.removeDirectory(path)
	}
	if m.files[path] == nil {
		return reportMissing("remove", path)
	}
	delete(m.files, path)
	return nil
}

func (m *Memory) removeDirectory(path string) error {
	for _, children := range []iter.Seq[string]{maps.Keys(m.files), maps.Keys(m.directories)} {
		for child := range children {
			if strings.HasPrefix(child, path+string(filepath.Separator)) {
				return &fs.PathError{Op: "remove", Path: path, Err: syscall.ENOTEMPTY}
			}
		}
	}
	delete(m.directories, path)
	maps.DeleteFunc(m.durableFiles, func(child string, _ *inode) bool { return filepath.Dir(child) == path })
	return nil
}

// Rename implements FS.
func (m *Memory) Rename(oldPath, newPath string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	source := m.files[oldPath]
	if source == nil {
		return reportMissing("rename", oldPath)
	}
	delete(m.files, oldPath)
	m.files[newPath] = source
	return nil
}

// MakeDirectory implements FS.
func (m *Memory) MakeDirectory(path string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for path = filepath.Clean(path); !m.directories[path]; path = filepath.Dir(path) {
		m.directories[path] = true
	}
	return nil
}

// ListDirectory implements FS.
func (m *Memory) ListDirectory(path string) ([]string, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	path = filepath.Clean(path)
	if !m.directories[path] {
		return nil, reportMissing("open", path)
	}
	var names []string
	for _, child := range slices.AppendSeq(slices.Collect(maps.Keys(m.files)), maps.Keys(m.directories)) {
		if filepath.Dir(child) == path && child != path {
			names = append(names, filepath.Base(child))
		}
	}
	slices.Sort(names)
	return names, nil
}

// SyncDirectory implements FS.
func (m *Memory) SyncDirectory(path string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	path = filepath.Clean(path)
	maps.DeleteFunc(m.durableFiles, func(child string, _ *inode) bool { return filepath.Dir(child) == path })
	for child, node := range m.files {
		if filepath.Dir(child) == path {
			m.durableFiles[child] = node
		}
	}
	return nil
}

// GetSpace implements FS. It always reports 1 TiB available.
func (m *Memory) GetSpace(string) (Space, error) {
	return Space{TotalBytes: memoryCapacity, AvailableBytes: memoryCapacity}, nil
}

func (n *inode) write(data []byte, offset int64) {
	for len(data) > 0 {
		index, block := offset/BlockSize, new([BlockSize]byte)
		if previous := n.current.blocks[index]; previous != nil {
			*block = *previous
		}
		count := copy(block[offset%BlockSize:], data)
		n.current.blocks[index], n.dirtyBlocks = block, append(n.dirtyBlocks, index)
		data, offset = data[count:], offset+int64(count)
		n.current.size = max(n.current.size, offset)
	}
}

func (n *inode) truncate(size int64) {
	n.write(make([]byte, RoundUp(size)-size), size)
	for index := RoundUp(size) / BlockSize; index*BlockSize < n.current.size; index++ {
		if n.current.blocks[index] != nil {
			delete(n.current.blocks, index)
			n.dirtyBlocks = append(n.dirtyBlocks, index)
		}
	}
	n.current.size = size
}

func (f *memoryFile) isMisaligned(buffer []byte, offset int64) bool {
	return f.flags&Direct != 0 && len(buffer) > 0 &&
		(GetMisalignment(buffer) != 0 || len(buffer)%BlockSize != 0 || offset%BlockSize != 0)
}

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isMisaligned(buffer, offset) {
		return 0, syscall.EINVAL
	}
	length := int(max(min(int64(len(buffer)), f.inode.current.size-offset), 0))
	for remaining := buffer[:length]; len(remaining) > 0; {
		block := f.inode.current.blocks[offset/BlockSize]
		if block == nil {
			block = &zeroBlock
		}
		count := copy(remaining, block[offset%BlockSize:])
		remaining, offset = remaining[count:], offset+int64(count)
	}
	if length < len(buffer) {
		return length, io.EOF
	}
	return length, nil
}

func (f *memoryFile) WriteBuffers(offset int64, buffers ...[]byte) error {
	for _, buffer := range buffers {
		if f.isMisaligned(buffer, offset) {
			return syscall.EINVAL
		}
		if err := f.modify(func() { f.inode.write(buffer, offset) }); err != nil {
			return err
		}
		offset += int64(len(buffer))
	}
	return nil
}

func (f *memoryFile) modify(change func()) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.flags&(Write|Create) == 0 {
		return syscall.EBADF
	}
	change()
	return nil
}

func (f *memoryFile) ReserveSpace(int64) {}

func (f *memoryFile) Preallocate(size int64) error {
	return f.modify(func() { f.inode.current.size = max(f.inode.current.size, size) })
}

func (f *memoryFile) Truncate(size int64) error { return f.modify(func() { f.inode.truncate(size) }) }

func (f *memoryFile) Sync() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, index := range f.inode.dirtyBlocks {
		f.inode.durable.blocks[index] = f.inode.current.blocks[index]
	}
	f.inode.durable.size, f.inode.dirtyBlocks = f.inode.current.size, nil
	return nil
}

func (f *memoryFile) Size() (int64, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.inode.current.size, nil
}

func (f *memoryFile) Close() error { return nil }
