package install_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/testutil/fsynctest"
)

func TestInstalledKeysAndABackupSurviveAPowerFailure(t *testing.T) {
	t.Parallel()
	m := newMachines(t)
	for _, name := range []string{"m1", "backups"} {
		require.NoError(t, os.Mkdir(m.GetPath(name), 0o755))
	}
	fsynctest.RequireDirectorySync(t, m.GetPath("m1"), func() {
		m.Run(m.buildArguments(1, "init", "--roles", "control", "--no-start")...)
	})
	m.Run("start", "--directory", "m1")
	fsynctest.RequireDirectorySync(t, m.GetPath("backups"), func() {
		m.Run("backup", "backups/cluster.backup", "--directory", "m1")
	})
}
