package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/bits"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/faircam/faircam/internal/activity"
	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/vfs"
)

// A file's name is the camera, the start of its period in Unix seconds, and its kind.
var (
	fileNamePattern = regexp.MustCompile(`^([^/]+)\.(\d{1,10})\.(seconds|thumbnails)$`)
	extensions      = []string{activity.KindSeconds: "seconds", activity.KindThumbnail: "thumbnails"}
)

func formatFileName(key activity.Key) string {
	return fmt.Sprintf("%s.%d.%s", key.Camera, key.Start.Sub(0)/time.Second, extensions[int(key.Kind)%len(extensions)])
}

func parseFileName(name string) (key activity.Key, isValid bool) {
	match := fileNamePattern.FindStringSubmatch(name)
	if match == nil {
		return key, false
	}
	seconds, _ := strconv.ParseInt(match[2], 10, 64) // The pattern admits only valid numbers.
	return activity.Key{
		Camera: match[1], Kind: activity.Kind(slices.Index(extensions, match[3])), Start: clock.Time(seconds * int64(time.Second)),
	}, true
}

// computeReservedSize returns the disk space to reserve for size bytes: the next power of two, or multiple of maxReserveStep.
// A day's appends of a few kB would otherwise get 2,000 extents, and a search a seek for each.
func computeReservedSize(size int64) int64 {
	const maxReserveStep = 1 << 20
	step := min(int64(1)<<(bits.Len64(uint64(max(size, vfs.BlockSize)-1))), maxReserveStep)
	return (size + step - 1) / step * step
}

// fileState is what is known about a file without reading it.
type fileState struct {
	size int64 // includes the space that this process has reserved
	// trimmedTo has the only intervals in which the file has blocks. It is nil unless trimFile has run since the last append.
	trimmedTo []clock.Interval
}

// disk is one directory of files.
type disk struct {
	fileSystem vfs.FS
	directory  string
	limitBytes atomic.Int64
	// changeSlot is held for the I/O of every change. A caller whose context ends stops waiting for it.
	changeSlot *semaphore.Weighted
	isLoaded   atomic.Bool

	mutex     sync.Mutex // is never held during I/O
	files     map[activity.Key]fileState
	usedBytes int64
}

func newDisk(fileSystem vfs.FS, directory string) *disk {
	return &disk{fileSystem: fileSystem, directory: directory, changeSlot: semaphore.NewWeighted(1), files: map[activity.Key]fileState{}}
}

func (d *disk) getPath(key activity.Key) string {
	return filepath.Join(d.directory, formatFileName(key))
}

// changeFiles runs change alone, once the directory has been listed. appendChunk, trimFile and removeFile need it.
func (d *disk) changeFiles(ctx context.Context, change func() error) error {
	if err := d.changeSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer d.changeSlot.Release(1)
	if !d.isLoaded.Load() {
		if err := d.listDirectory(); err != nil {
			return err
		}
		d.isLoaded.Store(true)
	}
	return change()
}

func (d *disk) loadFiles(ctx context.Context) error {
	if d.isLoaded.Load() {
		return nil
	}
	return d.changeFiles(ctx, func() error { return nil })
}

func (d *disk) listDirectory() error {
	names, err := d.fileSystem.ListDirectory(d.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, name := range names {
		if key, isValid := parseFileName(name); isValid {
			var size int64
			if file, err := d.fileSystem.Open(d.getPath(key), 0); err == nil { // An unreadable file must still expire.
				size, _ = file.Size()
				_ = file.Close()
			}
			d.setState(key, &fileState{size: size})
		} else if strings.HasSuffix(name, vfs.TemporarySuffix) {
			_ = d.fileSystem.Remove(filepath.Join(d.directory, name)) // The next start tries again.
		}
	}
	return nil
}

// setState takes nil for a file that is gone.
func (d *disk) setState(key activity.Key, state *fileState) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.usedBytes -= d.files[key].size
	if delete(d.files, key); state != nil {
		d.files[key], d.usedBytes = *state, d.usedBytes+state.size
	}
}

func (d *disk) getState(key activity.Key) (state fileState, exists bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	state, exists = d.files[key]
	return state, exists
}

func (d *disk) listFiles() map[activity.Key]fileState {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return maps.Clone(d.files)
}

// getExcessBytes returns by how much the files exceed share of the limit.
func (d *disk) getExcessBytes(share float64) int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.usedBytes - int64(share*float64(d.limitBytes.Load()))
}

// appendChunk does not sync: the other copy survives this machine's power loss, and a reader passes over a torn block.
func (d *disk) appendChunk(chunk activity.Chunk) error {
	if d.getExcessBytes(1) > 0 {
		return fmt.Errorf("the index has reached its limit of %d bytes", d.limitBytes.Load())
	}
	file, err := d.fileSystem.Open(d.getPath(chunk.Key), vfs.Write)
	if errors.Is(err, fs.ErrNotExist) {
		if err = d.fileSystem.MakeDirectory(d.directory); err == nil {
			file, err = d.fileSystem.Open(d.getPath(chunk.Key), vfs.Create)
		}
	}
	if err != nil {
		return err
	}
	size, err := file.Size()
	if err == nil {
		current, _ := d.getState(chunk.Key)
		nextSize := max(size+int64(len(chunk.Data)), current.size)
		// A reservation never causes an eviction.
		if reservedSize := computeReservedSize(nextSize); nextSize > current.size && d.getExcessBytes(evictionEndShare)+reservedSize-current.size <= 0 {
			file.ReserveSpace(reservedSize)
			nextSize = reservedSize
		}
		err = file.WriteBuffers(size, chunk.Data)
		d.setState(chunk.Key, &fileState{size: nextSize})
	}
	return errors.Join(err, file.Close())
}

// readFile calls visit unless the file is gone. data is valid during that call.
func (d *disk) readFile(key activity.Key, visit func(data []byte)) error {
	file, err := d.fileSystem.Open(d.getPath(key), 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil || size == 0 {
		return err
	}
	buffer := bufferpool.Get(int(size))
	defer buffer.Release()
	if _, err = file.ReadAt(buffer.Bytes, 0); err == nil {
		visit(buffer.Bytes)
	}
	return err
}

// trimFile keeps only the blocks that overlap retained.
func (d *disk) trimFile(key activity.Key, retained []clock.Interval) error {
	var kept []byte
	size := 0
	if err := d.readFile(key, func(data []byte) {
		size = len(data)
		for block := range activity.SplitBlocks(data) {
			if slices.ContainsFunc(retained, block.GetInterval().Overlaps) {
				kept = append(kept, block...)
			}
		}
	}); err != nil {
		return err
	}
	if len(kept) == 0 {
		return d.removeFile(key)
	}
	if len(kept) < size {
		if err := vfs.ReplaceFile(d.fileSystem, d.getPath(key), kept); err != nil {
			return err
		}
	}
	d.setState(key, &fileState{size: int64(len(kept)), trimmedTo: retained})
	return nil
}

func (d *disk) removeFile(key activity.Key) error {
	if err := d.fileSystem.Remove(d.getPath(key)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	d.setState(key, nil)
	return nil
}
