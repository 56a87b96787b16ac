package fsynctest

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// RequireDirectorySync requires that action changes the entries of directory, and opens it after the last change. inotify
// reports no fsync, but sees other processes too. action must not open directory for another purpose.
func RequireDirectorySync(t testing.TB, directory string, action func()) {
	t.Helper()
	const changes = unix.IN_CREATE | unix.IN_DELETE | unix.IN_MOVED_TO
	descriptor, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	_, err = unix.InotifyAddWatch(descriptor, directory, changes|unix.IN_OPEN)
	require.NoError(t, err)
	action()

	events := make([]byte, 1<<20)
	size, err := unix.Read(descriptor, events)
	require.NoError(t, err)
	isChanged, isSynced := false, false
	for events = events[:size]; len(events) > 0; {
		mask, nameSize := binary.NativeEndian.Uint32(events[4:]), binary.NativeEndian.Uint32(events[12:])
		if mask&changes != 0 {
			isChanged, isSynced = true, false
		} else if nameSize == 0 {
			isSynced = true
		}
		events = events[unix.SizeofInotifyEvent+nameSize:]
	}
	require.True(t, isChanged, "no entry of %s has changed", directory)
	require.True(t, isSynced, "%s was not synced after its last change", directory)
}
