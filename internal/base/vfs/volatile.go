package vfs

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
)

// PowerLoss schedules the loss of a Volatile file system's power.
type PowerLoss struct {
	// ChangeCount creations, writes, syncs, renames and removals complete first.
	ChangeCount int `cbor:"ChangeCount"`
	// ChangeKind, if set, is the only kind that counts: create, write, sync, rename or remove.
	ChangeKind string `cbor:"ChangeKind"`
	// CountsFromRead ignores the changes before the next read.
	CountsFromRead bool `cbor:"CountsFromRead"`
}

// Volatile gives a real file system the worst power loss that FS allows, at a chosen operation. It undoes the writes,
// creations and renames since SchedulePowerLoss that were not synced, and a random half of such removals.
type Volatile struct {
	FS
	isScheduled atomic.Bool

	// mutex serializes the operations once a loss is scheduled, and is held forever after it.
	mutex   sync.Mutex
	loss    PowerLoss
	onLoss  func(nextChange string, err error)
	changes []unsyncedChange
	// backupCount names the files that a removal or a rename has replaced. They stay until their directory is synced.
	backupCount int
}

// unsyncedChange is a write to the file at path, or a change of a name in the directory at path.
type unsyncedChange struct {
	path       string
	undo       func() error
	backupPath string // empty without one
}

// NewVolatile passes every operation to inner until SchedulePowerLoss.
func NewVolatile(inner FS) *Volatile { return &Volatile{FS: inner} }

// SchedulePowerLoss calls onLoss instead of a change, which it describes. No operation returns afterwards.
func (v *Volatile) SchedulePowerLoss(loss PowerLoss, onLoss func(nextChange string, err error)) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.loss, v.onLoss = loss, onLoss
	v.isScheduled.Store(true)
}

// runChange runs untracked until a loss is scheduled, and then tracked under the mutex.
func (v *Volatile) runChange(kind, path string, untracked, tracked func() error) error {
	if !v.isScheduled.Load() {
		return untracked()
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !v.loss.CountsFromRead && cmp.Or(v.loss.ChangeKind, kind) == kind {
		if v.loss.ChangeCount--; v.loss.ChangeCount < 0 {
			v.onLoss(kind+" "+path, v.undoChanges())
			select {}
		}
	}
	return tracked()
}

func (v *Volatile) undoChanges() (failures error) {
	for _, change := range slices.Backward(v.changes) {
		if err := change.undo(); !errors.Is(err, fs.ErrNotExist) { // The removal of that file has survived.
			failures = errors.Join(failures, err)
		}
	}
	return failures
}

// commitChanges forgets the changes of a file or a directory that has been synced.
func (v *Volatile) commitChanges(path string) (failures error) {
	v.changes = slices.DeleteFunc(v.changes, func(change unsyncedChange) bool {
		if change.path == path && change.backupPath != "" {
			failures = errors.Join(failures, v.FS.Remove(change.backupPath))
		}
		return change.path == path
	})
	return failures
}

// moveToBackup removes a name reversibly. If maySurvive is set, half of the removals survive the loss.
func (v *Volatile) moveToBackup(path string, maySurvive bool) error {
	v.backupCount++
	backupPath := fmt.Sprint(path, ".", v.backupCount, TemporarySuffix)
	if err := v.FS.Rename(path, backupPath); err != nil {
		return err
	}
	v.changes = append(v.changes, unsyncedChange{filepath.Dir(path), func() error {
		if maySurvive && rand.IntN(2) == 0 {
			return v.FS.Remove(backupPath)
		}
		return v.FS.Rename(backupPath, path)
	}, backupPath})
	return nil
}

// Open implements FS.
func (v *Volatile) Open(path string, flags OpenFlags) (_ File, err error) {
	var file File
	open := func() (err error) {
		file, err = v.FS.Open(path, flags)
		return err
	}
	switch {
	case flags&Create != 0:
		err = v.runChange("create", path, open, func() error {
			if err := v.moveToBackup(path, false); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			v.changes = append(v.changes, unsyncedChange{path: filepath.Dir(path), undo: func() error { return v.FS.Remove(path) }})
			return open()
		})
	case v.isScheduled.Load(): // A rename takes two steps.
		v.mutex.Lock()
		err = open()
		v.mutex.Unlock()
	default:
		err = open()
	}
	if err != nil {
		return nil, err
	}
	return &volatileFile{file, v, path}, nil
}

// Remove implements FS.
func (v *Volatile) Remove(path string) error {
	return v.runChange("remove", path, func() error { return v.FS.Remove(path) }, func() error { return v.moveToBackup(path, true) })
}

// Rename implements FS.
func (v *Volatile) Rename(oldPath, newPath string) error {
	rename := func() error { return v.FS.Rename(oldPath, newPath) }
	return v.runChange("rename", oldPath, rename, func() error {
		if err := v.moveToBackup(newPath, false); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		v.changes = append(v.changes, unsyncedChange{path: filepath.Dir(newPath), undo: func() error { return v.FS.Rename(newPath, oldPath) }})
		return rename()
	})
}

// SyncDirectory implements FS.
func (v *Volatile) SyncDirectory(path string) error {
	syncDirectory := func() error { return v.FS.SyncDirectory(path) }
	return v.runChange("sync", path, syncDirectory, func() error { return errors.Join(v.commitChanges(filepath.Clean(path)), syncDirectory()) })
}

type volatileFile struct {
	File
	owner *Volatile
	path  string
}

func (f *volatileFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if v := f.owner; v.isScheduled.Load() {
		v.mutex.Lock()
		v.loss.CountsFromRead = false
		v.mutex.Unlock()
	}
	return f.File.ReadAt(buffer, offset)
}

// WriteBuffers assumes that the file is only appended to, so undoing a write restores zeros or the former size.
func (f *volatileFile) WriteBuffers(offset int64, buffers ...[]byte) error {
	v, write := f.owner, func() error { return f.File.WriteBuffers(offset, buffers...) }
	return v.runChange("write", f.path, write, func() error {
		size, err := f.Size()
		v.changes = append(v.changes, unsyncedChange{path: f.path, undo: func() error {
			file, err := v.FS.Open(f.path, Write)
			if err != nil {
				return err
			}
			return errors.Join(file.Truncate(offset), file.Truncate(size), file.Close())
		}})
		return errors.Join(err, write())
	})
}

func (f *volatileFile) Sync() error {
	return f.owner.runChange("sync", f.path, f.File.Sync, func() error { return errors.Join(f.owner.commitChanges(f.path), f.File.Sync()) })
}
