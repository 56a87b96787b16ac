package install

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/testutil/fsynctest"
)

func TestRestoreFilesSurviveAPowerFailure(t *testing.T) {
	layout := Layout{Directory: t.TempDir()}
	fsynctest.RequireDirectorySync(t, layout.Directory, func() {
		require.NoError(t, writeDurably(layout.getPath(unfinishedRestoreFileName), nil))
	})
	fsynctest.RequireDirectorySync(t, layout.Directory, func() { require.NoError(t, layout.endRestore()) })
}
