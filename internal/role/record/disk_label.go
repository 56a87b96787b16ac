package record

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/faircam/faircam/internal/base/vfs"
	"github.com/faircam/faircam/internal/cluster/node"
)

const (
	// labelName is on each disk, and usedDisksName in the data directory.
	labelName     = "disk-label.json"
	usedDisksName = "used-disks.json"
	// formatMarkerName is an empty file, so it works whichever user has created it.
	formatMarkerName = "new-disk"
	labelVersion     = 1
)

// diskLabel names the only node that may use a disk.
type diskLabel struct {
	Version int    `json:"version"`
	Cluster string `json:"cluster"` // the start of the SHA-256 of the root certificate
	Node    string `json:"node"`
}

// usedDisks lists the --disk directories that have had a label.
type usedDisks struct {
	Version     int      `json:"version"`
	Directories []string `json:"directories"`
}

// diskOpener checks the identity of each disk before the store reads it.
type diskOpener struct {
	fs            vfs.FS
	logger        *slog.Logger
	label         diskLabel
	usedDisksPath string // empty for the default directory, which is part of the data directory

	mutex sync.Mutex
}

func newDiskOpener(env *node.Env, fileSystem vfs.FS, hasDiskFlag bool) *diskOpener {
	fingerprint := sha256.Sum256([]byte(env.Credentials.RootCertificate))
	opener := &diskOpener{
		fs: fileSystem, logger: env.Logger,
		label: diskLabel{Version: labelVersion, Cluster: hex.EncodeToString(fingerprint[:8]), Node: env.Config.Name},
	}
	if hasDiskFlag {
		opener.usedDisksPath = filepath.Join(env.Config.DataDir, usedDisksName)
	}
	return opener
}

// openDirectory locks a disk, and labels it if it is new or has the video of a version without labels. It refuses a
// disk with another label, and a directory that has had one and is now empty, as when its mount is missing.
func (o *diskOpener) openDirectory(directory string) (io.Closer, error) {
	names, err := o.fs.ListDirectory(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	hasLabel := slices.Contains(names, labelName)
	if hasLabel {
		err = o.checkLabel(directory)
	} else if !slices.ContainsFunc(names, isVolumeName) && !slices.Contains(names, formatMarkerName) &&
		slices.Contains(o.readUsedDisks().Directories, directory) {
		err = fmt.Errorf("it had this node's video and is now empty: mount its disk or, for a new disk, run "+
			"`faircam disk format %s`; then restart the node", directory)
	} else {
		err = o.fs.MakeDirectory(directory)
	}
	if err != nil {
		return nil, err
	}
	lock, err := lockDisk(directory)
	if err != nil {
		return nil, err
	}
	if !hasLabel {
		err = writeJSON(o.fs, filepath.Join(directory, labelName), o.label)
	}
	if err == nil {
		_ = o.fs.Remove(filepath.Join(directory, formatMarkerName)) // It is usually absent.
		err = o.addUsedDisk(directory)
	}
	if err != nil { // A full disk must still serve and expire its video.
		o.logger.Warn("labelling a disk failed; the next start repeats it", "disk", directory, "error", err)
	}
	return lock, nil
}

func isVolumeName(name string) bool { return strings.HasSuffix(name, ".volume") }

func (o *diskOpener) checkLabel(directory string) error {
	data, err := vfs.ReadFile(o.fs, filepath.Join(directory, labelName))
	if err != nil {
		return err
	}
	var found diskLabel
	switch {
	case json.Unmarshal(data, &found) != nil || found.Version != labelVersion:
		return fmt.Errorf("its %s is not of version %d: upgrade faircam or, if the disk is this node's, delete that file",
			labelName, labelVersion)
	case found.Cluster != o.label.Cluster:
		return fmt.Errorf("it has the video of node %q of another cluster: return the disk, or erase it and run "+
			"`faircam disk format %s`", found.Node, directory)
	case found.Node != o.label.Node:
		return fmt.Errorf("it has the video of node %q, which only a node of that name can serve: return the disk, give "+
			"this machine that name with `faircam join --replace`, or erase it and run `faircam disk format %s`",
			found.Node, directory)
	}
	return nil
}

// readUsedDisks returns an empty list for a missing or unreadable file, which the labels then rebuild.
func (o *diskOpener) readUsedDisks() (used usedDisks) {
	if data, err := vfs.ReadFile(o.fs, o.usedDisksPath); err == nil && json.Unmarshal(data, &used) == nil {
		return used
	}
	return usedDisks{}
}

func (o *diskOpener) addUsedDisk(directory string) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	used := o.readUsedDisks()
	if o.usedDisksPath == "" || slices.Contains(used.Directories, directory) {
		return nil
	}
	return writeJSON(o.fs, o.usedDisksPath, usedDisks{labelVersion, append(used.Directories, directory)})
}

func writeJSON(fileSystem vfs.FS, path string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return vfs.ReplaceFile(fileSystem, path, data)
}

func lockDisk(directory string) (io.Closer, error) {
	lock, err := node.LockDirectory(directory)
	if err == nil {
		return lock, nil
	} else if errors.Is(err, syscall.EROFS) { // No process can change the disk, and its video can still be read.
		return io.NopCloser(nil), nil
	}
	if holder := node.FindLockHolder(directory); holder != 0 {
		return nil, fmt.Errorf("it is in use by process %d: stop that process or choose another directory", holder)
	}
	return nil, getRootCause(err) // The full message names --data-dir.
}

// DiskCommand is `faircam disk`.
type DiskCommand struct {
	Format formatDiskCommand `cmd:"" help:"Let the record node use an empty disk at a --disk path that had video before."`
}

type formatDiskCommand struct {
	Directory string `arg:"" type:"existingdir" help:"Where the new disk is mounted."`
}

// Run deletes nothing.
func (c *formatDiskCommand) Run() error {
	fileSystem := vfs.OS{}
	names, err := fileSystem.ListDirectory(c.Directory)
	if err != nil {
		return err
	}
	if slices.Contains(names, labelName) || slices.ContainsFunc(names, isVolumeName) {
		return fmt.Errorf("%s has a label or video, so it is not a new disk: to discard that, delete its files first",
			c.Directory)
	}
	if err := transferNewDisk(c.Directory, node.ServiceUser); err != nil {
		return err
	}
	if err := vfs.ReplaceFile(fileSystem, filepath.Join(c.Directory, formatMarkerName)); err != nil {
		return err
	}
	_, err = fmt.Printf("The record node uses %s as a new disk from its next start.\n", c.Directory)
	return err
}

// transferNewDisk gives userName a directory that belongs to root, as a new file system does. Only a system installation
// has that user.
func transferNewDisk(directory, userName string) error {
	info, err := os.Stat(directory)
	if err != nil || os.Geteuid() != 0 || node.GetOwnerID(info) != 0 {
		return err
	}
	userID, groupID, err := node.LookupAccount(userName)
	if errors.As(err, new(user.UnknownUserError)) {
		return nil
	} else if err != nil {
		return err
	}
	return node.TransferDirectory(directory, userID, groupID)
}
