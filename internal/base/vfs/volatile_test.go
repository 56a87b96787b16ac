package vfs

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPowerLossKeepsExactlyWhatWasSynced(t *testing.T) {
	// The changes are: a write and its sync; and ReplaceFile's creation, write, sync, rename and sync of the directory.
	for changeCount, expected := range []map[string]string{
		0: {"log": "a", "state": "old"}, 1: {"log": "a", "state": "old"}, 2: {"log": "ab", "state": "old"},
		3: {"log": "ab", "state": "old"}, 4: {"log": "ab", "state": "old"}, 5: {"log": "ab", "state": "old"},
		6: {"log": "ab", "state": "old"}, 7: {"log": "ab", "state": "new"},
	} {
		directory, volatile := t.TempDir(), NewVolatile(OS{})
		logPath, statePath := filepath.Join(directory, "log"), filepath.Join(directory, "state")
		require.NoError(t, errors.Join(ReplaceFile(volatile, logPath, []byte("a")), ReplaceFile(volatile, statePath, []byte("old"))))
		log, err := volatile.Open(logPath, Write)
		require.NoError(t, err)
		lost := make(chan error)
		volatile.SchedulePowerLoss(PowerLoss{ChangeCount: changeCount}, func(_ string, err error) {
			lost <- err
			runtime.Goexit()
		})
		go func() {
			assert.NoError(t, errors.Join(log.WriteBuffers(1, []byte("b")), log.Sync(), ReplaceFile(volatile, statePath, []byte("new")), log.Sync()))
		}()
		require.NoError(t, <-lost)
		names, err := OS{}.ListDirectory(directory)
		require.NoError(t, err)
		actual := map[string]string{}
		for _, name := range names {
			data, err := os.ReadFile(filepath.Join(directory, name))
			require.NoError(t, err)
			actual[name] = string(data)
		}
		require.Equal(t, expected, actual, "after %d changes", changeCount)
	}
}
