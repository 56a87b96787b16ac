package controlclient

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/faircam/faircam/internal/cluster"
)

// A persisted view is a snapshot and, from cluster.FormatVersion3 on, a log of the later updates. Each entry of the log is a
// big-endian u32 size and a snapshotFile with a BaseRevision. An entry counts only if it is intact and continues the view so
// far, so a torn write or the log of an earlier snapshot adds nothing.
const (
	viewFileName    = "control-view"
	viewLogFileName = "control-view-log"
	// minLoggedViewBytes is the size from which a view is too dear to rewrite for each change.
	minLoggedViewBytes = 32 << 10
	// maxUnsavedUpdates bounds the memory behind a hung disk. Beyond it, the next save writes a snapshot.
	maxUnsavedUpdates = 10_000
)

// viewFile writes the persisted view.
type viewFile struct {
	directory string
	// revision is that of the files' content.
	revision int64
	// remainingLogBytes is what the log may grow by before the next snapshot, so that it costs at most twice its own writes.
	remainingLogBytes int
}

// readViewFile returns fs.ErrNotExist if directory has no view.
func readViewFile(directory string) (snapshotFile, error) {
	data, err := os.ReadFile(filepath.Join(directory, viewFileName))
	if err != nil {
		return snapshotFile{}, err
	}
	file, err := decodeSnapshot(data)
	if err != nil {
		return file, err
	}
	log, err := os.ReadFile(filepath.Join(directory, viewLogFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return file, nil
	}
	replayed := newView()
	replayed.applyUpdate(file.View, false)
	for len(log) >= 4 && int(binary.BigEndian.Uint32(log)) <= len(log)-4 {
		size := binary.BigEndian.Uint32(log)
		entry, err := decodeSnapshot(log[4 : 4+size])
		if err != nil || entry.BaseRevision != replayed.revision {
			break
		}
		replayed.applyUpdate(entry.View, false)
		file.WallClockOffset, log = entry.WallClockOffset, log[4+size:]
	}
	file.View = replayed.buildSnapshot()
	return file, err
}

// save makes the files equal to current.
func (f *viewFile) save(current *view, wallClockOffset time.Duration) error {
	if updates := current.takeUnsavedUpdates(); len(updates) > 0 && f.remainingLogBytes > 0 {
		err := f.appendUpdates(updates, wallClockOffset)
		if err != nil {
			f.remainingLogBytes = 0
		}
		return err
	}
	f.remainingLogBytes = 0
	snapshot := current.startUpdateLog()
	data, err := encodeSnapshot(snapshotFile{View: snapshot, WallClockOffset: wallClockOffset})
	if err != nil {
		return err
	} else if err := renameio.WriteFile(filepath.Join(f.directory, viewFileName), data, 0o600, renameio.WithTempDir(f.directory)); err != nil {
		return err
	} else if err := os.Remove(filepath.Join(f.directory, viewLogFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if f.revision = snapshot.Revision; len(data) >= minLoggedViewBytes && snapshot.Settings.HasClusterVersion(cluster.FormatVersion3) {
		f.remainingLogBytes = len(data)
	}
	return nil
}

func (f *viewFile) appendUpdates(updates []*ViewUpdate, wallClockOffset time.Duration) error {
	var entries []byte
	for _, update := range updates {
		data, err := encodeSnapshot(snapshotFile{View: update, BaseRevision: f.revision, WallClockOffset: wallClockOffset})
		if err != nil {
			return err
		}
		entries, f.revision = append(binary.BigEndian.AppendUint32(entries, uint32(len(data))), data...), update.Revision
	}
	f.remainingLogBytes -= len(entries)
	log, err := os.OpenFile(filepath.Join(f.directory, viewLogFileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = log.Write(entries)
	return errors.Join(err, log.Sync(), log.Close())
}

// startUpdateLog returns the whole view, and keeps the later updates for takeUnsavedUpdates.
func (v *view) startUpdateLog() *ViewUpdate {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.unsavedUpdates, v.keepsUpdates = nil, true
	return v.buildSnapshotLocked()
}

// takeUnsavedUpdates returns nothing if some were dropped.
func (v *view) takeUnsavedUpdates() (updates []*ViewUpdate) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	updates, v.unsavedUpdates = v.unsavedUpdates, nil
	return updates
}

// keepUpdate runs under the mutex.
func (v *view) keepUpdate(update *ViewUpdate) {
	if v.keepsUpdates = v.keepsUpdates && len(v.unsavedUpdates) < maxUnsavedUpdates; v.keepsUpdates {
		v.unsavedUpdates = append(v.unsavedUpdates, update)
	} else {
		v.unsavedUpdates = nil
	}
}
