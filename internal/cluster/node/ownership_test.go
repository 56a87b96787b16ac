package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReusedDiskGetsTheNewUserID(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("chown needs root")
	}
	const formerID, otherID, newID = 901, 902, 903
	directory, outside := t.TempDir(), t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "events"), 0o700))
	require.NoError(t, os.Chown(filepath.Join(directory, "events"), formerID, formerID))
	require.NoError(t, os.Chown(outside, formerID, formerID))
	require.NoError(t, os.Symlink(outside, filepath.Join(directory, "link")))
	require.NoError(t, os.Lchown(filepath.Join(directory, "link"), formerID, formerID))
	createFile := func(name string, ownerID int) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
		require.NoError(t, os.Chown(filepath.Join(directory, name), ownerID, ownerID))
	}
	requireOwner := func(expected int, names ...string) {
		t.Helper()
		for _, name := range names {
			info, err := os.Stat(filepath.Join(directory, name))
			require.NoError(t, err)
			require.Equal(t, expected, GetOwnerID(info), name)
		}
	}
	createFile("1.volume", formerID)
	createFile("events/log", formerID)
	createFile("notes", otherID)
	require.NoError(t, TransferDirectory(directory, newID, newID))
	requireOwner(newID, ".")
	requireOwner(formerID, "1.volume") // Without a lock file, no node has used the directory.

	createFile(lockFileName, formerID)
	require.NoError(t, TransferDirectory(directory, newID, newID))
	requireOwner(newID, "1.volume", "events", "events/log", lockFileName)
	requireOwner(otherID, "notes")
	requireOwner(formerID, "link")
}
