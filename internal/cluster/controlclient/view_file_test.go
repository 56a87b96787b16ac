package controlclient

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
)

// savedView is a view that is large enough for a log.
type savedView struct {
	*view
	t    *testing.T
	file viewFile
}

func newSavedView(t *testing.T, clusterVersion int) *savedView {
	v := &savedView{view: newView(), t: t, file: viewFile{directory: t.TempDir()}}
	v.applyUpdate(&ViewUpdate{
		Snapshot: true, Revision: 1, Settings: cluster.Settings{ClusterVersion: clusterVersion},
		Documents: []Document{{Kind: "large", Value: make([]byte, minLoggedViewBytes)}, {Kind: "token"}},
	}, true)
	v.save()
	return v
}

func (v *savedView) save() { require.NoError(v.t, v.file.save(v.view, time.Duration(v.revision))) }

func (v *savedView) putCamera(id string, nameBytes int) {
	camera := &cluster.Camera{ID: id, Spec: cluster.CameraSpec{Name: strings.Repeat("n", nameBytes)}}
	v.applyUpdate(&ViewUpdate{Revision: v.revision + 1, Settings: v.settings, Cameras: []*cluster.Camera{camera}}, true)
}

func (v *savedView) readFile(name string) []byte {
	data, _ := os.ReadFile(filepath.Join(v.file.directory, name))
	return data
}

func (v *savedView) load() *view {
	file, err := readViewFile(v.file.directory)
	require.NoError(v.t, err)
	require.EqualValues(v.t, file.View.Revision, file.WallClockOffset)
	loaded := newView()
	loaded.applyUpdate(file.View, false)
	return loaded
}

func (v *savedView) requireLoadsWhole() {
	loaded := v.load()
	require.Equal(v.t, v.revision, loaded.revision)
	require.Equal(v.t, v.cameras, loaded.cameras)
	require.Len(v.t, loaded.documents, len(v.documents))
}

func TestLargeViewIsRewrittenOnlyWhenItsLogIsAsLarge(t *testing.T) {
	v := newSavedView(t, cluster.FormatVersion3)
	snapshot := v.readFile(viewFileName)
	v.applyUpdate(&ViewUpdate{Revision: 2, Settings: v.settings, DeletedDocuments: []Document{{Kind: "token"}}}, true)
	for index := range 4 {
		require.Equal(t, snapshot, v.readFile(viewFileName))
		v.putCamera(fmt.Sprint(index%2), minLoggedViewBytes/3)
		v.save()
		v.requireLoadsWhole()
	}
	require.Empty(t, v.readFile(viewLogFileName))
}

func TestViewHasNoLogBeforeClusterVersion3OrAfterDroppedUpdates(t *testing.T) {
	for version, updateCount := range map[int]int{0: 1, cluster.FormatVersion3: maxUnsavedUpdates + 2} {
		v := newSavedView(t, version)
		for index := range updateCount {
			v.putCamera(fmt.Sprint(index), 1)
		}
		v.save()
		require.Empty(t, v.readFile(viewLogFileName))
		v.requireLoadsWhole()
	}
}

func TestTornOrOutdatedLogAddsOnlyWholeUpdates(t *testing.T) {
	v := newSavedView(t, cluster.FormatVersion3)
	v.putCamera("a", 1)
	v.save()
	firstSize := len(v.readFile(viewLogFileName))
	v.putCamera("b", 1)
	v.save()
	log, path := v.readFile(viewLogFileName), filepath.Join(v.file.directory, viewLogFileName)
	for size, expectedCount := range map[int]int{2: 0, firstSize - 1: 0, firstSize + 3: 1, len(log) - 1: 1, len(log): 2} {
		require.NoError(t, os.WriteFile(path, log[:size], 0o600))
		require.Len(t, v.load().cameras, expectedCount)
	}
	v.putCamera("a", 2)
	v.file.remainingLogBytes = 0
	v.save()
	require.NoError(t, os.WriteFile(path, log, 0o600)) // as after a crash before its removal
	v.requireLoadsWhole()
}
