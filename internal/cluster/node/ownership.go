package node

import (
	"errors"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
)

// ServiceUser runs the nodes of a system installation.
const ServiceUser = "faircam"

// LookupAccount returns the IDs of the user userName.
func LookupAccount(userName string) (userID, groupID int, err error) {
	found, err := user.Lookup(userName)
	if err != nil {
		return 0, 0, err
	}
	userID, userError := strconv.Atoi(found.Uid)
	groupID, groupError := strconv.Atoi(found.Gid)
	return userID, groupID, errors.Join(userError, groupError)
}

// GetOwnerID returns the user ID of a file's owner.
func GetOwnerID(info fs.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Uid) }

// HasLockFile reports whether a node has used a disk or data directory.
func HasLockFile(directory string) bool {
	_, err := os.Lstat(filepath.Join(directory, lockFileName))
	return err == nil
}

// TransferDirectory gives userID a disk or data directory, with the files that a node has written there under another
// user ID, as on another machine. The owner of the lock file identifies those files, and other users' files stay.
func TransferDirectory(directory string, userID, groupID int) error {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	if err := os.Chown(directory, userID, groupID); err != nil {
		return err
	}
	lock, err := root.Lstat(lockFileName)
	if errors.Is(err, fs.ErrNotExist) || err == nil && GetOwnerID(lock) == userID {
		return nil
	} else if err != nil {
		return err
	}
	err = fs.WalkDir(root.FS(), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || path == lockFileName {
			return err
		}
		info, err := entry.Info()
		if err != nil || GetOwnerID(info) != GetOwnerID(lock) {
			return err
		}
		return root.Lchown(path, userID, groupID)
	})
	if err != nil {
		return err
	}
	return root.Lchown(lockFileName, userID, groupID) // It is last, so that a repetition continues after a failure.
}
