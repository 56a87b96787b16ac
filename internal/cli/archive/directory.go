package archive

import (
	"archive/zip"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"github.com/faircam/faircam/internal/api/evidence"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/node"
)

// The directory has CAMERA/START_END.zip, each the camera's evidence.zip of that interval. A file that may lack video
// which its cluster has is CAMERA/START_END_incomplete-SECONDS.zip, with the seconds that it has. No camera ID starts with
// an underscore.
const (
	keyDirectoryName       = "_keys"
	temporaryDirectoryName = "_downloads"
	nameTimeLayout         = "20060102T150405Z"
)

var (
	cameraIDPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)
	fileNamePattern = regexp.MustCompile(`^(\d{8}T\d{6}Z)_(\d{8}T\d{6}Z)(_incomplete-\d+)?\.zip$`)
)

type directory struct {
	root     string
	lockFile *os.File
}

// storedFile is one verified export. Its interval has whole seconds.
type storedFile struct {
	clock.Interval
	path       string
	isComplete bool
}

// openDirectory removes the unfinished downloads of an earlier process.
func openDirectory(root string) (directory, error) {
	if err := os.MkdirAll(filepath.Join(root, keyDirectoryName), 0o700); err != nil {
		return directory{}, err
	}
	lockFile, err := node.LockDirectory(root)
	if err != nil {
		return directory{}, err
	}
	temporary := filepath.Join(root, temporaryDirectoryName)
	if err := cmp.Or(os.RemoveAll(temporary), os.Mkdir(temporary, 0o700)); err != nil {
		return directory{}, errors.Join(err, lockFile.Close())
	}
	return directory{root, lockFile}, nil
}

func (d directory) close() { _ = d.lockFile.Close() }

func (d directory) listCameras() (ids []string, _ error) {
	entries, err := os.ReadDir(d.root)
	for _, entry := range entries {
		if entry.IsDir() && cameraIDPattern.MatchString(entry.Name()) {
			ids = append(ids, entry.Name())
		}
	}
	return ids, err
}

// listFiles ignores the files that it has not named.
func (d directory) listFiles(cameraID string) (files []storedFile, _ error) {
	entries, err := os.ReadDir(filepath.Join(d.root, cameraID))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if match := fileNamePattern.FindStringSubmatch(entry.Name()); match != nil {
			start, startError := time.Parse(nameTimeLayout, match[1])
			if end, endError := time.Parse(nameTimeLayout, match[2]); startError == nil && endError == nil {
				files = append(files, storedFile{
					Interval: clock.Interval{Start: clock.FromStd(start), End: clock.FromStd(end)},
					path:     filepath.Join(d.root, cameraID, entry.Name()), isComplete: match[3] == "",
				})
			}
		}
	}
	return files, err
}

// setAsideDamagedFiles renames the files of needed that are truncated, so that they are copied again. It reads only their
// ZIP directories.
func (d directory) setAsideDamagedFiles(needed []piece) error {
	intervals := map[string][]clock.Interval{}
	for _, part := range needed {
		if cameraIDPattern.MatchString(part.camera) {
			intervals[part.camera] = append(intervals[part.camera], part.Interval)
		}
	}
	var failures []error
	for cameraID, cameraIntervals := range intervals {
		files, err := d.listFiles(cameraID)
		failures = append(failures, err)
		for _, file := range files {
			if !slices.ContainsFunc(cameraIntervals, file.Overlaps) {
				continue
			}
			reader, err := zip.OpenReader(file.path)
			if err == nil {
				err = reader.Close()
			} else if errors.Is(err, zip.ErrFormat) {
				fmt.Fprintf(os.Stderr, "%s is damaged, and is copied again\n", file.path)
				err = os.Rename(file.path, file.path+".damaged")
			}
			failures = append(failures, err)
		}
	}
	return errors.Join(failures...)
}

// storeKey keeps every key that has signed a file, since a cell that is created again has another.
func (d directory) storeKey(cellName string, key ed25519.PublicKey) error {
	name := fmt.Sprintf("%s-%x.pem", cmp.Or(cellName, "cluster"), key[:8])
	path := filepath.Join(d.root, keyDirectoryName, name)
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	return renameio.WriteFile(path, evidence.EncodePublicKey(key), 0o600)
}

// storeExport gives the export in input its name only once it is verified and durable.
func (d directory) storeExport(requested piece, input io.Reader, key ed25519.PublicKey) (storedFile, error) {
	file, err := os.CreateTemp(filepath.Join(d.root, temporaryDirectoryName), "")
	if err != nil {
		return storedFile{}, err
	}
	defer os.Remove(file.Name()) // It is absent after the rename.
	_, err = io.Copy(file, input)
	if err := cmp.Or(err, file.Sync(), file.Close()); err != nil {
		return storedFile{}, err
	}
	manifest, err := evidence.VerifyArchive(file.Name(), key)
	if err != nil {
		return storedFile{}, err
	}
	stored, name, err := describeExport(requested, manifest)
	if err != nil {
		return stored, err
	}
	cameraDirectory := filepath.Join(d.root, requested.camera)
	stored.path = filepath.Join(cameraDirectory, name)
	if err := (vfs.OS{}).MakeDirectory(cameraDirectory); err != nil {
		return stored, err
	}
	if err := os.Rename(file.Name(), stored.path); err != nil {
		return stored, err
	}
	return stored, vfs.OS{}.SyncDirectory(cameraDirectory)
}

// describeExport returns the part of requested that an export stands for, and its file's name.
func describeExport(requested piece, manifest evidence.Manifest) (stored storedFile, name string, _ error) {
	stored = storedFile{Interval: requested.Interval, isComplete: true}
	stored.End = min(stored.End, roundDown(clock.FromStd(manifest.End), time.Second)) // The cell's clock can be behind.
	for _, gap := range manifest.Gaps {
		switch gap.Cause {
		case evidence.CauseCodecChanged: // The next piece starts at a keyframe of the new codec, or else after this second.
			stored.End = min(stored.End, roundUp(clock.FromStd(gap.Start), time.Second))
		case evidence.CauseNotYetAcknowledged, string(cluster.CauseUnavailable):
			stored.isComplete = false
		}
	}
	if manifest.Camera != requested.camera || stored.End <= stored.Start {
		return stored, "", fmt.Errorf("the manifest is that of camera %.64q until %s", manifest.Camera, manifest.End)
	}
	name = stored.Start.Std().Format(nameTimeLayout) + "_" + stored.End.Std().Format(nameTimeLayout)
	if !stored.isComplete {
		var recorded time.Duration
		for _, interval := range manifest.Recorded {
			recorded += interval.End.Sub(interval.Start)
		}
		name += fmt.Sprintf("_incomplete-%.0f", max(recorded.Seconds(), 0))
	}
	return stored, name + ".zip", nil
}
